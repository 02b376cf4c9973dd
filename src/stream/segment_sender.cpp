#include "stream/segment_sender.h"

namespace hst::core {
namespace {

// After a handoff, resending this much is cheaper than waiting a round trip for a range report.
constexpr std::size_t kMaxBlindResendSize = 10 * kBaseDatagramSize;
// Unsent data of this size justifies an MTU probe.
constexpr std::size_t kBulkSize = 16 * kBaseDatagramSize;

constexpr int kProbesWithoutBackoff = 4;
constexpr int kMaxProbeCount = 24;
constexpr int kBlackHoleProbeCount = 3;
constexpr Duration kMaxProbeInterval = 1s;

// Enough copies to bring the chance of losing all transmissions to about 1%. Beyond 50% the loss is more
// likely congestion, which copies would worsen.
std::size_t get_copy_count(double loss_rate) {
  if (loss_rate > 0.5) return 0;
  return loss_rate > 0.2 ? 3 : loss_rate > 0.1 ? 2 : 1;
}

}  // namespace

SegmentSender::SegmentSender(StreamRole role, const PathEstimate& estimate, std::size_t datagram_size_limit,
                             SendBuffer& buffer)
    : recovery_(estimate), role_(role), mtu_(datagram_size_limit) {
  recent_sent_offsets_.fill(buffer.get_sent_offset());
  buffer.forget_receipts();
  const OffsetRange inherited{buffer.get_saved_offset(), buffer.get_sent_offset()};
  if (inherited.get_size() <= kMaxBlindResendSize) {
    buffer.mark_lost(inherited);
  } else {
    inherited_end_ = inherited.end;
    is_probe_due_ = true;
  }
}

void SegmentSender::handle_feedback(TimePoint now, const Packet& packet, SendBuffer& buffer) {
  bool has_progress = false;
  if (const auto& acknowledgement = packet.header.acknowledgement) {
    has_progress |= buffer.mark_saved(acknowledgement->saved_offset);
    has_progress |= recovery_.handle_sack(now, *acknowledgement, packet.find_frame<SackFrame>(), buffer);
  }
  if (const auto* window = packet.find_frame<WindowFrame>())
    has_progress |= buffer.raise_limit(window->limit);
  if (const auto* report = packet.find_frame<RangeReportFrame>()) apply_range_report(*report, buffer);
  if (const auto* mtu_ack = packet.find_frame<MtuAckFrame>()) mtu_.handle_ack(*mtu_ack);
  // A reply that allows a late acknowledgement relies on the client's probe to reveal its loss.
  if (is_ack_late_ && packet.find_frame<PingFrame>() && !buffer.get_unreceived_ranges().empty())
    is_probe_due_ = true;
  if (!has_progress) return;
  probe_count_ = 0;
  probe_deadline_ =
      buffer.is_saved() && recovery_.get_bytes_in_flight() == 0 ? kNever : now + get_probe_timeout();
}

void SegmentSender::apply_range_report(const RangeReportFrame& report, SendBuffer& buffer) {
  if (inherited_end_ == StreamOffset{}) return;
  StreamOffset cursor = report.contiguous_offset;
  buffer.mark_received({{}, cursor});
  for (const RangeStep& step : report.steps) {
    const StreamOffset begin = cursor + step.gap;
    cursor = begin + step.length;
    buffer.mark_received({begin, cursor});
  }
  buffer.mark_lost({{}, std::exchange(inherited_end_, {})});
}

void SegmentSender::handle_timeout(TimePoint now, SendBuffer& buffer) {
  if (now >= recovery_.get_loss_deadline()) recovery_.detect_losses(now, buffer);
  if (now >= probe_deadline_) {
    // One timer recovers a lost last packet, a lost ACK and a lost window update.
    is_probe_due_ = !buffer.is_saved();
    probe_deadline_ = kNever;
  } else if (probe_deadline_ == kNever && !buffer.is_saved()) {
    probe_deadline_ = now + get_probe_timeout();
  }
}

TimePoint SegmentSender::get_send_time(const SendBuffer& buffer) const {
  if (is_probe_due_) return kImmediately;
  if (!buffer.get_lost_ranges().empty() || !buffer.get_unsent_range().is_empty())
    return recovery_.get_send_time();
  if (get_copy_begin(buffer) == buffer.get_sent_offset()) return kNever;
  const Duration copy_interval = std::clamp<Duration>(recovery_.get_rtt().get_smoothed() / 16, 250us, 4ms);
  return std::max(recovery_.get_send_time(), last_segment_time_ + copy_interval);
}

void SegmentSender::write(TimePoint now, OutgoingPacket& packet, bool is_reply, SendBuffer& buffer) {
  if (inherited_end_ != StreamOffset{}) packet.frames.write_tagged(RangeQueryFrame{});
  if (now < get_send_time(buffer)) return;
  if (is_probe_due_) {
    probe_count_ = std::min(probe_count_ + 1, kMaxProbeCount);
    if (probe_count_ == kBlackHoleProbeCount && recovery_.get_bytes_in_flight() > 0) mtu_.handle_black_hole();
  } else if (buffer.get_unsent_range().get_size() >= kBulkSize && mtu_.is_probe_due(now)) {
    return mtu_.write_probe(packet, now + get_probe_timeout());
  }
  write_segment(now, packet, is_reply, buffer);
  is_probe_due_ = false;
  probe_deadline_ = now + get_probe_timeout();
}

void SegmentSender::write_segment(TimePoint now, OutgoingPacket& packet, bool is_reply, SendBuffer& buffer) {
  packet.header.segment.emplace();
  const OffsetRange range = select_range(buffer, mtu_.get_datagram_size() - packet.get_size());
  if (range.is_empty()) return packet.header.segment.reset();

  const bool allows_late_ack = is_reply && role_ == StreamRole::kServer && !is_probe_due_ &&
                               !is_path_lossy() && !buffer.is_finished() &&
                               buffer.get_free_size() >= kBulkSize;
  packet.header.segment = {range.begin, range.end > buffer.get_written_offset(), allows_late_ack};
  packet.data = buffer.get_view(range);
  is_ack_late_ = allows_late_ack && (is_ack_late_ || recovery_.get_bytes_in_flight() == 0);

  if (range.end >= buffer.get_sent_offset()) {
    recent_sent_offsets_ = {buffer.get_sent_offset(), recent_sent_offsets_[0], recent_sent_offsets_[1]};
  }
  last_segment_time_ = now;
  buffer.mark_sent(range);
  recovery_.handle_sent(now, packet.header.number, range);
}

OffsetRange SegmentSender::select_range(const SendBuffer& buffer, std::size_t max_size) const {
  const OffsetRange unsent = buffer.get_unsent_range();
  const OffsetRangeSet& overdue = is_probe_due_ ? buffer.get_unreceived_ranges() : buffer.get_lost_ranges();
  const OffsetRange required = overdue.empty() ? unsent : overdue.front();
  if (unsent.end - required.begin > max_size)
    return {required.begin, std::min(required.end, required.begin + max_size)};
  // Everything from the required bytes on fits, and the remaining space takes redundant copies.
  const StreamOffset earliest{unsent.end.get_value() - std::min(unsent.end.get_value(), max_size)};
  return {std::clamp(get_copy_begin(buffer), earliest, required.begin), unsent.end};
}

bool SegmentSender::is_path_lossy() const { return recovery_.get_loss_rate() > 0.01; }

StreamOffset SegmentSender::get_copy_begin(const SendBuffer& buffer) const {
  StreamOffset begin = buffer.get_sent_offset();
  const RttEstimator& rtt = recovery_.get_rtt();
  // Loss that comes with delay is queue overflow.
  if (!is_path_lossy() || rtt.get_latest() > rtt.get_queue_threshold()) return begin;
  if (const std::size_t copy_count = get_copy_count(recovery_.get_loss_rate()); copy_count > 0) {
    buffer.get_unreceived_ranges().visit_intersection(
        {recent_sent_offsets_[copy_count - 1], begin},
        [&](OffsetRange part) { begin = std::min(begin, part.begin); });
  }
  return begin;
}

Duration SegmentSender::get_probe_timeout() const {
  const RttEstimator& rtt = recovery_.get_rtt();
  // On a clean path a late answer is more likely a busy server, which probes from all its clients would
  // overload.
  const Duration min_margin = role_ == StreamRole::kPeerLink || is_path_lossy() ? 1ms : 10ms;
  const Duration base = rtt.get_smoothed() + std::max(4 * rtt.get_deviation(), min_margin) +
                        (is_ack_late_ ? kLateAckDelay : kAckDelay);
  Duration timeout = base;
  for (int count = kProbesWithoutBackoff; count < probe_count_; ++count) timeout += timeout / 2;
  return std::min(timeout, std::max(base, kMaxProbeInterval));
}

}  // namespace hst::core
