// What a gateway reports to the controller, which compares the gateways, and what the controller answers.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "hst/types.h"

namespace hst {

// An interval in which orders were saved, or waited in a long queue.
struct NodeLoad {
  // The mean time from an order's arrival until it is saved, less twice the node's shortest recent one. It
  // thus measures queues, and not the distance to the members of the log group.
  Duration order_delay{};
  double order_rate = 0;             // Per second, over the last few seconds.
  Duration queue_delay{};            // The wait for the node's own CPU, without that for commits.
  std::uint64_t handoff_count = 0;   // Of the committed handoffs from this process.
  std::vector<std::string> members;  // From kMinWarmDelay on, the other members of the node's log group.
  bool has_pending_moves = false;
};

// From this order_delay on, a gateway reports its load more often.
inline constexpr Duration kMinWarmDelay = std::chrono::milliseconds{50};

// Classifies a gateway's order_delay by those of all serving gateways.
class DelayLimits {
 public:
  explicit DelayLimits(std::vector<Duration> order_delays) {
    if (order_delays.empty()) return;
    const auto median = order_delays.begin() + (std::ssize(order_delays) - 1) / 2;
    std::ranges::nth_element(order_delays, median);
    warm_delay_ = std::max(kMinWarmDelay, kWarmRatio * *median);
  }

  // The delay as a multiple of the one from which a gateway is warm.
  double compute_ratio(Duration order_delay) const { return 1.0 * order_delay / warm_delay_; }
  // Whether the gateway should get further accounts.
  bool has_room(Duration order_delay) const { return order_delay < std::min(warm_delay_ / 2, kMaxRoomDelay); }
  // The share of its order rate that the gateway should give away.
  double compute_shed_share(Duration order_delay) const {
    return order_delay < warm_delay_ ? 0 : std::min(kMaxShedShare, 1 - 0.5 / compute_ratio(order_delay));
  }

 private:
  static constexpr int kWarmRatio = 4;
  static constexpr Duration kMaxRoomDelay = std::chrono::milliseconds{50};
  static constexpr double kMaxShedShare = 0.9;

  Duration warm_delay_ = kMinWarmDelay;
};

// Asks a warm gateway to move its busiest accounts away.
struct ShedLoad {
  double share = 0;  // Of the order rate of the accounts that may move.
  // An account with more than this order rate, and more than all others together, causes the load, and stays.
  double max_account_rate = 0;
  std::vector<std::string> excluded_gateways;  // They have no room.
  double normal_rate = 0;  // The mean order rate of the gateways with room, for this one's weight.
};

}  // namespace hst
