#pragma once

#include "wire/peer_messages.h"

namespace hst::core {

inline constexpr double kHeavyLossRate = 0.1;

// The loss rate over a connection's last few thousand packets in both directions, keepalives included. It
// resolves rates that are too low for LossRecovery's moving average.
class LossHistory {
 public:
  explicit LossHistory(const LossCounts& counts) : counts_(counts) {}

  void add_packet(bool is_lost) {
    counts_.lost += is_lost ? 1 : 0;
    if (++counts_.total >= kMaxPacketCount) counts_ = {counts_.lost / 2, counts_.total / 2};
  }
  double get_rate() const { return counts_.lost / std::max<double>(counts_.total, kMinPacketCount); }
  const LossCounts& get_counts() const { return counts_; }

 private:
  static constexpr std::uint32_t kMinPacketCount = 16;
  // A path that loses 0.1% nearly always has a loss in its history.
  static constexpr std::uint32_t kMaxPacketCount = 8192;

  LossCounts counts_;
};

}  // namespace hst::core
