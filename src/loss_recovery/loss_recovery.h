#pragma once

#include "loss_recovery/congestion_controller.h"
#include "loss_recovery/congestion_detector.h"
#include "loss_recovery/loss_estimator.h"
#include "loss_recovery/mtu_search.h"
#include "loss_recovery/sent_ranges.h"
#include "wire/peer_messages.h"

namespace hst::core {

// Follows one epoch's packets in flight until each is SACKed or lost, and measures the path from them.
class LossRecovery {
 public:
  struct Segment {
    PacketNumber number;
    OffsetRange range;
    std::size_t datagram_size;
    SizeClass size_class;
    bool is_message;  // It has new or lost bytes, and is not only redundancy or a loss probe.
    bool is_copy;     // It belongs to the train of its original, even after an interval.
  };

  explicit LossRecovery(const PathEstimate& estimate)
      : rtt_(estimate.rtt), congestion_(estimate.congestion_window), loss_estimator_(estimate) {}

  void handle_sent(TimePoint now, const Segment& segment, TrafficKind kind);
  // Returns whether a packet was SACKed for the first time. `frame` may be null. Up to `host_delay` of the
  // RTT is a wait for CPU time at the two ends, and not a queue in the network.
  bool handle_sack(TimePoint now, const Acknowledgement& acknowledgement, const SackFrame* frame,
                   Duration host_delay, SentRanges& ranges);
  void detect_losses(TimePoint now, SentRanges& ranges);
  // While FEC symbols cover the packets, a loss is declared later, so that the ACK can show its repair.
  void set_fec_active(bool is_active) { is_fec_active_ = is_active; }
  // An overloaded peer may drop packets at its socket, so only the packets that it sends measure the path.
  void set_peer_overloaded(bool is_overloaded) { is_peer_overloaded_ = is_overloaded; }
  bool poll_black_hole() { return black_hole_detector_.poll_detection(); }

  // When detect_losses will next find a loss.
  TimePoint get_loss_deadline() const;
  TimePoint get_send_time() const { return congestion_.get_send_time(bytes_in_flight_); }
  std::size_t get_bytes_in_flight() const { return bytes_in_flight_; }
  const RttEstimator& get_rtt() const { return rtt_; }
  LossEstimator& get_loss_estimator() { return loss_estimator_; }
  const LossEstimator& get_loss_estimator() const { return loss_estimator_; }
  // Those in flight. See Segment::is_message.
  std::size_t get_message_packet_count() const { return message_packet_count_; }
  // As of the latest SACK: whether the loss grows with this sender's rate.
  bool is_congested() const { return is_congested_; }
  // The peer, or the group of similar paths, has detected congestion.
  void set_congestion_reported(bool is_reported) { is_congestion_reported_ = is_reported; }
  bool allows_redundancy() const { return !is_congested_ && !is_congestion_reported_; }
  // Those since the previous call.
  TrainLossFrame take_train_losses() { return std::exchange(train_losses_, {}); }
  // The recent minimum of the RTT.
  Duration get_base_rtt() const { return std::min(base_rtt_, rtt_.get_smoothed()); }
  // The RTT's standing excess over it: one stall of a host does not raise it, and one prompt answer ends it.
  Duration get_rtt_excess() const {
    return std::max<Duration>(std::min(rtt_.get_smoothed(), rtt_.get_latest()) - get_base_rtt(), 0s);
  }
  // The start for the next epoch's path, which has the round-trip time `rtt` and shares the client's link.
  PathEstimate estimate_path(Duration rtt) const;

 private:
  // A train is the packets of one send, and their copies. Only packets of similar size are comparable.
  enum class TrainPosition : std::uint8_t { kFirst, kLater, kSmaller };
  struct SentPacket {
    PacketNumber number;
    TimePoint time;
    StreamOffset offset;
    std::uint32_t size;
    SizeClass size_class;
    bool is_message;
    TrainPosition position;
    bool is_in_flight : 1 = true;
    bool has_met_queue : 1 = false;  // According to the RTT samples before and after a SACK first omitted it.

    OffsetRange get_range() const { return {offset, offset + size}; }
  };

  // Marks the packets between sacked_end_ and `latest`.
  void mark_queued_packets(const SentPacket& latest);
  void add_rtt_sample(TimePoint now, Duration sample);
  // Call it for each packet, in the order of sending.
  void add_to_train(TimePoint now, TrainPosition position, bool is_lost);
  void remove_from_flight(TimePoint now, SentPacket& packet, bool is_lost);

  // Ascending by number. The packet at first_index_, if any, is the oldest in flight.
  absl::InlinedVector<SentPacket, 1> packets_;
  std::uint32_t first_index_ = 0;
  std::uint32_t bytes_in_flight_ = 0;
  PacketNumber sacked_end_;
  RttEstimator rtt_;
  CongestionController congestion_;
  BlackHoleDetector black_hole_detector_;
  LossEstimator loss_estimator_;
  TimePoint last_send_time_ = kImmediately;
  Duration rtt_floor_ = Duration::max();  // The minimum of each RTT sample less the drift until its time.
  Duration base_rtt_ = Duration::max();
  [[no_unique_address]] CongestionDetector congestion_detector_;  // The next members use its padding.
  TrainLossFrame train_losses_;
  std::uint16_t train_first_size_ = 0;  // Of the train that is being sent.
  // Of the train that is being acknowledged.
  bool is_train_first_lost_ = false;
  bool is_train_last_lost_ = false;
  bool is_congested_ = false;
  bool is_congestion_reported_ = false;
  bool is_fec_active_ = false;
  bool is_peer_overloaded_ = false;
  std::uint32_t message_packet_count_ = 0;
};

}  // namespace hst::core
