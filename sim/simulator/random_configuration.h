// Each function enables only a random subset of its options. A bug that needs a rare combination, or the
// absence of a fault that would mask it, is then reached by some seed.
#pragma once

#include "sim/simulator/host_config.h"
#include "sim/simulator/network.h"
#include "sim/simulator/workload.h"

namespace hst::sim {

LinkConditions draw_link_conditions(Random& random, Duration min_delay, Duration max_delay);
HostConfig draw_host_config(Random& random, Side side);
void draw_replication_config(Random& random, Side side, HostConfig& config);
// Limits under which a connection may fail without any fault.
void draw_tight_limits(Random& random, EndpointConfig& config);
// The writes are due between `start_time` and about `start_time + duration`.
Workload draw_workload(Random& random, TimePoint start_time, Duration duration);

std::string describe_link(const LinkConditions& link);
std::string describe_host(const HostConfig& config);
std::string describe_workload(const SideWorkload& workload);

}  // namespace hst::sim
