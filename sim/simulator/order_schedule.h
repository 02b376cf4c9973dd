// The venue's traffic: Poisson arrivals of orders with 48 to 274 bytes.
#pragma once

#include <cmath>
#include <vector>

#include "sim/simulator/random.h"
#include "sim/simulator/workload.h"

namespace hst::sim {

inline std::vector<ScheduledWrite> draw_order_schedule(std::uint64_t seed, Duration mean_interval,
                                                       Duration duration) {
  Random random(seed);
  std::vector<ScheduledWrite> orders;
  std::uint64_t offset = 0;
  for (Duration time{}; time < duration;) {
    orders.push_back({time, offset += random.draw_integer(48, 274)});
    const double uniform = static_cast<double>(random.draw_integer(1, 1ULL << 53)) * 0x1p-53;
    time += std::chrono::round<Duration>(-std::log(uniform) * mean_interval);
  }
  return orders;
}

// The server answers each byte. `orders` must outlive the connection.
inline Workload make_order_workload(std::span<const ScheduledWrite> orders) {
  return {.client = {.total_size = orders.back().end_offset, .schedule = orders, .end_time = kNever},
          .server = {.total_size = orders.back().end_offset, .is_replying = true, .end_time = kNever}};
}

}  // namespace hst::sim
