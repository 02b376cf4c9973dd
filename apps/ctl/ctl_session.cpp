#include "apps/ctl/ctl_session.h"

#include <fmt/format.h>

#include <algorithm>

#include "apps/ctl/recovery.h"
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
    : BlockingClient(load_cluster_file(options.cluster_path), options.reply_timeout, options.account),
      options_(std::move(options)),
      format_(options_.is_json ? OutputFormat::kJson : OutputFormat::kText) {
  options_.policy.targets = expand_node_ranges(options_.policy.targets);
  check_move_policy(options_.policy);
  if (options_.load_tolerance < 0) throw_invalid_input("--tolerance must not be negative");
  controller_.set_progress_callback([this](const OperationResult& result) { show_progress(result); });
}

int CtlSession::show_status() {
  try_read_directory();
  const OperationResult result = query_statuses();
  print_status(format_, controller_.get_directory(), controller_.get_controller_name(), result);
  return finish_command(result.replies.empty() ? kNoReplyProblem : "");
}

int CtlSession::list_sessions() {
  try_read_directory();
  const NodeNames nodes = expand_node_ranges(options_.node_ranges);
  controller_.check_nodes(nodes);
  std::map<std::string, std::vector<ListedSession>> sessions;
  OperationResult failed_pages;
  for (const std::string& name : nodes) {
    SessionsRequest request{.account_prefix = options_.account_prefix};
    do {
      OperationResult result = query_nodes({name}, request);
      failed_pages.failures.merge(result.failures);
      if (result.replies.empty()) break;
      SessionPage& page = std::get<SessionPage>(result.replies.at(name));
      std::ranges::move(page.sessions, std::back_inserter(sessions[name]));
      request.first_index = page.next_index;
    } while (request.first_index != 0);
  }
  print_sessions(format_, sessions, failed_pages);
  return finish_command(failed_pages.failures.empty() ? "" : "the list is incomplete");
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
    controller_.drain_nodes(nodes, options_.policy, callback, options_.keeps_logs);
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

int CtlSession::eject_gateway() {
  const std::string& name = options_.node;
  require_directory();
  const Directory& directory = controller_.get_directory();
  if (directory.has_drain_mark(name) && !directory.has_drain_mark(make_ejection_mark(name)))
    throw_invalid_input(R"({} is draining; run "hst ctl undrain" first)", name);
  if (directory.find_gateway({}, [&](const ClusterNode& node) { return node.name != name; }) == nullptr)
    throw_invalid_input("cannot eject {}, because no other gateway is serving", name);
  run_command([&](const DirectoryCallback& callback) { controller_.eject_gateway(name, callback); });
  print_count(format_, "ejected_count", 1);
  return finish_command();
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
    loads.push_back({name, node.weight, status.order_rate, status.busiest_accounts, status.order_delay,
                     controller_.get_directory().is_warm(name)});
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
  if (options_.node_ranges.empty() && !options_.trusts_views)
    throw_invalid_input("give --lost or --trust-views");
  std::vector<Secret> secrets;
  for (const ClusterNode& node : cluster_.controllers) {
    try {
      secrets.push_back(load_status_secret(cluster_, node.name));
    } catch (const Error& error) {
      log_info("a controller's status secret is unavailable", {{"error", error.what()}});
    }
  }
  const DirectoryResult result = run_command([&](const DirectoryCallback& callback) {
    controller_.rebuild_store(expand_node_ranges(options_.node_ranges), secrets, options_.trusts_views,
                              callback);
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
  if (options_.node.empty() == options_.lost_domain.empty())
    throw_invalid_input("give either NODE or --lost-domain");
  const Duration timeout = options_.policy.timeout;
  print_count(format_, "sealed_log_count",
              options_.node.empty() ? recover_from_lost_domain(*this, options_.lost_domain, timeout)
                                    : recover_node_logs(*this, options_.node, timeout));
  return finish_command();
}

int CtlSession::roll_out_restarts() {
  RolloutOptions rollout = options_.rollout;
  rollout.nodes = expand_node_ranges(options_.node_ranges);
  rollout.policy = options_.policy;
  if (rollout.command.empty() && !options_.is_dry_run) throw_invalid_input("give --command or --dry-run");
  const std::vector<RolloutStep> steps = prepare_rollout(*this, rollout);
  if (!options_.is_dry_run) run_rollout(*this, rollout, steps);
  print_rollout(format_, steps, options_.is_dry_run);
  return finish_command();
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
  if (!problem.empty()) fmt::print(stderr, "hst: {}\n", problem);
  return problem.empty() ? kExitSuccess : kExitFailure;
}

}  // namespace hst
