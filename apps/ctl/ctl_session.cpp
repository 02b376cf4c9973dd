#include "apps/ctl/ctl_session.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "hst/cluster_credentials.h"
#include "hst/server.h"
#include "hst/token.h"
#include "support/command.h"
#include "support/errors.h"
#include "support/files.h"
#include "support/logging.h"
#include "support/node_range.h"

namespace hst {
namespace {

constexpr Duration kProgressLineInterval = std::chrono::milliseconds{500};
constexpr std::uint64_t kLevelingAccountsPerGateway = 100;
constexpr const char* kNoReplyProblem = "no node replied; check that the cluster is running";

}  // namespace

CtlSession::CtlSession(CtlOptions options)
    : options_(std::move(options)),
      format_(options_.is_json ? OutputFormat::kJson : OutputFormat::kText),
      cluster_(load_cluster_file(options_.cluster_path)),
      controller_(loop_, cluster_, options_.reply_timeout, options_.account) {
  options_.policy.targets = expand_node_ranges(options_.policy.targets);
  check_move_policy(options_.policy);
  if (options_.load_tolerance < 0) throw_invalid_input("--tolerance must not be negative");
  controller_.set_progress_callback([this](const OperationResult& result) { show_progress(result); });
}

int CtlSession::show_status() {
  try_read_directory();
  const OperationResult result = query_nodes(controller_.get_node_names(), StatusRequest{});
  print_status(format_, controller_.get_directory(), result);
  return finish_command(result.replies.empty() ? kNoReplyProblem : "");
}

int CtlSession::locate_account() {
  require_directory();
  const OperationResult result = query_nodes(controller_.get_node_names(), LocateRequest{get_account()});
  print_location(format_, controller_.get_directory(), get_account(), result);
  return finish_command(result.replies.empty() ? kNoReplyProblem : "");
}

int CtlSession::drain_nodes() {
  require_directory();
  const NodeNames nodes = expand_node_ranges(options_.node_ranges);
  options_.policy.timeout = options_.drain_timeout.value_or(options_.policy.timeout);
  const OperationResult result = run_operation([&](const Callback& callback) {
    controller_.drain_nodes(nodes, options_.policy, callback, options_.keeps_logs,
                            /*waits_for_resumes=*/!options_.drain_timeout);
  });
  return finish_moves(result, nodes);
}

int CtlSession::undrain_nodes() {
  require_directory();
  NodeNames nodes = expand_node_ranges(options_.node_ranges);
  // Their removal has deleted their marks and overrides.
  std::erase_if(nodes, [this](const std::string& name) { return controller_.is_removed_node(name); });
  return finish_moves(run_operation([&](const Callback& callback) {
                        controller_.undrain_nodes(nodes, options_.policy, callback);
                      }),
                      nodes);
}

int CtlSession::move_account() {
  const std::string& account = get_account();
  const std::string& gateway = options_.node;
  require_directory();
  controller_.check_nodes({gateway}, NodeRole::kGateway);
  const NodeState state = get_node_status(query_nodes({gateway}, StatusRequest{}), gateway).state;
  if (state != NodeState::kServing) {
    throw Error(ErrorKind::kSystem,
                fmt::format("cannot move {:?} to {}, which is {}", account, gateway, to_string(state)));
  }
  const OperationResult result = run_operation([&](const Callback& callback) {
    controller_.move_account(account, gateway, options_.policy.timeout, callback);
  });
  if (result.failures.empty()) return finish_moves(result, {});

  // An account that is not on the target now may be on a gateway that did not reply.
  const OperationResult location = query_nodes({gateway}, LocateRequest{account});
  const bool is_on_target = location.failures.empty() &&
                            !std::get<AccountLocation>(location.replies.at(gateway)).connections.empty();
  return finish_moves(result, is_on_target ? NodeNames{} : controller_.get_node_names());
}

int CtlSession::rebalance_connections() {
  require_directory();
  const OperationResult statuses =
      query_nodes(controller_.get_node_names(),
                  StatusRequest{.account_limit = options_.is_by_load ? kLevelingAccountsPerGateway : 0});
  NodeNames reachable_nodes;
  std::vector<GatewayLoad> loads;
  RebalanceRequest request{options_.is_dry_run, options_.policy};
  for (const auto& [name, reply] : statuses.replies) {
    reachable_nodes.push_back(name);
    const auto& status = std::get<NodeStatus>(reply);
    const ClusterNode& node = *controller_.get_directory().find_node(name);
    if (node.role != NodeRole::kGateway || status.state != NodeState::kServing) continue;
    request.policy.targets.push_back(name);
    loads.push_back({name, node.weight, status.order_rate, status.busiest_accounts});
  }
  if (loads.empty()) throw Error(ErrorKind::kSystem, R"(no gateway is serving; see "hst ctl status")");
  controller_.restrict_to_nodes(reachable_nodes);

  std::vector<AccountMove> plan;
  if (options_.is_by_load) plan = plan_load_leveling(std::move(loads), options_.load_tolerance);
  if (!plan.empty() && !options_.is_dry_run) {
    DirectoryChange change;
    for (const AccountMove& move : plan) change.overrides[escape_account(move.load.account)] = move.target;
    update_directory(change);
  }
  OperationResult result =
      run_operation([&](const Callback& callback) { controller_.rebalance_connections(request, callback); });
  result.failures.insert(statuses.failures.begin(), statuses.failures.end());
  return finish_moves(result, reachable_nodes, plan);
}

int CtlSession::clear_overrides() {
  if (options_.should_clear_all != options_.account.empty())
    throw_invalid_input("give either ACCOUNT or --all");
  const DirectoryResult result =
      options_.should_clear_all
          ? run_command([this](const DirectoryCallback& callback) { controller_.clear_overrides(callback); })
          : update_directory({.overrides = {{escape_account(get_account()), ""}}});
  print_count(format_, "remaining_override_count", result.override_count);
  return finish_command();
}

int CtlSession::disconnect_account() {
  try_read_directory();
  std::uint64_t connection_count = 0;
  std::string problem;
  // The second round finds a connection that was between two nodes during the first.
  for (int round = 0; round < 2; ++round) {
    const OperationResult result =
        query_nodes(controller_.get_node_names(), DisconnectRequest{get_account()});
    for (const auto& [name, reply] : result.replies)
      connection_count += std::get<Disconnected>(reply).connection_count;
    for (const auto& [name, reason] : result.failures) problem = fmt::format("{}: {}", name, reason);
  }
  print_count(format_, "disconnected_count", connection_count);
  return finish_command(problem);
}

int CtlSession::set_revocation(bool is_revoked) {
  if (options_.certificate_path.empty() == options_.account.empty())
    throw_invalid_input("give either ACCOUNT or --certificate");
  const bool is_certificate = options_.account.empty();
  const PeerIdentity identity =
      is_certificate ? read_certificate_identity(read_file(options_.certificate_path)) : PeerIdentity{};
  const std::string entry =
      is_certificate ? make_key_revocation(identity.key_fingerprint) : make_account_revocation(get_account());
  const PeerIdentity own_identity = load_operator_credentials(cluster_)->get_identity();
  if (is_revoked && is_certificate &&
      std::ranges::count(own_identity.list_chain_fingerprints(), identity.key_fingerprint) > 0)
    throw_invalid_input("this command uses that certificate; replace operator.pem first");
  require_directory();
  DirectoryResult result = update_directory({.revocations = {{entry, is_revoked}}});
  if (is_revoked && is_certificate) mark_certificate_users(identity, result);
  // A revoked node gets no changes, but with one copy of its log it can still take an account's orders.
  if (!is_certificate) std::ranges::copy(result.revoked_nodes, std::back_inserter(result.unconfirmed_nodes));
  print_count(format_, "revocation_count", result.revocation_count);
  if (result.unconfirmed_nodes.empty()) return finish_command();
  return finish_command(fmt::format(
      "{} did not confirm the change. It is recorded, and applies to a node from its next contact with the "
      "controller, which precedes every start; stop a node that stays cut off",
      fmt::join(result.unconfirmed_nodes, ", ")));
}

// Other nodes would keep choosing them as targets. An absent node counts if `identity` has its name.
void CtlSession::mark_certificate_users(const PeerIdentity& identity, const DirectoryResult& result) {
  DirectoryChange change;
  for (const std::string& name : result.revoked_nodes) change.drain_marks[name] = true;
  for (const std::string& name : result.unconfirmed_nodes) {
    if (identity.role == PeerRole::kServer && identity.has_name(name)) change.drain_marks[name] = true;
  }
  if (change.drain_marks.empty()) return;
  update_directory(change);
  for (const auto& [name, is_marked] : change.drain_marks)
    fmt::print(stderr, "{} has a revoked certificate, and keeps a drain mark until \"undrain\"\n", name);
}

int CtlSession::publish_members() {
  run_command([this](const DirectoryCallback& callback) {
    controller_.publish_nodes(cluster_.nodes, expand_node_ranges(options_.node_ranges), callback);
  });
  print_count(format_, "member_count", cluster_.nodes.size());
  return finish_command();
}

int CtlSession::rebuild_store() {
  std::vector<Secret> secrets;
  for (const ClusterNode& node : cluster_.controllers) {
    try {
      secrets.push_back(load_status_secret(cluster_, node.name));
    } catch (const Error& error) {
      log_info("a controller's status secret is unavailable", {{"error", error.what()}});
    }
  }
  const DirectoryResult result = run_command([&](const DirectoryCallback& callback) {
    controller_.rebuild_store(expand_node_ranges(options_.node_ranges), secrets, callback);
  });
  print_count(format_, "revocation_count", result.revocation_count);
  return finish_command();
}

int CtlSession::call_application() {
  try_read_directory();
  const OperationResult result =
      query_nodes(expand_node_range(options_.node), ApplicationRequest{options_.request_text});
  print_application_replies(format_, result);
  return finish_command(result.failures.empty() ? "" : "the request failed on a node");
}

int CtlSession::recover_logs() {
  try_read_directory();
  // A node that is cut off regards running members as lost, and would seal its own copy without them.
  RecoverRequest request{options_.node};
  std::set<Incarnation> orphaned_logs;
  ReplicationStatus owner;
  for (const auto& [name, reply] : query_nodes(controller_.get_node_names(), StatusRequest{}).replies) {
    const ReplicationStatus& status = std::get<NodeStatus>(reply).replication;
    if (!status.disk_failure) request.running_nodes.push_back(name);
    if (name == options_.node) owner = status;
    for (const OrphanedLogStatus& orphan : status.orphaned_logs) orphaned_logs.insert(orphan.log);
  }
  if (orphaned_logs.contains(owner.log)) {
    return finish_command(fmt::format(
        "{} is running, but a member of its log group does not reach it; repair the network or stop the node",
        options_.node));
  }
  // The owner would commit records that a later fence has made void.
  const StatusRequest log_query{.queried_log = owner.log};
  for (const auto& [name, reply] : query_nodes(controller_.get_node_names(), log_query).replies) {
    if (std::get<NodeStatus>(reply).queried_generation <= owner.generation) continue;
    return finish_command(fmt::format(
        "{} is running, but {} knows of a later part of its log; repair the network or restart the node",
        options_.node, name));
  }
  const OperationResult result = query_nodes(controller_.get_node_names(), request);
  if (result.replies.empty())
    return finish_command(result.failures.begin()->first + ": " + result.failures.begin()->second);
  std::set<Incarnation> logs;
  NodeNames members;
  for (const auto& [name, reply] : result.replies) {
    const std::vector<Incarnation>& node_logs = std::get<RecoveredLogs>(reply).logs;
    logs.insert(node_logs.begin(), node_logs.end());
    if (!node_logs.empty()) members.push_back(name);
  }
  if (logs.empty())
    return finish_command(fmt::format("no reachable node holds an orphaned log of {:?}", options_.node));

  const auto has_unsealed_log = [&](const auto& reply) {
    return std::ranges::any_of(std::get<NodeStatus>(reply.second).replication.orphaned_logs,
                               [&](const OrphanedLogStatus& orphan) { return logs.contains(orphan.log); });
  };
  for (const TimePoint deadline = read_clock() + options_.policy.timeout; read_clock() < deadline;) {
    const OperationResult statuses = query_nodes(members, StatusRequest{});
    if (statuses.failures.empty() && std::ranges::none_of(statuses.replies, has_unsealed_log)) {
      print_count(format_, "sealed_log_count", logs.size() - logs.count(owner.log));
      return finish_command();
    }
    for (const TimePoint time = read_clock() + kControlProgressInterval; read_clock() < time;)
      loop_.run_once(time);
  }
  return finish_command("the logs were not sealed within the timeout");
}

void CtlSession::require_directory() {
  if (const std::string problem = controller_.read_directory(); !problem.empty())
    throw Error(ErrorKind::kSystem, problem);
}

void CtlSession::try_read_directory() {
  if (const std::string problem = controller_.read_directory(); !problem.empty())
    log_warning("using the cluster file's nodes, without checking for revoked ones", {{"reason", problem}});
}

DirectoryResult CtlSession::run_command(const std::function<void(const DirectoryCallback&)>& start_command) {
  std::optional<DirectoryResult> final_result;
  start_command([&](const DirectoryResult& result) { final_result = result; });
  while (!final_result) loop_.run_once(kNever);
  if (final_result->error.empty()) return *std::move(final_result);
  controller_.close_connections();
  throw Error(ErrorKind::kSystem, final_result->error);
}

DirectoryResult CtlSession::update_directory(const DirectoryChange& change) {
  return run_command(
      [&](const DirectoryCallback& callback) { controller_.update_directory(change, callback); });
}

OperationResult CtlSession::run_operation(const std::function<void(const Callback&)>& start_operation) {
  std::optional<OperationResult> final_result;
  start_operation([&](const OperationResult& result) { final_result = result; });
  while (!final_result) loop_.run_once(kNever);
  return *std::move(final_result);
}

OperationResult CtlSession::query_nodes(const NodeNames& nodes, const ControlRequest::Body& request) {
  return run_operation([&](const Callback& callback) { controller_.send_request(nodes, request, callback); });
}

const std::string& CtlSession::get_account() const {
  if (!is_valid_account(options_.account)) {
    throw_invalid_input("ACCOUNT must have 1 to {} bytes and no control character, found {:?}",
                        kMaxAccountSize, options_.account);
  }
  return options_.account;
}

void CtlSession::show_progress(const OperationResult& result) {
  if (loop_.get_time() < next_progress_time_) return;
  const MoveProgress total = result.sum_progress();
  if (total.selected_count == 0 && !total.is_copying_logs) return;
  next_progress_time_ = loop_.get_time() + kProgressLineInterval;
  fmt::print(stderr, "moving connections: {} of {}{}\n", total.moved_count, total.selected_count,
             total.is_copying_logs ? "; copying logs to other nodes" : "");
}

int CtlSession::finish_moves(const OperationResult& result, const NodeNames& required_nodes,
                             const std::vector<AccountMove>& plan) {
  if (!result.directory_error.empty()) return finish_command(result.directory_error);
  print_moves(format_, result, options_.is_dry_run, plan);
  for (const std::string& name : required_nodes) {
    if (result.failures.contains(name)) return finish_command(name + ": " + result.failures.at(name));
  }
  const MoveProgress total = result.sum_progress();
  if (total.unmoved_count > 0)
    return finish_command(fmt::format("connections not moved: {}", total.unmoved_count));
  return finish_command(total.lost_count > 0
                            ? fmt::format("connections that failed before they moved: {}", total.lost_count)
                            : "");
}

int CtlSession::finish_command(std::string_view problem) {
  controller_.close_connections();
  if (!problem.empty()) fmt::print(stderr, "hst: {}\n", problem);
  return problem.empty() ? kExitSuccess : kExitFailure;
}

}  // namespace hst
