#pragma once

#include "loss_recovery/fec_encoder.h"
#include "loss_recovery/loss_recovery.h"
#include "loss_recovery/message_rate.h"
#include "loss_recovery/mtu_search.h"
#include "loss_recovery/redundancy_budget.h"
#include "loss_recovery/redundant_copies.h"
#include "stream/answer_delay.h"
#include "stream/send_buffer.h"

namespace hst::core {

enum class StreamRole : std::uint8_t { kClient, kServer, kPeerLink };

// Decides when one epoch sends which stream bytes (protocol.md, "Loss recovery"). In order of priority:
//
//   loss probe      after the timeout; the only packet that ignores the congestion window
//   retransmission  of bytes whose loss a SACK has shown
//   new data        at most one partly filled packet for each queue delay of the peer
//   redundancy      within the budget: FEC symbols on a busy stream, and otherwise copies
class SegmentSender {
 public:
  SegmentSender(StreamRole role, const PathEstimate& estimate, std::size_t datagram_size_limit,
                Capabilities peer_capabilities, SendBuffer& buffer);

  // Applies the packet's ACK, SACK, window and reports.
  void handle_feedback(TimePoint now, const Packet& packet, SendBuffer& buffer);
  // Applies the deadlines of loss detection and of the loss probe.
  void handle_timeout(TimePoint now, SendBuffer& buffer);
  TimePoint get_timeout_deadline() const { return std::min(probe_deadline_, recovery_.get_loss_deadline()); }
  // The time from which fill_packet() has something to send.
  TimePoint get_send_time(const SendBuffer& buffer) const;
  bool is_loss_probe_due() const { return due_probe_count_ > 0; }
  // Completes `packet`. `is_reply` says that it carries an ACK for which the peer is waiting.
  void fill_packet(TimePoint now, OutgoingPacket& packet, bool is_reply, SendBuffer& buffer);

  StreamRole get_role() const { return role_; }
  RetransmissionTimeout get_timeout() const;
  // A timeout that no delay explains suggests a loss that the estimate lacks.
  RedundancyBudget get_budget(Duration queue_delay, bool has_timed_out = false) const;
  // False during congestion, whose loss is not random.
  bool is_loss_heavy() const {
    return recovery_.allows_redundancy() && recovery_.get_loss_estimator().get_rate() >= kHeavyLossRate;
  }
  void set_congestion_reported(bool is_reported) { recovery_.set_congestion_reported(is_reported); }
  TrainLossFrame take_train_losses() { return recovery_.take_train_losses(); }
  AnswerDelay& get_answer_delay() { return answer_delay_; }
  void set_local_queue_delay(Duration delay) { local_queue_delay_ = delay; }
  Duration get_peer_queue_delay() const { return peer_queue_delay_; }
  const LossRecovery& get_recovery() const { return recovery_; }
  LossEstimator& get_loss_estimator() { return recovery_.get_loss_estimator(); }

 private:
  void apply_range_report(const RangeReportFrame& report, SendBuffer& buffer);
  bool is_reply_held(TimePoint now, const SendBuffer& buffer) const;
  void restart_probe_timer(TimePoint now);
  // The part of the RTT that may be a wait for CPU time.
  Duration get_host_delay() const;
  // The peer's reported delay, or what its silence suggests.
  Duration estimate_peer_delay(TimePoint now) const;
  Duration get_copy_interval() const;
  bool should_send_fec(const RedundancyBudget& budget, const SendBuffer& buffer) const;
  Duration get_fec_interval(const SendBuffer& buffer) const;
  // The bytes for a packet with room for `max_size`.
  OffsetRange select_range(std::size_t max_size, bool attaches_copies, const SendBuffer& buffer) const;
  void write_segment(TimePoint now, OutgoingPacket& packet, bool is_reply, SendBuffer& buffer);
  // `range` holds the new bytes that `packet` will carry, if any.
  void write_fec_symbols(TimePoint now, OutgoingPacket& packet, OffsetRange range,
                         const RedundancyBudget& budget, const SendBuffer& buffer);
  // Call it for a packet of `size` bytes that has symbols or attached copies, but no copy of its own.
  void schedule_congestion_probe(TimePoint now, std::size_t size, const SendBuffer& buffer);
  // Call it before `range` is marked as sent.
  void update_fec_window_limit(OffsetRange range, const SendBuffer& buffer);

  LossRecovery recovery_;
  TimePoint silence_start_time_ = kNever;  // Since when the sender has waited for progress.
  TimePoint probe_deadline_ = kNever;
  TimePoint batch_time_ = kImmediately;             // Before it, new data waits for a full packet or the ACK.
  TimePoint congestion_probe_time_ = kImmediately;  // The earliest for the next one.
  Duration local_queue_delay_{};
  Duration peer_queue_delay_{};
  AnswerDelay answer_delay_;
  MessageRate message_rate_;
  RedundantCopies copies_;
  // While a range report is awaited: what earlier epochs sent without getting a SACK. The report decides
  // which of it to resend. SACKed bytes have moved with the state, and only a loss probe would resend them.
  std::unique_ptr<OffsetRangeSet> unreported_ranges_;
  StreamRole role_;
  bool can_send_fec_;
  std::uint8_t enlarged_packet_count_ = 0;  // Since the last congestion probe.
  std::uint8_t timeout_count_ = 0;          // Since the last progress.
  std::uint8_t due_probe_count_ = 0;        // A loss probe and its copies.
  bool is_copying_ = false;                 // The buffer's lost ranges are those of a copy.
  bool is_ack_late_ = false;                // All unreceived bytes allow a late acknowledgement.
  std::uint16_t fec_window_limit_ = kMaxFecWindow;
  FecEncoder fec_encoder_;
  MtuSearch mtu_;
};

}  // namespace hst::core
