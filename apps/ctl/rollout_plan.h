#pragma once

#include "hst/cluster_controller.h"

namespace hst {

// Nodes that restart together.
struct RolloutStep {
  std::string failure_domain;
  std::vector<std::string> nodes;

  bool operator==(const RolloutStep&) const = default;
};

// Why no node should be restarted now, or an empty string. `statuses` has every member's. A node with a drain
// mark may be absent.
std::string find_health_problem(const Directory& directory, const OperationResult& statuses);

// Orders the running ones of `nodes` into steps of at most `max_node_count`. During each, every log keeps its
// quorum and each role keeps a serving node, unless there is only one admission node. Requires that
// find_health_problem() finds none. Throws Error if no such order exists.
std::vector<RolloutStep> plan_rollout(const Directory& directory, const OperationResult& statuses,
                                      const std::vector<std::string>& nodes, std::size_t max_node_count);

}  // namespace hst
