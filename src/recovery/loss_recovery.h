#pragma once

#include "recovery/congestion_controller.h"
#include "recovery/loss_history.h"
#include "recovery/mtu_search.h"
#include "recovery/overflow_detector.h"
#include "recovery/sent_ranges.h"
#include "wire/peer_messages.h"

namespace hst::core {

// Follows one epoch's packets in flight until each is SACKed or lost, and measures the path from them.
class LossRecovery {
 public:
  // As in PathEstimate. It suffices for has_recent_loss(), but not for copies of stream data.
  static constexpr std::uint16_t kSuspectedLossRate = 512;

  explicit LossRecovery(const PathEstimate& estimate)
      : rtt_(estimate.rtt),
        congestion_(estimate.congestion_window),
        loss_history_(estimate.loss_counts),
        loss_rate_(estimate.loss_rate) {}

  void handle_sent(TimePoint now, PacketNumber number, OffsetRange range, SizeClass size_class,
                   TrafficKind kind);
  // Returns whether a packet was SACKed for the first time. `frame` may be null.
  bool handle_sack(TimePoint now, const Acknowledgement& acknowledgement, const SackFrame* frame,
                   SentRanges& ranges);
  void detect_losses(TimePoint now, SentRanges& ranges);
  // A missing packet of the peer suggests loss in both directions, though not enough for redundant copies.
  void handle_incoming_packet(bool is_in_order) {
    if (!is_in_order) loss_rate_ = std::max(loss_rate_, kSuspectedLossRate);
    loss_history_.add_packet(/*is_lost=*/!is_in_order);
  }
  // `loss_rate` is as in PathEstimate.
  void raise_loss_rate(std::uint16_t loss_rate) { loss_rate_ = std::max(loss_rate_, loss_rate); }
  // While FEC symbols cover the packets, a loss is declared later, so that the ACK can show its repair.
  void set_fec_expected(bool is_expected) { is_fec_expected_ = is_expected; }
  bool poll_black_hole() { return black_hole_detector_.poll_detection(); }

  // When detect_losses will next find a loss.
  TimePoint get_loss_deadline() const;
  TimePoint get_send_time() const { return congestion_.get_send_time(bytes_in_flight_); }
  std::size_t get_bytes_in_flight() const { return bytes_in_flight_; }
  const RttEstimator& get_rtt() const { return rtt_; }
  double get_loss_rate() const { return loss_rate_ / 65536.0; }
  double get_long_term_loss_rate() const { return loss_history_.get_rate(); }
  // Since the oldest one in flight.
  std::size_t get_sent_packet_count() const { return packets_.size() - first_index_; }
  bool has_recent_loss() const { return loss_rate_ > kSuspectedLossRate / 4; }
  bool is_redundancy_suspended() const { return overflow_detector_.is_redundancy_suspended(); }
  // The start for the next epoch's path, which has the round-trip time `rtt` and shares the client's link.
  PathEstimate estimate_path(Duration rtt) const;

 private:
  struct SentPacket {
    PacketNumber number;
    TimePoint time;
    StreamOffset offset;
    std::uint32_t size;
    SizeClass size_class;
    bool is_in_flight;
    bool has_met_queue = false;  // According to the RTT samples before and after a SACK first omitted it.

    OffsetRange get_range() const { return {offset, offset + size}; }
  };

  // Marks the packets between sacked_end_ and `latest`.
  void mark_queued_packets(const SentPacket& latest);
  void remove_from_flight(SentPacket& packet, bool is_lost);

  // Ascending by number. The packet at first_index_, if any, is the oldest in flight.
  absl::InlinedVector<SentPacket, 1> packets_;
  std::uint32_t first_index_ = 0;
  std::uint32_t bytes_in_flight_ = 0;
  PacketNumber sacked_end_;
  RttEstimator rtt_;
  CongestionController congestion_;
  BlackHoleDetector black_hole_detector_;
  LossHistory loss_history_;
  [[no_unique_address]] OverflowDetector overflow_detector_;  // The next members use its padding.
  std::uint16_t loss_rate_;                                   // A moving average, in units of 1/65536.
  bool is_fec_expected_ = false;
};

}  // namespace hst::core
