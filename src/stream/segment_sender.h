#pragma once

#include "recovery/fec_encoder.h"
#include "recovery/loss_recovery.h"
#include "recovery/mtu_search.h"
#include "recovery/recovery_profile.h"
#include "recovery/redundant_copies.h"
#include "stream/send_buffer.h"

namespace hst::core {

// How long a receiver waits for data that can carry its acknowledgement.
inline constexpr Duration kAckDelay = 2ms;
inline constexpr Duration kLateAckDelay = 250ms;

// Decides when one epoch sends which stream bytes: retransmissions, new data, redundancy and probes
// (protocol.md, "Loss recovery").
class SegmentSender {
 public:
  SegmentSender(const RecoveryProfile& profile, const PathEstimate& estimate, std::size_t datagram_size_limit,
                Capabilities peer_capabilities, SendBuffer& buffer);

  // Applies the packet's ACK, SACK, window and reports.
  void handle_feedback(TimePoint now, const Packet& packet, SendBuffer& buffer);
  void handle_incoming_packet(bool is_in_order) { recovery_.handle_incoming_packet(is_in_order); }
  void raise_loss_rate(std::uint16_t loss_rate) { recovery_.raise_loss_rate(loss_rate); }
  // Applies the loss and probe deadlines.
  void handle_timeout(TimePoint now, SendBuffer& buffer);
  TimePoint get_timeout_deadline() const { return std::min(probe_deadline_, recovery_.get_loss_deadline()); }

  // The time from which fill_packet() has something to send.
  TimePoint get_send_time(const SendBuffer& buffer) const;
  // Zero unless the profile measures it.
  Duration get_measured_queue_delay() const;
  // Whether the long-term loss rate is high, but too low to suggest queue overflow.
  bool has_heavy_loss() const;
  // Whether a probe has gone unanswered.
  bool is_peer_late() const { return probe_count_ > 1; }
  // Multiplies the time until the next probe.
  void postpone_probe(TimePoint now, int factor, Duration max_timeout);
  void delay_probe_until(TimePoint time) { probe_deadline_ = std::max(probe_deadline_, time); }
  bool is_probe_due() const { return is_probe_due_; }
  // Completes `packet`. `is_reply` says that it carries an ACK for which the peer is waiting.
  void fill_packet(TimePoint now, OutgoingPacket& packet, bool is_reply, SendBuffer& buffer);

  const RecoveryProfile& get_profile() const { return *profile_; }
  void set_peer_queue_delay(Duration delay) { peer_queue_delay_ = delay; }
  Duration get_peer_queue_delay() const { return peer_queue_delay_; }
  const LossRecovery& get_recovery() const { return recovery_; }

 private:
  void repeat_reply(SendBuffer& buffer);
  void apply_range_report(const RangeReportFrame& report, SendBuffer& buffer);
  bool is_below_min_send_rate() const;
  bool is_below_min_lossy_window() const;
  bool is_path_lossy() const;
  bool should_send_copies() const;
  // Whether the path loses enough packets, and the peer can decode symbols.
  bool needs_fec_symbols() const;
  bool should_send_fec_symbols(const SendBuffer& buffer) const;
  // `range` holds the new bytes that `packet` will carry, if any.
  void write_fec_symbols(TimePoint now, OutgoingPacket& packet, OffsetRange range, const SendBuffer& buffer);
  // Call it before `range` is marked as sent.
  void update_fec_window_limit(OffsetRange range, const SendBuffer& buffer);
  double get_coded_loss_rate() const;
  Duration get_fec_interval(const SendBuffer& buffer) const;
  // Returns what to send in place of `required`, which is empty if the packet is only a copy.
  OffsetRange add_copies(TimePoint now, OffsetRange required, std::size_t max_size);
  void write_segment(TimePoint now, OutgoingPacket& packet, bool is_reply, SendBuffer& buffer);
  Duration get_probe_timeout() const;

  LossRecovery recovery_;
  TimePoint probe_deadline_ = kNever;
  Duration peer_queue_delay_{};
  TimePoint batch_time_ = kImmediately;  // Before it, new data waits for a full packet or the ACK.
  RedundantCopies copies_;
  // While a range report is awaited: what earlier epochs sent without getting a SACK. The report decides
  // which of it to resend. SACKed bytes have moved with the state, and only a probe would resend them.
  std::unique_ptr<OffsetRangeSet> unreported_ranges_;
  const RecoveryProfile* profile_;
  std::uint8_t probe_count_ = 0;  // Since the last progress.
  bool is_probe_due_ = false;
  bool is_ack_late_ = false;        // Every packet in flight allows a late acknowledgement.
  bool is_reply_repeated_ = false;  // By the next segment.
  bool can_send_fec_symbols_;
  std::uint16_t fec_window_limit_ = kMaxFecWindow;
  FecEncoder encoder_;
  MtuSearch mtu_;
};

}  // namespace hst::core
