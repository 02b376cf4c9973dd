#pragma once

#include "stream/receive_buffer.h"
#include "stream/segment_sender.h"

namespace hst::core {

struct BufferLimits {
  std::size_t send_size;
  std::size_t receive_size;
  BufferBudget& budget;
};

// Both directions of a connection. The buffers outlast epochs; the rest restarts with each.
class Stream {
 public:
  Stream(StreamRole role, const BufferLimits& limits);

  SendBuffer& get_send_buffer() { return send_buffer_; }
  const SendBuffer& get_send_buffer() const { return send_buffer_; }
  ReceiveBuffer& get_receive_buffer() { return receive_buffer_; }
  const ReceiveBuffer& get_receive_buffer() const { return receive_buffer_; }
  Duration get_rtt() const { return sender_.get_recovery().get_rtt().get_smoothed(); }
  LossEstimator& get_loss_estimator() { return sender_.get_loss_estimator(); }
  const LossEstimator& get_loss_estimator() const { return sender_.get_recovery().get_loss_estimator(); }
  int get_copy_count(Duration queue_delay) const { return sender_.get_budget(queue_delay).get_copy_count(); }
  bool is_congested() const { return sender_.get_recovery().is_congested(); }
  void set_congestion_reported(bool is_reported) { sender_.set_congestion_reported(is_reported); }
  TrainLossFrame take_train_losses() { return sender_.take_train_losses(); }
  bool is_path_lossy() const { return sender_.get_budget(0s).is_path_lossy(); }
  // Those in flight that have new or lost bytes.
  std::size_t get_message_packet_count() const { return sender_.get_recovery().get_message_packet_count(); }
  Duration get_min_rtt() const { return sender_.get_recovery().get_rtt().get_minimum(); }
  Duration get_peer_queue_delay() const { return sender_.get_peer_queue_delay(); }
  Duration get_latest_rtt() const { return sender_.get_recovery().get_rtt().get_latest(); }
  Duration get_rtt_jitter() const { return sender_.get_recovery().get_rtt().get_jitter(); }
  // For stream data.
  RetransmissionTimeout get_timeout() const { return sender_.get_timeout(); }
  // For a control message whose answer takes `round_trip_count`.
  RepeatSchedule get_repeat_schedule(int round_trip_count = 1) const;
  // The congestion that the target of the latest handoff attempt has reported.
  Duration get_handoff_queue_delay() const { return handoff_queue_delay_; }
  void set_handoff_queue_delay(Duration delay) {
    handoff_queue_delay_ = std::min(delay, RetransmissionTimeout::kMaxBackoff);
  }
  PathEstimate estimate_path(Duration rtt) const { return sender_.get_recovery().estimate_path(rtt); }
  std::size_t get_buffered_size() const {
    return send_buffer_.get_unsaved_range().get_size() + receive_buffer_.get_size();
  }
  bool is_complete() const { return send_buffer_.is_complete() && receive_buffer_.is_complete(); }

  // Makes a new stream continue an earlier one. It accepts the bytes before `receive_limit`.
  void skip_to(StreamOffset send_offset, StreamOffset receive_offset, StreamOffset receive_limit);
  void start_epoch(const PathEstimate& estimate, std::size_t datagram_size_limit,
                   Capabilities peer_capabilities);

  // Returns whether the packet may be SACKed. `is_in_order` says that it has the next expected number.
  // Its acknowledgement waits `reply_delay` longer than usual.
  [[nodiscard]] bool handle_packet(TimePoint now, const Packet& packet, bool is_in_order,
                                   Duration reply_delay);
  // Call it for a packet whose segment was kept. Returns the ranges that its FEC symbols have recovered.
  OffsetRangeSet apply_fec_symbols(const Packet& packet);
  // No further reply is expected for the segment that arrived at `arrival_time`.
  void end_reply_delay(TimePoint arrival_time);
  // Applies the sender's expired deadlines and returns the next one, from which fill_packet() has output.
  // Timeouts wait for `queue_delay` too, for which the peer's answer may be queued at this side.
  TimePoint apply_send_deadlines(TimePoint now, Duration queue_delay);
  TimePoint get_acknowledgement_deadline() const;
  // Whether the next packet must carry a PingFrame.
  bool is_loss_probe_due() const { return sender_.is_loss_probe_due(); }
  // Completes a packet that has all other frames. Without an acknowledgement section, it reveals nothing
  // about the input.
  void fill_packet(TimePoint now, OutgoingPacket& packet);

 private:
  enum class RangeReportState : std::uint8_t { kNotRequested, kDue, kSent };

  void schedule_acknowledgement(TimePoint now, const Packet& packet, bool is_in_order, Duration reply_delay);

  ReceiveBuffer receive_buffer_;
  SendBuffer send_buffer_;
  TimePoint acknowledgement_deadline_ = kNever;
  Duration handoff_queue_delay_{};
  StreamOffset reported_saved_offset_;
  std::uint32_t unacknowledged_size_ = 0;
  std::uint16_t received_mtu_probe_size_ = 0;  // Unless zero, an MtuAckFrame is due.
  std::uint8_t window_repeat_count_ = 0;       // How many more packets carry the window.
  RangeReportState range_report_state_ = RangeReportState::kNotRequested;
  SegmentSender sender_;
};

}  // namespace hst::core
