#include "stream/stream.h"

namespace hst::core {
namespace {

constexpr std::uint8_t kWindowRepeatCount = 4;
constexpr std::size_t kMaxUnacknowledgedSize = 2 * kBaseDatagramSize;
// Bounds what unexpected loss adds to each step of a handoff on a long path.
constexpr Duration kMaxAnswerTimeout = 80ms;
// Likewise for a burst that loses a message with its copies. It is half of the longest RTT that P5 covers.
constexpr Duration kMaxCopiedAnswerTimeout = 120ms;
// A message that needs no reply is lost with its copies once in 37 times, so P5 has room for this wait.
constexpr Duration kMaxOneWayQueueWait = 360ms;

Duration get_answer_timeout(Duration answer_time) {
  return std::min(answer_time + kAnswerMargin, kMaxAnswerTimeout);
}

// Otherwise the history starts with the first symbol, and the losses before it need a retransmission. On a
// short path that is no slower than a symbol, which waits for a later packet.
bool needs_early_history(const LossRecovery& recovery) {
  return recovery.get_long_term_loss_rate() > 0 && recovery.get_rtt().get_minimum() > kAckDelay;
}

Duration get_copied_answer_timeout(Duration answer_time) {
  return std::min(answer_time + kAnswerMargin, kMaxCopiedAnswerTimeout);
}

}  // namespace

Stream::Stream(const RecoveryProfile& profile, const BufferLimits& limits)
    : receive_buffer_(limits.receive_size, limits.budget),
      send_buffer_(limits.send_size, limits.budget),
      sender_(profile, {}, kBaseDatagramSize, {}, send_buffer_) {}

void Stream::skip_to(StreamOffset send_offset, StreamOffset receive_offset, StreamOffset receive_limit) {
  const TransferredState state{.delivered_offset = receive_offset,
                               .received_offset = receive_offset,
                               .receive_limit = receive_limit,
                               .saved_offset = send_offset,
                               .sent_offset = send_offset,
                               .written_offset = send_offset,
                               .send_limit = send_offset};
  const bool is_imported = receive_buffer_.import_state(state) && send_buffer_.import_state(state);
  HST_CHECK(is_imported, "cannot skip to send_offset={} and receive_offset={}", send_offset.get_value(),
            receive_offset.get_value());
}

void Stream::start_epoch(const PathEstimate& estimate, std::size_t datagram_size_limit,
                         Capabilities peer_capabilities) {
  // Until the new owner reports its own delay, a late answer on a clean path means the same overload.
  const Duration peer_queue_delay = has_recent_loss() ? 0s : get_peer_queue_delay();
  sender_ =
      SegmentSender(sender_.get_profile(), estimate, datagram_size_limit, peer_capabilities, send_buffer_);
  sender_.set_peer_queue_delay(peer_queue_delay);
  if (needs_early_history(sender_.get_recovery())) receive_buffer_.keep_history();
  // The previous owner may have frozen before the last ACK and window update reached it.
  acknowledgement_deadline_ = kImmediately;
  // Copies of equal size share one segmentation-offload send.
  window_repeat_count_ = has_recent_loss() ? 1 + kHandoffCopyCount : 1;
  received_mtu_probe_size_ = 0;
  range_report_state_ = RangeReportState::kNotRequested;
}

RepeatSchedule Stream::get_repeat_schedule(int round_trip_count) const {
  const Duration answer_time = round_trip_count * get_rtt();
  const Duration delay = std::max(round_trip_count * handoff_queue_delay_, get_peer_queue_delay());
  if (has_recent_loss()) {
    // Random loss rarely explains two unanswered transmissions with copies. A longer interval than the
    // doubled one would leave too few of them within P5.
    return {.rtt = get_current_rtt(),
            .min_interval = get_copied_answer_timeout(answer_time) + std::min(delay, kMaxCopiedAnswerTimeout),
            .max_doubled_interval = 2 * kMaxCopiedAnswerTimeout,
            .copy_count = kHandoffCopyCount};
  }
  if (delay > 0s) {
    // A handoff passes about eight queues, so a longer wait suggests a loss. These repetitions are so slow
    // that a loss must not need many. With longer queues, the copies' load costs more time than they save.
    return {.rtt = get_current_rtt(),
            .min_interval = get_answer_timeout(answer_time) + delay,
            .max_doubled_interval = std::min<Duration>(8 * delay, 2s),
            .copy_count =
                delay < round_trip_count * kMaxCopiedAnswerTimeout ? kHandoffCopyCount : std::uint8_t{0},
            .is_first_copied = false};
  }
  return {.rtt = get_current_rtt(), .answer_timeout = get_answer_timeout(answer_time)};
}

RepeatSchedule Stream::get_one_way_repeat_schedule(int round_trip_count, Duration measured_delay) const {
  // The next step passes about four queues. Repeating earlier would only lengthen them.
  constexpr int kQueueCount = 4;
  RepeatSchedule schedule = get_repeat_schedule(round_trip_count);
  if (!has_recent_loss()) return schedule;
  const Duration delay = std::max({handoff_queue_delay_, get_peer_queue_delay(), measured_delay});
  schedule.min_interval = get_copied_answer_timeout(round_trip_count * get_rtt()) +
                          std::min(kQueueCount * delay, kMaxOneWayQueueWait);
  return schedule;
}

bool Stream::handle_packet(TimePoint now, const Packet& packet, bool is_in_order, Duration reply_delay) {
  sender_.handle_incoming_packet(is_in_order);
  // Neither an idle connection nor a bulk transfer gets FEC symbols.
  if (packet.data.size() >= kBaseDatagramSize ||
      (!packet.header.segment && packet.find_frame<PingFrame>() != nullptr)) {
    receive_buffer_.discard_history();
  } else if (!packet.data.empty() && needs_early_history(sender_.get_recovery())) {
    receive_buffer_.keep_history();
  }
  sender_.handle_feedback(now, packet, send_buffer_);
  if (packet.find_frame<PingFrame>()) window_repeat_count_ = std::max<std::uint8_t>(window_repeat_count_, 1);
  if (packet.find_frame<RangeQueryFrame>()) {
    // The query is repeated in every packet for a round trip.
    const bool is_first_query =
        std::exchange(range_report_state_, RangeReportState::kDue) == RangeReportState::kNotRequested;
    acknowledgement_deadline_ =
        std::min(acknowledgement_deadline_, is_first_query ? kImmediately : now + kAckDelay);
  }
  if (const auto* probe = packet.find_frame<MtuProbeFrame>()) {
    received_mtu_probe_size_ = probe->datagram_size;
    acknowledgement_deadline_ = kImmediately;
  }
  const auto& segment = packet.header.segment;
  if (!segment) return true;
  schedule_acknowledgement(now, packet, is_in_order, reply_delay);
  return receive_buffer_.insert(segment->offset, packet.data, segment->has_fin);
}

OffsetRangeSet Stream::apply_fec_symbols(const Packet& packet) {
  const auto* frame = packet.find_frame<FecFrame>();
  const StreamOffset end = packet.header.segment->offset;
  if (frame == nullptr || frame->window_size > std::min(end.get_value(), kMaxFecWindow)) return {};
  return receive_buffer_.apply_fec_symbols(
      packet.header.number, {StreamOffset{end.get_value() - frame->window_size}, end}, frame->symbols);
}

void Stream::schedule_acknowledgement(TimePoint now, const Packet& packet, bool is_in_order,
                                      Duration reply_delay) {
  const StreamOffset offset = packet.header.segment->offset;
  const StreamOffset contiguous_offset = receive_buffer_.get_contiguous_offset();
  if (offset + packet.data.size() > contiguous_offset) unacknowledged_size_ += packet.data.size();
  // A lost copy or acknowledgement needs no retransmission, and a gap under repair rarely does.
  const bool is_data_missing =
      !is_in_order && offset > contiguous_offset && packet.find_frame<FecFrame>() == nullptr;
  Duration delay = packet.header.segment->allows_late_ack ? kLateAckDelay : kAckDelay + reply_delay;
  delay = std::max(is_data_missing ? 0s : delay, sender_.get_measured_queue_delay() / 2);
  if (unacknowledged_size_ >= kMaxUnacknowledgedSize) delay = 0s;
  acknowledgement_deadline_ = std::min(acknowledgement_deadline_, now + delay);
}

void Stream::end_reply_delay(TimePoint arrival_time) {
  if (acknowledgement_deadline_ != kNever && reported_saved_offset_ != receive_buffer_.get_saved_offset())
    acknowledgement_deadline_ = std::min(acknowledgement_deadline_, arrival_time + kAckDelay);
}

TimePoint Stream::apply_deadlines(TimePoint now, Duration input_lag) {
  sender_.handle_timeout(now - input_lag, send_buffer_);
  // A new ACK that no scheduled acknowledgement will carry is already late: its bytes were SACKed without it.
  const bool is_ack_overdue =
      acknowledgement_deadline_ == kNever && reported_saved_offset_ != receive_buffer_.get_saved_offset();
  if (is_ack_overdue || receive_buffer_.needs_window_update()) return kImmediately;
  return std::min({acknowledgement_deadline_, sender_.get_send_time(send_buffer_),
                   std::min(sender_.get_timeout_deadline(), kNever - input_lag) + input_lag});
}

void Stream::fill_packet(TimePoint now, OutgoingPacket& packet) {
  const StreamOffset saved_offset = receive_buffer_.get_saved_offset();
  const bool is_reply = std::exchange(reported_saved_offset_, saved_offset) != saved_offset;
  packet.header.acknowledgement->saved_offset = saved_offset;
  acknowledgement_deadline_ = kNever;
  unacknowledged_size_ = 0;

  if (receive_buffer_.needs_window_update()) window_repeat_count_ = kWindowRepeatCount;
  if (window_repeat_count_ > 0 || sender_.is_probe_due()) {
    packet.frames.write_tagged(receive_buffer_.advertise_window());
    if (window_repeat_count_ > 0) --window_repeat_count_;
  }
  if (range_report_state_ == RangeReportState::kDue) {
    range_report_state_ = RangeReportState::kSent;
    packet.frames.write_tagged(receive_buffer_.make_range_report());
  }
  if (received_mtu_probe_size_ != 0)
    packet.frames.write_tagged(MtuAckFrame{std::exchange(received_mtu_probe_size_, 0)});
  sender_.fill_packet(now, packet, is_reply, send_buffer_);
}

}  // namespace hst::core
