#include "apps/ctl/recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "apps/ctl/ctl_output.h"
#include "support/errors.h"

namespace hst {
namespace {

using NameList = std::vector<std::string>;

[[noreturn]] void refuse_recovery(const std::string& reason) { throw Error(ErrorKind::kSystem, reason); }

// Lets the running members count as a quorum of the logs of `owner_name`. `statuses` has every node's, and
// `recipients` includes each running member. Returns the forced logs by node.
std::map<std::string, std::vector<Incarnation>> force_quorums(BlockingClient& client,
                                                              const std::string& owner_name,
                                                              const OperationResult& statuses,
                                                              const NameList& recipients) {
  // A node that is cut off regards running members as lost, and would seal its own copy without them.
  RecoverRequest request{owner_name};
  const ReplicationStatus owner = get_node_status(statuses, owner_name).replication;
  for (const auto& [name, reply] : statuses.replies) {
    const ReplicationStatus& status = std::get<NodeStatus>(reply).replication;
    if (!status.disk_failure) request.running_nodes.push_back(name);
    if (std::ranges::count(status.orphaned_logs, owner.log, &OrphanedLogStatus::log) > 0) {
      refuse_recovery(
          fmt::format("{} is running, but a member of its log group does not reach it; repair the network or "
                      "stop the node",
                      owner_name));
    }
  }
  // The owner would commit records that a later fence has made void.
  NameList witnesses;
  for (const auto& [name, reply] : statuses.replies) {
    if (owner.log != Incarnation{}) witnesses.push_back(name);
  }
  for (const auto& [name, reply] :
       client.query_nodes(witnesses, StatusRequest{.queried_log = owner.log}).replies) {
    if (std::get<NodeStatus>(reply).queried_generation <= owner.generation) continue;
    refuse_recovery(fmt::format(
        "{} is running, but {} knows of a later part of its log; repair the network or restart the node",
        owner_name, name));
  }
  const OperationResult result = client.query_nodes(recipients, request);
  if (result.replies.empty())
    refuse_recovery(result.failures.begin()->first + ": " + result.failures.begin()->second);
  std::map<std::string, std::vector<Incarnation>> logs;
  for (const auto& [name, reply] : result.replies) {
    if (!std::get<RecoveredLogs>(reply).logs.empty()) logs[name] = std::get<RecoveredLogs>(reply).logs;
  }
  return logs;
}

// Takes the cluster file's too, since an earlier attempt may have removed them from the directory.
std::set<std::string> list_domain_nodes(BlockingClient& client, const std::string& domain) {
  const Directory& directory = client.get_controller().get_directory();
  std::vector<ClusterNode> nodes = directory.get_state().members;
  std::ranges::copy_if(client.get_cluster().nodes, std::back_inserter(nodes), [&](const ClusterNode& node) {
    return client.get_controller().is_removed_node(node.name);
  });
  std::set<std::string> names;
  NameList domains;
  for (const ClusterNode& node : nodes) {
    if (domains.emplace_back(node.get_failure_domain()) == domain) names.insert(node.name);
  }
  if (names.empty())
    throw_invalid_input("unknown failure domain {:?}{}", domain, suggest_name(domain, domains));
  return names;
}

// A member outside the domain may have entries that no running node has.
void check_absent_nodes(const OperationResult& statuses, const std::set<std::string>& lost_nodes) {
  for (const std::string& name : lost_nodes) {
    if (statuses.replies.contains(name))
      refuse_recovery(name + " is running, so its failure domain is not lost");
  }
  for (const auto& [name, reason] : statuses.failures) {
    if (lost_nodes.contains(name)) continue;
    refuse_recovery(fmt::format(
        R"({0} is in another failure domain, and does not answer ({1}); start it, or remove it with "publish --lost {0}")",
        name, reason));
  }
}

struct DomainRecoveryState {
  std::string problem;  // Empty once every log has ended or commits without the lost nodes.
  // The logs that lack a quorum and have a lost member, with their members. The owner is the first.
  std::map<Incarnation, std::vector<LogMemberStatus>> blocked_logs;
  std::set<Incarnation> orphaned_logs;
};

DomainRecoveryState find_blocked_logs(const OperationResult& statuses,
                                      const std::set<std::string>& lost_nodes) {
  const auto has_lost_member = [&](const std::vector<LogMemberStatus>& members) {
    return std::ranges::any_of(
        members, [&](const LogMemberStatus& member) { return lost_nodes.contains(member.name); });
  };
  DomainRecoveryState state;
  std::set<Incarnation> logs_with_quorum;
  for (const auto& [name, reply] : statuses.replies) {
    const NodeStatus& node = std::get<NodeStatus>(reply);
    const ReplicationStatus& status = node.replication;
    if (status.log == Incarnation{}) continue;
    if (has_lost_member(status.members)) {
      state.problem = fmt::format("the log of {} still has a lost member", name);
      if (!status.can_commit) state.blocked_logs[status.log] = status.members;
    } else if (!status.can_commit && node.state == NodeState::kServing) {
      state.problem = fmt::format("{} cannot commit", name);
    }
    for (const OrphanedLogStatus& orphan : status.orphaned_logs) {
      state.problem = fmt::format("a log of {} is not sealed", orphan.members.at(0).name);
      state.orphaned_logs.insert(orphan.log);
      if (has_lost_member(orphan.members)) state.blocked_logs[orphan.log] = orphan.members;
      if (orphan.has_quorum) logs_with_quorum.insert(orphan.log);
    }
  }
  for (const Incarnation log : logs_with_quorum) state.blocked_logs.erase(log);
  return state;
}

}  // namespace

std::size_t recover_node_logs(BlockingClient& client, const std::string& owner_name, Duration timeout) {
  client.try_read_directory();
  const NameList nodes = client.get_controller().get_node_names();
  // A node that answers only through the controller would miss the RecoverRequest.
  const OperationResult statuses = client.query_nodes(nodes, StatusRequest{});
  std::set<Incarnation> logs;
  NameList members;
  for (const auto& [name, node_logs] : force_quorums(client, owner_name, statuses, nodes)) {
    logs.insert(node_logs.begin(), node_logs.end());
    members.push_back(name);
  }
  if (logs.empty())
    refuse_recovery(fmt::format("no reachable node holds an orphaned log of {:?}", owner_name));

  const auto has_unsealed_log = [&](const auto& reply) {
    return std::ranges::any_of(std::get<NodeStatus>(reply.second).replication.orphaned_logs,
                               [&](const OrphanedLogStatus& orphan) { return logs.contains(orphan.log); });
  };
  client.wait_until_solved(timeout, [&] {
    const OperationResult result = client.query_nodes(members, StatusRequest{});
    return result.failures.empty() && std::ranges::none_of(result.replies, has_unsealed_log)
               ? ""
               : "the logs were not sealed";
  });
  return logs.size() - logs.count(get_node_status(statuses, owner_name).replication.log);
}

// The removal comes first, because the nodes then reject a lost one that returns, and because no domain
// commits alone while the directory has another.
std::size_t recover_from_lost_domain(BlockingClient& client, const std::string& domain, Duration timeout) {
  ClusterController& controller = client.get_controller();
  client.require_directory();
  const std::set<std::string> lost_nodes = list_domain_nodes(client, domain);
  check_absent_nodes(client.query_statuses(), lost_nodes);
  client.run_command([&](const BlockingClient::DirectoryCallback& callback) {
    controller.remove_lost_nodes({lost_nodes.begin(), lost_nodes.end()}, callback);
  });
  fmt::print(stderr, "removed {}; delete them from the cluster file\n", fmt::join(lost_nodes, ","));
  client.require_directory();

  std::set<Incarnation> forced_logs;
  std::set<Incarnation> sealed_logs;
  client.wait_until_solved(timeout, [&] {
    const OperationResult statuses = client.query_nodes(controller.get_node_names(), StatusRequest{});
    check_absent_nodes(statuses, lost_nodes);
    const DomainRecoveryState state = find_blocked_logs(statuses, lost_nodes);
    for (const auto& [log, members] : state.blocked_logs) {
      if (forced_logs.contains(log)) continue;
      NameList recipients;
      for (const LogMemberStatus& member : members) {
        if (statuses.replies.contains(member.name)) recipients.push_back(member.name);
      }
      for (const auto& [name, logs] : force_quorums(client, members.at(0).name, statuses, recipients))
        forced_logs.insert(logs.begin(), logs.end());
      if (state.orphaned_logs.contains(log)) sealed_logs.insert(log);
    }
    return state.problem;
  });
  return sealed_logs.size();
}

}  // namespace hst
