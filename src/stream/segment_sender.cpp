#include "stream/segment_sender.h"

namespace hst::core {
namespace {

// After a handoff, this many of the latest bytes are resent without waiting a round trip for a range report.
// The commit may have overtaken them.
constexpr std::size_t kMaxBlindResendSize = 10 * kBaseDatagramSize;
// Unsent data of this size justifies an MTU probe.
constexpr std::size_t kBulkSize = 16 * kBaseDatagramSize;
// A third of a second of the busiest order stream. A smaller backlog is a burst and not a bulk transfer.
constexpr std::size_t kMinCompetingBacklogSize = 256 << 10;

constexpr int kProbesWithoutBackoff = 4;
constexpr int kSilentPeerProbeCount = 2;
constexpr int kMaxProbeCount = 100;
constexpr int kBlackHoleProbeCount = 3;
constexpr Duration kMaxProbeInterval = 1s;
constexpr Duration kMaxSilentBatchTime = 100ms;  // The most that batching adds to an outage of the path.
constexpr Duration kLossyProbeMargin = 1ms;
// RecoveryProfile::min_send_rate applies up to this RTT, which bounds the queue on a slower path.
constexpr Duration kMinSendRateRtt = 30ms;

constexpr Duration kMaxCopyInterval = 4ms;
// With fewer packets in a round trip, the FEC symbols of later packets would come too late.
constexpr std::size_t kMinCodedPacketCount = 4;
// One loss in a full history is not a lossy path.
constexpr double kMinCodedLossRate = 0.0003;
// The most that P5 covers. More redundancy could feed a queue that overflows.
constexpr double kMaxCodedLossRate = 0.3;

// A higher rate is more likely queue overflow.
constexpr double kOverflowLossRate = 0.5;

// Enough copies to bring the chance of losing all transmissions to about 1%.
int get_copy_count(double loss_rate) {
  if (loss_rate > 0.2) return 3;
  return loss_rate > kHeavyLossRate ? 2 : 1;
}

TrafficKind classify_traffic(const RecoveryProfile& profile, const SendBuffer& buffer) {
  if (!profile.competes_with_tcp) return TrafficKind::kInternal;
  return buffer.get_unsent_range().get_size() >= kMinCompetingBacklogSize ? TrafficKind::kBulk
                                                                          : TrafficKind::kInteractive;
}

}  // namespace

SegmentSender::SegmentSender(const RecoveryProfile& profile, const PathEstimate& estimate,
                             std::size_t datagram_size_limit, Capabilities peer_capabilities,
                             SendBuffer& buffer)
    : recovery_(estimate),
      profile_(&profile),
      can_send_fec_symbols_(peer_capabilities.contains(Capability::kFec)),
      mtu_(datagram_size_limit) {
  OffsetRange resent{buffer.get_saved_offset(), buffer.get_sent_offset()};
  // The older half of a round trip's bytes has reached the peer, and symbols repair its losses.
  const bool is_coded = needs_fec_symbols() && resent.get_size() > kMinCodedPacketCount * kBaseDatagramSize;
  const std::size_t resent_size = std::min(resent.get_size() / (is_coded ? 2 : 1), kMaxBlindResendSize);
  if (resent.get_size() > resent_size) {
    unreported_ranges_ = std::make_unique<OffsetRangeSet>(buffer.get_unreceived_ranges());
    is_probe_due_ = true;
    resent.begin += resent.get_size() - resent_size;
  }
  buffer.forget_receipts();
  buffer.mark_lost(resent);
}

void SegmentSender::handle_feedback(TimePoint now, const Packet& packet, SendBuffer& buffer) {
  const auto* queue = packet.find_frame<QueueDelayFrame>();
  peer_queue_delay_ = queue == nullptr ? 0s : std::min(queue->delay, kMaxProbeInterval);
  bool has_progress = false;
  if (const auto& acknowledgement = packet.header.acknowledgement) {
    has_progress |= buffer.mark_saved(acknowledgement->saved_offset);
    has_progress |= recovery_.handle_sack(now, *acknowledgement, packet.find_frame<SackFrame>(),
                                          buffer.get_sent_ranges());
  }
  if (const auto* window = packet.find_frame<WindowFrame>())
    has_progress |= buffer.raise_limit(window->limit);
  if (const auto* report = packet.find_frame<RangeReportFrame>()) apply_range_report(*report, buffer);
  if (const auto* mtu_ack = packet.find_frame<MtuAckFrame>()) mtu_.handle_ack(*mtu_ack);
  // A reply that allows a late acknowledgement relies on the client's probe to reveal its loss.
  if (is_ack_late_ && packet.find_frame<PingFrame>() && !buffer.get_unreceived_ranges().empty())
    repeat_reply(buffer);
  if (!has_progress) return;
  if (peer_queue_delay_ == 0s || buffer.get_saved_offset() == buffer.get_sent_offset())
    batch_time_ = kImmediately;
  probe_count_ = 0;
  probe_deadline_ =
      !buffer.is_awaiting_peer() && recovery_.get_bytes_in_flight() == 0 ? kNever : now + get_probe_timeout();
}

// The client repeats its probe until the ACK in the reply arrives, so this side needs no probes of its own,
// unless a lower MTU may have caused the loss.
void SegmentSender::repeat_reply(SendBuffer& buffer) {
  const OffsetRange range{buffer.get_unreceived_ranges().front().begin, buffer.get_sent_offset()};
  is_reply_repeated_ = range.get_size() <= kBaseDatagramSize / 2 && recovery_.get_send_time() == kImmediately;
  if (is_reply_repeated_) return buffer.mark_lost(range);
  is_probe_due_ = true;
}

void SegmentSender::apply_range_report(const RangeReportFrame& report, SendBuffer& buffer) {
  if (!unreported_ranges_) return;
  StreamOffset cursor = report.contiguous_offset;
  buffer.mark_received({{}, cursor});
  for (const RangeStep& step : report.steps) {
    const StreamOffset begin = cursor + step.gap;
    cursor = begin + step.length;
    buffer.mark_received({begin, cursor});
  }
  for (const OffsetRange& range : *unreported_ranges_) buffer.mark_lost(range);
  unreported_ranges_.reset();
}

void SegmentSender::handle_timeout(TimePoint now, SendBuffer& buffer) {
  if (buffer.get_unreceived_ranges().empty()) encoder_ = {};
  if (!copies_.is_empty()) copies_.retain(buffer.get_unreceived_ranges());
  if (now >= recovery_.get_loss_deadline()) recovery_.detect_losses(now, buffer.get_sent_ranges());
  if (now >= probe_deadline_) {
    // One timer recovers a lost last packet, a lost ACK and a lost window update.
    is_probe_due_ = buffer.is_awaiting_peer();
    probe_deadline_ = kNever;
  } else if (probe_deadline_ == kNever && buffer.is_awaiting_peer()) {
    probe_deadline_ = now + get_probe_timeout();
  }
}

void SegmentSender::postpone_probe(TimePoint now, int factor, Duration max_timeout) {
  if (probe_deadline_ == kNever) return;
  probe_deadline_ = std::max(probe_deadline_, now + std::min(factor * (probe_deadline_ - now), max_timeout));
}

TimePoint SegmentSender::get_send_time(const SendBuffer& buffer) const {
  if (is_probe_due_) return kImmediately;
  const TimePoint window_time =
      is_below_min_send_rate() || is_below_min_lossy_window() ? kImmediately : recovery_.get_send_time();
  const OffsetRange unsent = buffer.get_unsent_range();
  if (!buffer.get_lost_ranges().empty() || unsent.get_size() >= mtu_.get_datagram_size()) return window_time;
  if (!unsent.is_empty()) return std::max(window_time, batch_time_);
  return std::max(window_time,
                  std::min(std::max(copies_.get_due_time(), batch_time_), encoder_.get_due_time()));
}

void SegmentSender::fill_packet(TimePoint now, OutgoingPacket& packet, bool is_reply, SendBuffer& buffer) {
  if (unreported_ranges_) packet.frames.write_tagged(RangeQueryFrame{});
  if (now < get_send_time(buffer)) return;
  if (recovery_.poll_black_hole()) mtu_.handle_black_hole();
  if (is_probe_due_) {
    probe_count_ = std::min(probe_count_ + 1, kMaxProbeCount);
    if (probe_count_ == kBlackHoleProbeCount && recovery_.get_bytes_in_flight() > 0) mtu_.handle_black_hole();
  } else if (buffer.get_unsent_range().get_size() >= kBulkSize && mtu_.is_probe_due(now)) {
    return mtu_.write_probe(packet, now + get_probe_timeout());
  }
  write_segment(now, packet, is_reply, buffer);
  // Data that waits for one queue delay at most doubles its latency, and saves the peer a packet per message.
  const Duration queue_delay = std::max(peer_queue_delay_, get_measured_queue_delay());
  batch_time_ = queue_delay > 0s ? now + std::min(queue_delay, kLateAckDelay) : kImmediately;
  is_probe_due_ = false;
  probe_deadline_ = now + get_probe_timeout();
  // The peer may be too busy to report its queue delay. The next probe takes the new data along.
  if (probe_count_ >= kSilentPeerProbeCount && !recovery_.has_recent_loss())
    batch_time_ = std::min(probe_deadline_, now + kMaxSilentBatchTime);
  // The rest of a message and its copies belong to this batch.
  if (profile_->sends_copies_at_once && (!buffer.get_unsent_range().is_empty() || !copies_.is_empty()))
    batch_time_ = kImmediately;
}

void SegmentSender::write_segment(TimePoint now, OutgoingPacket& packet, bool is_reply, SendBuffer& buffer) {
  const OffsetRangeSet& overdue = is_probe_due_ ? buffer.get_unreceived_ranges() : buffer.get_lost_ranges();
  OffsetRange range = overdue.empty() ? buffer.get_unsent_range() : overdue.front();
  const bool is_coded = should_send_fec_symbols(buffer);
  recovery_.set_fec_expected(is_coded);
  if (!is_coded || buffer.get_unreceived_ranges().empty()) encoder_ = {};
  if (range.is_empty() && copies_.is_empty() && now < encoder_.get_due_time()) return;
  Segment& segment = packet.header.segment.emplace();
  const std::size_t max_size = mtu_.get_datagram_size() - packet.get_size();
  // A retransmission takes the new bytes along if everything up to them fits.
  const StreamOffset sendable_end = buffer.get_unsent_range().end;
  range.end =
      sendable_end - range.begin <= max_size ? sendable_end : std::min(range.end, range.begin + max_size);
  if (is_coded && range.begin == buffer.get_sent_offset() &&
      (!range.is_empty() || now >= encoder_.get_due_time())) {
    write_fec_symbols(now, packet, range, buffer);
  } else if (is_path_lossy() || !copies_.is_empty()) {
    range = add_copies(now, range, max_size);
  }

  is_reply |= std::exchange(is_reply_repeated_, false);
  // A prompt acknowledgement ends the redundancy.
  const bool has_redundancy = is_path_lossy() && (is_coded || !copies_.is_empty());
  const bool allows_late_ack = is_reply && profile_->allows_late_acks && !is_probe_due_ && !has_redundancy &&
                               !buffer.is_finished() && buffer.get_free_size() >= kBulkSize;
  segment = {range.begin, range.end > buffer.get_written_offset(), allows_late_ack};
  packet.data = buffer.get_view(range);
  is_ack_late_ = allows_late_ack && (is_ack_late_ || recovery_.get_bytes_in_flight() == 0);
  update_fec_window_limit(range, buffer);
  buffer.mark_sent(range);
  recovery_.handle_sent(now, packet.header.number, range, mtu_.classify_size(packet.get_size()),
                        classify_traffic(*profile_, buffer));
}

void SegmentSender::write_fec_symbols(TimePoint now, OutgoingPacket& packet, OffsetRange range,
                                      const SendBuffer& buffer) {
  if (const OffsetRangeSet& unreceived = buffer.get_unreceived_ranges(); !unreceived.empty()) {
    const std::size_t size = std::min<std::size_t>(range.begin - unreceived.front().begin, fec_window_limit_);
    const OffsetRange window{StreamOffset{range.begin.get_value() - size}, range.begin};
    copies_.remove_from(window.begin);
    encoder_.write_frame(
        now, packet, window.end, buffer.get_view(window),
        kBaseDatagramSize - std::min(kBaseDatagramSize, packet.get_size() + range.get_size()));
  }
  if (range.is_empty()) return;
  encoder_.handle_new_data(now, std::min(range.get_size(), kBaseDatagramSize), get_coded_loss_rate(),
                           get_fec_interval(buffer));
}

// A retransmission means that the repair has failed. If the window has more gaps than the decoder can solve,
// that would never end, so the window starts again from its latest half.
void SegmentSender::update_fec_window_limit(OffsetRange range, const SendBuffer& buffer) {
  const StreamOffset sent_offset = buffer.get_sent_offset();
  const bool was_covered =
      fec_window_limit_ == kMaxFecWindow || sent_offset - range.begin <= fec_window_limit_;
  if (was_covered && !unreported_ranges_ && !buffer.get_lost_ranges().empty())
    fec_window_limit_ = kMaxFecWindow / 2;
  fec_window_limit_ =
      std::min(fec_window_limit_ + (std::max(range.end, sent_offset) - sent_offset), kMaxFecWindow);
}

double SegmentSender::get_coded_loss_rate() const {
  // The history takes seconds to show that a path has become worse. Two losses explain this much of the
  // average.
  constexpr double kChanceLossRate = 1.0 / 16;
  return std::min(std::max(recovery_.get_long_term_loss_rate(), recovery_.get_loss_rate() - kChanceLossRate),
                  kMaxCodedLossRate);
}

// The time in which the stream fills a datagram, so that the overhead is the same at any rate.
Duration SegmentSender::get_fec_interval(const SendBuffer& buffer) const {
  const Duration rtt = recovery_.get_rtt().get_smoothed();
  // In an epoch's first round trip, the previous epoch's packets are in flight too.
  const std::size_t unsaved_size =
      unreported_ranges_ ? buffer.get_sent_offset() - buffer.get_saved_offset() : 0;
  const std::size_t flight_size =
      std::max({recovery_.get_bytes_in_flight(), unsaved_size, kMinCodedPacketCount * kBaseDatagramSize});
  const Duration interval = rtt * kBaseDatagramSize / flight_size;
  return is_path_lossy() ? std::min(interval, kMaxCopyInterval) : interval;
}

OffsetRange SegmentSender::add_copies(TimePoint now, OffsetRange required, std::size_t max_size) {
  OffsetRange range = copies_.extend(required.is_empty() ? copies_.get_next_range() : required, max_size);
  const Duration interval =
      std::clamp<Duration>(recovery_.get_rtt().get_smoothed() / 16, 250us, kMaxCopyInterval);
  const TimePoint due_time = profile_->sends_copies_at_once ? now : now + interval;
  copies_.handle_sent(range, due_time);
  if (!required.is_empty() && should_send_copies())
    copies_.add(required, get_copy_count(recovery_.get_loss_rate()), due_time);
  // The copy of a full packet loses its tail if this packet has more frames.
  range.end = std::min(range.end, range.begin + max_size);
  return range;
}

// Loss with delay, or above 50%, is more likely queue overflow, which copies would worsen.
bool SegmentSender::should_send_copies() const {
  if (probe_count_ > profile_->max_copied_probe_count) return false;
  // Below that rate, the delay is not this sender's queue.
  if (is_below_min_send_rate())
    return std::min(recovery_.get_loss_rate(), recovery_.get_long_term_loss_rate()) <= kOverflowLossRate;
  const RttEstimator& rtt = recovery_.get_rtt();
  return recovery_.get_loss_rate() <= kOverflowLossRate && rtt.get_latest() <= rtt.get_queue_threshold() &&
         peer_queue_delay_ == 0s && !recovery_.is_redundancy_suspended();
}

bool SegmentSender::needs_fec_symbols() const {
  return can_send_fec_symbols_ && recovery_.get_long_term_loss_rate() >= kMinCodedLossRate;
}

bool SegmentSender::should_send_fec_symbols(const SendBuffer& buffer) const {
  // Symbols would only lengthen a backlog, and they do not cover FIN.
  if (buffer.get_unsent_range().get_size() >= kBulkSize || buffer.is_finished()) return false;
  // Symbols wait for later packets, and at this rate they are nearly as large as copies.
  if (profile_->sends_copies_at_once && recovery_.get_loss_rate() > kHeavyLossRate) return false;
  const RttEstimator& rtt = recovery_.get_rtt();
  // A shorter queue at the peer costs less than the retransmissions would.
  if (peer_queue_delay_ > rtt.get_minimum() / 2) return false;
  return needs_fec_symbols() && recovery_.get_sent_packet_count() >= kMinCodedPacketCount &&
         !recovery_.is_redundancy_suspended() &&
         std::min(rtt.get_smoothed(), rtt.get_latest()) <= rtt.get_queue_threshold();
}

Duration SegmentSender::get_measured_queue_delay() const {
  if (!profile_->measures_queue_delay) return 0s;
  // A longer RTT may be a changed path, on which batching gains nothing.
  constexpr Duration kMaxDelay = 20ms;
  // Each server transmits once per slice of work, which batches already.
  constexpr Duration kSliceDelay = 2 * 3ms;
  const RttEstimator& rtt = recovery_.get_rtt();
  const Duration excess = std::min(rtt.get_smoothed(), rtt.get_latest()) - rtt.get_queue_threshold();
  return std::clamp<Duration>(excess - kSliceDelay, 0s, kMaxDelay);
}

bool SegmentSender::is_below_min_send_rate() const {
  if (profile_->min_send_rate == 0) return false;
  // Bytes also stay in flight while the peer delays its acknowledgement.
  const Duration rtt =
      std::min(recovery_.get_rtt().get_current() + kAckDelay + get_measured_queue_delay(), kMinSendRateRtt);
  return recovery_.get_bytes_in_flight() < profile_->min_send_rate * rtt / 1s;
}

bool SegmentSender::is_below_min_lossy_window() const {
  return recovery_.get_bytes_in_flight() < profile_->min_lossy_window && has_heavy_loss();
}

bool SegmentSender::has_heavy_loss() const {
  return recovery_.get_long_term_loss_rate() > kHeavyLossRate &&
         recovery_.get_long_term_loss_rate() <= kOverflowLossRate;
}

bool SegmentSender::is_path_lossy() const { return recovery_.get_loss_rate() > 0.01; }

Duration SegmentSender::get_probe_timeout() const {
  const RttEstimator& rtt = recovery_.get_rtt();
  const Duration min_margin = is_path_lossy() ? kLossyProbeMargin : profile_->clean_probe_margin;
  // A commit passes several overloaded processes, and each probe adds to their load.
  const int queue_count = recovery_.has_recent_loss() ? 2 : 2 << std::min<int>(probe_count_, 3);
  const Duration base = rtt.get_current() + queue_count * peer_queue_delay_ + get_measured_queue_delay() / 2 +
                        std::max(4 * rtt.get_deviation(), min_margin) +
                        (is_ack_late_ ? kLateAckDelay : kAckDelay);
  // Without earlier loss, silence more likely means a queue than a burst of losses.
  const int backoff_divisor = recovery_.get_long_term_loss_rate() > 0
                                  ? profile_->probe_backoff_divisor
                                  : std::min(profile_->probe_backoff_divisor, 4);
  const Duration max_timeout = kMaxProbeInterval + 2 * peer_queue_delay_;
  Duration timeout = base;
  for (int count = kProbesWithoutBackoff; count < probe_count_ && timeout < max_timeout; ++count)
    timeout += timeout / backoff_divisor;
  // After an overload the smoothed RTT can be many seconds, and only new packets correct it.
  return std::min(timeout, max_timeout);
}

}  // namespace hst::core
