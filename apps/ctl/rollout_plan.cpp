#include "apps/ctl/rollout_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "support/errors.h"

namespace hst {
namespace {

// A log group commits without any one of that many failure domains.
constexpr std::size_t kTolerantDomainCount = 3;

// Whether every log with several members commits without any one failure domain. Otherwise it checks that
// they commit without any one of `nodes`.
bool tolerates_domain_loss(const Directory& directory, const OperationResult& statuses,
                           const std::set<std::string>& nodes) {
  bool is_tolerant = true;
  for (const auto& [owner_name, reply] : statuses.replies) {
    const ReplicationStatus& status = std::get<NodeStatus>(reply).replication;
    if (status.members.size() < 2 || status.failure_domain_count >= kTolerantDomainCount ||
        directory.has_drain_mark(owner_name))
      continue;
    is_tolerant = false;
    for (const LogMemberStatus& member : status.members) {
      std::multiset<std::string> other_domains;
      for (const LogMemberStatus& other : status.members) {
        const ClusterNode* node = directory.find_node(other.name);
        if (node != nullptr && other.name != member.name) other_domains.insert(node->get_failure_domain());
      }
      const bool keeps_quorum =
          other_domains.size() >= 2 &&
          (status.failure_domain_count < 2 || *other_domains.begin() != *other_domains.rbegin());
      if (keeps_quorum || member.name == owner_name || !nodes.contains(member.name)) continue;
      throw Error(
          ErrorKind::kSystem,
          fmt::format(
              "{} could not commit while {} restarts; add a node, or a second one in that failure domain",
              owner_name, member.name));
    }
  }
  return is_tolerant;
}

}  // namespace

std::string find_health_problem(const Directory& directory, const OperationResult& statuses) {
  for (const auto& [name, reason] : statuses.failures) {
    if (!directory.has_drain_mark(name)) return fmt::format("{} is unreachable ({})", name, reason);
  }
  std::vector<ReplicationStatus> logs;
  for (const auto& [name, reply] : statuses.replies) {
    const auto& status = std::get<NodeStatus>(reply);
    const bool is_marked = directory.has_drain_mark(name);
    if (status.state != (is_marked ? NodeState::kDrained : NodeState::kServing))
      return fmt::format("{} is {}", name, to_string(status.state));
    if (!is_marked && !has_complete_log_group(status))
      return fmt::format("the log group of {} is incomplete", name);
    logs.push_back(status.replication);
  }
  const std::size_t count = count_under_replicated_logs(logs);
  return count == 0 ? "" : fmt::format("under_replicated_count is {}", count);
}

std::vector<RolloutStep> plan_rollout(const Directory& directory, const OperationResult& statuses,
                                      const std::vector<std::string>& nodes, std::size_t max_node_count) {
  const std::set<std::string> selected_nodes{nodes.begin(), nodes.end()};
  if (!tolerates_domain_loss(directory, statuses, selected_nodes)) max_node_count = 1;
  std::map<NodeRole, std::size_t> serving_counts;
  std::map<std::string, std::vector<const ClusterNode*>> domains;
  for (const ClusterNode& node : directory.get_state().members) {
    if (!directory.has_drain_mark(node.name)) ++serving_counts[node.role];
    if (selected_nodes.contains(node.name) && statuses.replies.contains(node.name))
      domains[node.get_failure_domain()].push_back(&node);
  }
  std::vector<RolloutStep> steps;
  for (const auto& [domain, domain_nodes] : domains) {
    std::map<NodeRole, std::size_t> step_counts;
    steps.push_back({domain});
    for (const ClusterNode* node : domain_nodes) {
      const bool is_serving = !directory.has_drain_mark(node->name);
      if (is_serving && node->role == NodeRole::kGateway && serving_counts[node->role] == 1)
        throw Error(ErrorKind::kSystem,
                    node->name + " is the only serving gateway, so its connections cannot move");
      const std::size_t step_count = step_counts[node->role];
      const bool is_last_of_role =
          is_serving && step_count > 0 && step_count + 1 == serving_counts[node->role];
      if (is_last_of_role || steps.back().nodes.size() == max_node_count) {
        steps.push_back({domain});
        step_counts.clear();
      }
      steps.back().nodes.push_back(node->name);
      if (is_serving) ++step_counts[node->role];
    }
  }
  return steps;
}

}  // namespace hst
