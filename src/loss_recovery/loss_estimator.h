#pragma once

#include "base/timers.h"
#include "wire/peer_messages.h"

namespace hst::core {

// On the wire, a loss rate is in units of 1/65536.
inline std::uint16_t encode_loss_rate(double rate) {
  return static_cast<std::uint16_t>(std::min<double>(rate * 65536, UINT16_MAX));
}
inline float decode_loss_rate(std::uint16_t value) { return static_cast<float>(value) / 65536; }

// From this rate on, one unprotected message in ten needs a timeout.
inline constexpr double kHeavyLossRate = 0.05;

// The loss rate of a path in both directions (protocol.md, "Loss estimate"). It counts the packets of the
// last few seconds, and starts again when the latest ones contradict that count.
class LossEstimator {
 public:
  LossEstimator() = default;
  // Continues the count of an earlier epoch.
  explicit LossEstimator(const PathEstimate& estimate);

  // Returns whether the loss has fallen so far that the count starts again.
  bool add_packet(TimePoint now, bool is_lost);
  // A packet that was counted as lost has arrived.
  void add_reordered_packet() { remove_losses(latest_losses_ == 0 ? 0 : 1); }
  void remove_losses(int count);
  // `rate` is that of similar paths.
  void set_prior(double rate);
  // With more packets, the path's own count resolves any rate that justifies a copy.
  bool needs_prior() const { return counts_.total < 2000; }

  // Without the prior.
  double get_measured_rate() const { return counts_.lost / std::max(counts_.total, kMinPacketCount); }
  double get_rate() const;
  double get_lost_count() const { return counts_.lost; }
  // Only one in this many packets counts towards the prior of other paths, so that a busy path has no more
  // weight than a quiet one.
  std::uint64_t get_sampling_interval() const;
  // Sets the members of `estimate` that describe loss.
  void export_state(PathEstimate& estimate) const;

 private:
  struct Counts {
    void add_packet(bool is_lost) {
      lost += is_lost ? 1 : 0;
      ++total;
    }

    float lost = 0;
    float total = 0;
  };

  static constexpr float kMinPacketCount = 16;

  void halve_expired_counts(TimePoint now);

  TimePoint halving_time_ = kNever;
  Counts counts_;
  Counts improved_counts_;  // Of the latest packets that together have under half of the rate.
  float prior_ = 0;
  std::uint32_t latest_losses_ = 0;  // One bit for each packet, the latest in the lowest.
};

}  // namespace hst::core
