// The results of `hst ctl`, on stdout.
#pragma once

#include "apps/ctl/load_leveling.h"
#include "hst/cluster_controller.h"

namespace hst {

enum class OutputFormat : std::uint8_t { kText, kJson };

// The reply of node `name`, or the state kUnreachable.
NodeStatus get_node_status(const OperationResult& result, const std::string& name);

void print_status(OutputFormat format, const Directory& placement, const OperationResult& result);
void print_location(OutputFormat format, const Directory& placement, const std::string& account,
                    const OperationResult& result);
// `plan` lists the overrides that load leveling chose.
void print_moves(OutputFormat format, const OperationResult& result, bool is_dry_run,
                 const std::vector<AccountMove>& plan);
void print_application_replies(OutputFormat format, const OperationResult& result);
void print_count(OutputFormat format, const std::string& name, std::size_t count);

}  // namespace hst
