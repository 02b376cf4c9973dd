// The results of `hst ctl`, on stdout.
#pragma once

#include "apps/ctl/load_leveling.h"
#include "apps/ctl/rollout_plan.h"
#include "hst/cluster_controller.h"

namespace hst {

enum class OutputFormat : std::uint8_t { kText, kJson };

// The reply of node `name`, or the state kUnreachable.
NodeStatus get_node_status(const OperationResult& result, const std::string& name);

// `controller_name` is empty if none is active.
void print_status(OutputFormat format, const Directory& placement, const std::string& controller_name,
                  const OperationResult& result);
// `sessions` is by node name. `result` has the failures.
void print_sessions(OutputFormat format, const std::map<std::string, std::vector<ListedSession>>& sessions,
                    const OperationResult& result);
void print_rollout(OutputFormat format, const std::vector<RolloutStep>& steps, bool is_dry_run);
void print_location(OutputFormat format, const Directory& placement, const std::string& account,
                    const OperationResult& result);
// `plan` lists the overrides that load leveling chose.
void print_moves(OutputFormat format, const OperationResult& result, bool is_dry_run,
                 const std::vector<AccountMove>& plan);
void print_application_replies(OutputFormat format, const OperationResult& result);
void print_count(OutputFormat format, const std::string& name, std::size_t count);

}  // namespace hst
