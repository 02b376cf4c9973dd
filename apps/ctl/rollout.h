// `hst ctl rollout`. Both functions throw Error.
#pragma once

#include "apps/ctl/blocking_client.h"
#include "apps/ctl/rollout_plan.h"

namespace hst {

struct RolloutOptions {
  std::string command;             // For sh.
  std::vector<std::string> nodes;  // If empty, all members.
  std::optional<std::uint64_t> max_node_count;
  MovePolicy policy;
  Duration timeout = std::chrono::minutes{5};  // For the commands of one step, and for each wait.
};

// Waits until the cluster is healthy, and changes nothing.
std::vector<RolloutStep> prepare_rollout(BlockingClient& client, const RolloutOptions& options);
// The error names the nodes that remain.
void run_rollout(BlockingClient& client, const RolloutOptions& options,
                 const std::vector<RolloutStep>& steps);

}  // namespace hst
