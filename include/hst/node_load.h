// What a gateway reports to the controller, which compares the gateways.
#pragma once

#include "hst/types.h"

namespace hst {

// An interval in which orders were saved, or waited in a long queue.
struct NodeLoad {
  // The mean time from an order's arrival until it is saved, less twice the node's shortest recent one. It
  // thus measures queues, and not the distance to the members of the log group.
  Duration order_delay{};
  double order_rate = 0;  // Per second, over the last few seconds.
};

// A gateway with this order_delay is slow, and reports its load more often.
inline constexpr Duration kSlowOrderDelay = std::chrono::milliseconds{150};

}  // namespace hst
