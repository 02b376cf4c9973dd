#pragma once

#include <map>

#include "loadtest/runner/node_group.h"

namespace hst::runner {

// Limits the CPU time of nodes without privileges: a node is stopped while it has exceeded its allowance.
class CpuLimiter {
 public:
  CpuLimiter(EventLoop& loop, NodeGroup& nodes) : loop_(loop), nodes_(nodes) {}

  void start_measurement(NodeIndex node);
  // Replaces the node's earlier limit. A relative limit requires start_measurement().
  void start_limit(NodeIndex node, const scenario::LimitCpu& event);

 private:
  struct Sample {
    TimePoint time;
    Duration cpu_time{};
  };
  struct Limit {
    double core_share = 0;
    TimePoint end_time;
    Sample sample;
    Duration allowance{};
  };

  Sample take_sample(NodeIndex node) const { return {read_clock(), nodes_.read_cpu_time(node)}; }
  void enforce_limits();

  EventLoop& loop_;
  NodeGroup& nodes_;
  std::map<NodeIndex, Sample> measurement_starts_;
  std::map<NodeIndex, Limit> limits_;
};

}  // namespace hst::runner
