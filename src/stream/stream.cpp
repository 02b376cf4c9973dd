#include "stream/stream.h"

namespace hst::core {
namespace {

constexpr std::uint8_t kWindowRepeatCount = 4;

// A link's window is large, and the reply to a batch usually carries its acknowledgement.
std::size_t get_max_unacknowledged_size(StreamRole role) {
  return (role == StreamRole::kPeerLink ? 16 : 2) * kBaseDatagramSize;
}

// Otherwise the history starts with the first symbol, and the losses before it need a retransmission. A short
// path gets no symbols.
bool needs_early_history(const LossRecovery& recovery) {
  return recovery.get_loss_estimator().get_measured_rate() > 0 &&
         recovery.get_rtt().get_minimum() > kAckDelay;
}

}  // namespace

Stream::Stream(StreamRole role, const BufferLimits& limits)
    : receive_buffer_(limits.receive_size, limits.budget),
      send_buffer_(limits.send_size, limits.budget),
      sender_(role, {}, kBaseDatagramSize, {}, send_buffer_) {}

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
  // The servers of one cluster commit about equally fast.
  const AnswerDelay answer_delay = sender_.get_answer_delay();
  sender_ = SegmentSender(sender_.get_role(), estimate, datagram_size_limit, peer_capabilities, send_buffer_);
  sender_.get_answer_delay() = answer_delay;
  if (needs_early_history(sender_.get_recovery())) receive_buffer_.keep_history();
  // The previous owner may have frozen before the last ACK and window update reached it.
  acknowledgement_deadline_ = kImmediately;
  // The previous owner's vote gives the client the same ACK, so no loss probe would reveal a lost reply.
  reported_saved_offset_ = receive_buffer_.get_saved_offset();
  // Copies of equal size share one segmentation-offload send.
  window_repeat_count_ = 1 + get_repeat_schedule().first_copy_count;
  received_mtu_probe_size_ = 0;
  range_report_state_ = RangeReportState::kNotRequested;
}

RepeatSchedule Stream::get_repeat_schedule(int round_trip_count) const {
  const RttEstimator& rtt = sender_.get_recovery().get_rtt();
  const Duration queue_delay = std::max(handoff_queue_delay_, get_peer_queue_delay());
  RetransmissionTimeout timeout =
      make_control_timeout(round_trip_count * rtt.get_minimum(), round_trip_count * queue_delay);
  timeout.rtt += round_trip_count * (rtt.get_current() - rtt.get_minimum());
  // Handoff credit already limits these messages at a node that has a queue, so it does not limit their
  // copies.
  const int copy_count = sender_.get_budget(0s).get_copy_count();
  return {timeout, copy_count,
          std::max(copy_count, sender_.get_budget(queue_delay, /*has_timed_out=*/true).get_copy_count())};
}

bool Stream::handle_packet(TimePoint now, const Packet& packet, bool is_in_order, Duration reply_delay) {
  // Neither an idle connection nor a bulk transfer gets FEC symbols, but the full packets of a batch do.
  const bool is_bulk = packet.data.size() >= kBaseDatagramSize &&
                       !(sender_.get_role() == StreamRole::kPeerLink && is_path_lossy());
  if (is_bulk || (!packet.header.segment && packet.find_frame<PingFrame>() != nullptr)) {
    receive_buffer_.discard_history();
  } else if (!packet.data.empty() && needs_early_history(sender_.get_recovery())) {
    receive_buffer_.keep_history();
  }
  if (packet.find_frame<PrepareFrame>() != nullptr) {
    const auto* queue = packet.find_frame<QueueDelayFrame>();
    set_handoff_queue_delay(queue == nullptr ? 0s : queue->delay);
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
  // A lost copy or acknowledgement needs no retransmission, and a gap that symbols cover rarely does.
  const bool is_data_missing =
      !is_in_order && offset > contiguous_offset && packet.find_frame<FecFrame>() == nullptr;
  Duration delay = packet.header.segment->allows_late_ack ? kLateAckDelay : kAckDelay + reply_delay;
  // A peer that has a queue gains from fewer acknowledgements, and its timeout includes that delay.
  delay = std::max(is_data_missing ? 0s : delay, get_peer_queue_delay() / 2);
  if (unacknowledged_size_ >= get_max_unacknowledged_size(sender_.get_role())) delay = 0s;
  acknowledgement_deadline_ = std::min(acknowledgement_deadline_, now + delay);
}

void Stream::end_reply_delay(TimePoint arrival_time) {
  if (acknowledgement_deadline_ != kNever && reported_saved_offset_ != receive_buffer_.get_saved_offset())
    acknowledgement_deadline_ = std::min(acknowledgement_deadline_, arrival_time + kAckDelay);
}

TimePoint Stream::apply_send_deadlines(TimePoint now, Duration queue_delay) {
  sender_.set_local_queue_delay(queue_delay);
  sender_.handle_timeout(now - queue_delay, send_buffer_);
  return std::min(sender_.get_send_time(send_buffer_),
                  std::min(sender_.get_timeout_deadline(), kNever - queue_delay) + queue_delay);
}

TimePoint Stream::get_acknowledgement_deadline() const {
  // A new ACK that no scheduled acknowledgement will carry is already late: its bytes were SACKed without it.
  const bool is_ack_overdue =
      acknowledgement_deadline_ == kNever && reported_saved_offset_ != receive_buffer_.get_saved_offset();
  return is_ack_overdue || receive_buffer_.needs_window_update() ? kImmediately : acknowledgement_deadline_;
}

void Stream::fill_packet(TimePoint now, OutgoingPacket& packet) {
  if (!packet.header.acknowledgement)
    return sender_.fill_packet(now, packet, /*is_reply=*/false, send_buffer_);
  const StreamOffset saved_offset = receive_buffer_.get_saved_offset();
  const bool is_reply = std::exchange(reported_saved_offset_, saved_offset) != saved_offset;
  packet.header.acknowledgement->saved_offset = saved_offset;
  acknowledgement_deadline_ = kNever;
  unacknowledged_size_ = 0;

  if (receive_buffer_.needs_window_update()) window_repeat_count_ = kWindowRepeatCount;
  if (window_repeat_count_ > 0 || sender_.is_loss_probe_due()) {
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
