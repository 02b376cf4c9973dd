#pragma once

#include <optional>

#include "sim/simulator/scheduler.h"

namespace hst::sim {

struct MachineConditions {
  Duration datagram_cost{};  // For each datagram that enters or leaves the machine.
  // The share of the time in which other tenants stall the queue. Each stall is log-uniform in
  // [max_stall / 64, max_stall].
  double stall_share = 0;
  Duration max_stall = 16ms;
  std::size_t capacity = 16'384;  // In datagrams.
};

// The tunnel or virtual switch of a machine: one FIFO queue for both directions of all its hosts. No process
// can observe it, except in the RTT.
class MachineQueue {
 public:
  MachineQueue(const MachineConditions& conditions, std::uint64_t seed, TimePoint now)
      : conditions_(conditions), random_(seed), stall_end_time_(now) {}

  // Returns when the datagram leaves the queue, or nothing if the queue is full.
  std::optional<TimePoint> enqueue_datagram(TimePoint now) {
    if (idle_time_ - now > conditions_.datagram_cost * static_cast<Duration::rep>(conditions_.capacity))
      return std::nullopt;
    idle_time_ = skip_stall(std::max(idle_time_, now)) + conditions_.datagram_cost;
    return idle_time_;
  }

 private:
  TimePoint skip_stall(TimePoint time) {
    if (conditions_.stall_share == 0) return time;
    while (time >= stall_end_time_) {
      const Duration stall = random_.draw_log_uniform(conditions_.max_stall / 64, conditions_.max_stall);
      const double rate = conditions_.stall_share / (1 - conditions_.stall_share) /
                          std::chrono::duration<double>(stall).count();
      stall_begin_time_ = stall_end_time_ + random_.draw_interval(rate);
      stall_end_time_ = stall_begin_time_ + stall;
    }
    return time >= stall_begin_time_ ? stall_end_time_ : time;
  }

  MachineConditions conditions_;
  Random random_;  // Its own, so that the stalls do not depend on the traffic.
  TimePoint idle_time_;
  TimePoint stall_begin_time_;
  TimePoint stall_end_time_;
};

}  // namespace hst::sim
