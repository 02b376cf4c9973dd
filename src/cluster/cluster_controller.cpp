#include "hst/cluster_controller.h"

#include <algorithm>

#include "cluster/control_client.h"
#include "cluster/directory_reports.h"
#include "cluster/etcd_store.h"
#include "cluster/local_changes.h"
#include "cluster/operator_store.h"
#include "cluster/pending_changes.h"
#include "cluster/revocation_votes.h"
#include "hst/cluster_credentials.h"
#include "support/errors.h"
#include "support/logging.h"

namespace hst {
namespace {

constexpr const char* kRevokedNodeReason = "the node's certificate is revoked";

DirectoryChange make_mark_change(const std::vector<std::string>& nodes, bool is_marked,
                                 bool keeps_logs = false) {
  DirectoryChange change;
  for (const std::string& name : nodes) {
    change.drain_marks[name] = is_marked;
    change.drain_marks[make_keep_logs_mark(name)] = keeps_logs;
  }
  return change;
}

std::uint64_t get_connection_count(const ControlReply::Body& reply) {
  const auto* status = std::get_if<NodeStatus>(&reply);
  return status != nullptr ? status->connection_count : std::get<MoveProgress>(reply).selected_count;
}

void add_reply(OperationResult& result, const std::string& name, const ControlReply::Body& reply,
               Duration elapsed_time) {
  const auto* previous = std::get_if<MoveProgress>(&result.replies[name]);
  const bool was_copying_logs = previous != nullptr && previous->is_copying_logs;
  result.duration = elapsed_time;
  if (!was_copying_logs) result.move_duration = elapsed_time;
  if (const auto* failure = std::get_if<RequestFailed>(&reply)) {
    result.failures[name] = failure->reason;
    if (!was_copying_logs) result.replies.erase(name);
  } else {
    result.replies[name] = reply;
  }
}

// Returns `callback`, with a failure for each drained node that has not copied its logs.
ClusterController::Callback require_copied_logs(const ClusterController::Callback& callback) {
  return [callback](OperationResult result) {
    for (const auto& [name, reply] : result.replies) {
      const auto* progress = std::get_if<MoveProgress>(&reply);
      if (progress == nullptr || !progress->has_uncopied_logs) continue;
      result.failures[name] =
          "the connections have moved, but the node's logs were not copied, because replica_count is 1, "
          "log is false or another drain has --keep-logs. Keep its log directory and drain with --keep-logs, "
          "or raise replica_count";
    }
    callback(result);
  };
}

// Returns `callback`, with the failures and the duration of an earlier step added to its result.
ClusterController::Callback include_step(const OperationResult& step,
                                         const ClusterController::Callback& callback) {
  return [failures = step.failures, duration = step.duration, callback](OperationResult result) {
    result.failures.insert(failures.begin(), failures.end());
    result.duration += duration;
    result.move_duration += duration;
    callback(result);
  };
}

std::vector<std::string> query_revocations(const ClusterConfig& cluster) {
  RevocationVotes votes;
  EventLoop loop;
  ControlClient client{loop, cluster, kDefaultReplyTimeout};
  for (const ClusterNode& node : cluster.nodes) {
    client.send_request(node, RevocationsRequest{}, [&](const ControlReply::Body& reply) {
      if (const auto* list = std::get_if<RevocationList>(&reply)) votes.add_list(*list);
      client.disconnect_node(node.name);
    });
  }
  while (client.has_pending_requests()) loop.run_once(kNever);
  return votes.select_entries(/*has_own_list=*/true);
}

}  // namespace

MoveProgress OperationResult::sum_progress() const {
  MoveProgress total{.is_finished = true};
  for (const auto& [name, reply] : replies) {
    const auto* progress = std::get_if<MoveProgress>(&reply);
    if (progress == nullptr) continue;
    total.is_finished &= progress->is_finished;
    total.selected_count += progress->selected_count;
    total.moved_count += progress->moved_count;
    total.is_copying_logs |= progress->is_copying_logs;
    total.unmoved_count += progress->unmoved_count;
    total.lost_count += progress->lost_count;
    total.lost.insert(total.lost.end(), progress->lost.begin(), progress->lost.end());
    total.unmoved.insert(total.unmoved.end(), progress->unmoved.begin(), progress->unmoved.end());
  }
  return total;
}

ClusterController::ClusterController(EventLoop& loop, const ClusterConfig& cluster, Duration reply_timeout)
    : loop_(loop),
      store_(std::make_unique<OperatorStore>(cluster, reply_timeout)),
      directory_(store_->load_state()),
      has_stored_directory_(!cluster.etcd || directory_.get_state().revision > 0),
      uses_etcd_(cluster.etcd.has_value()),
      client_(std::make_shared<ControlClient>(loop, cluster, reply_timeout)) {
  // The nodes would refuse the requests, but not the changes that a command writes to the store.
  if (directory_.is_certificate_revoked(load_operator_credentials(cluster)->get_identity()))
    throw Error(ErrorKind::kCredentials, "the operator's certificate is revoked; replace operator.pem");
}

ClusterController::~ClusterController() = default;

void ClusterController::require_stored_directory() const {
  if (!has_stored_directory_)
    throw Error(ErrorKind::kSystem, "this command must read the directory, but etcd is unavailable");
}

void ClusterController::request_directory_reports(bool lists_directory) {
  if (uses_etcd_ || reports_) return;
  reports_ = std::make_unique<DirectoryReports>();
  lists_directory_ = lists_directory;
  const StatusRequest request{.lists_key_revocations = true, .lists_directory = lists_directory};
  for (const ClusterNode& node : directory_.get_state().members) {
    ++pending_report_count_;
    client_->send_request(node, request, [this, name = node.name](const ControlReply::Body& reply) {
      if (is_last_reply(reply)) --pending_report_count_;
      const auto* status = std::get_if<NodeStatus>(&reply);
      if (status != nullptr && !is_node_revoked(name)) reports_->add_report(name, *status);
    });
  }
}

void ClusterController::merge_directory_reports() {
  if (!reports_) return;
  const std::size_t node_count = directory_.get_state().members.size();
  while (pending_report_count_ > 0 && (lists_directory_ || !reports_->has_key_majority(node_count)))
    loop_.run_once(kNever);
  DirectoryState state = directory_.get_state();
  for (const std::string& entry : reports_->select_key_revocations()) state.revocations.insert(entry);
  directory_ = Directory{std::move(state)};
  if (!std::exchange(lists_directory_, false)) return;
  for (const std::string& name : get_node_names()) {
    if (is_node_revoked(name)) reports_->remove_report(name);
  }
  directory_ = Directory{reports_->select_state(directory_.get_state())};
}

void ClusterController::reload_drain_marks() {
  while (client_->has_pending_requests()) loop_.run_once(kNever);
  if (!uses_etcd_) {
    reports_.reset();
    request_directory_reports(/*lists_directory=*/true);
    return merge_directory_reports();
  }
  const DirectoryState stored_state = store_->load_state();
  has_stored_directory_ = stored_state.revision > 0;
  require_stored_directory();
  DirectoryState state = directory_.get_state();
  state.drain_marks = stored_state.drain_marks;
  directory_ = Directory{std::move(state)};
}

std::set<std::string> ClusterController::list_overridden_accounts() const {
  std::set<std::string> accounts = reports_ ? reports_->list_overridden_accounts() : std::set<std::string>{};
  for (const auto& [account, gateway] : directory_.get_state().overrides) accounts.insert(account);
  return accounts;
}

bool ClusterController::is_node_revoked(const std::string& name) const {
  return directory_.is_certificate_revoked(client_->get_handshake_result(name).peer);
}

void ClusterController::discard_revoked_replies(OperationResult& result) const {
  std::erase_if(result.replies, [&](const auto& reply) {
    if (std::holds_alternative<Acknowledged>(reply.second) || !is_node_revoked(reply.first)) return false;
    result.failures[reply.first] = kRevokedNodeReason;
    return true;
  });
}

ClusterController::NodeNames ClusterController::get_node_names(std::optional<NodeRole> role) const {
  NodeNames names;
  for (const ClusterNode& node : directory_.get_state().members) {
    if (!role || node.role == role) names.push_back(node.name);
  }
  return names;
}

void ClusterController::check_nodes(const NodeNames& nodes, std::optional<NodeRole> role) const {
  for (const std::string& name : nodes) {
    const ClusterNode* node = directory_.find_node(name);
    if (node == nullptr)
      throw_invalid_input("unknown node {:?}{}", name, suggest_name(name, get_node_names()));
    if (role && node->role != role)
      throw_invalid_input("{} does not have the role {}", name, to_string(*role));
  }
}

void ClusterController::send_requests(const NodeNames& nodes, const RequestFactory& make_request,
                                      const Callback& callback, const std::function<void()>& start_callback) {
  struct Operation {
    OperationResult result;
    TimePoint start_time;
    std::size_t unstarted_count;
    std::size_t unfinished_count;
    Callback callback;
    std::function<void()> start_callback;
  };
  const std::size_t node_count = count_in_scope(nodes);
  if (node_count == 0) {
    return loop_.post([=, client = std::weak_ptr{client_}] {
      if (client.expired()) return;
      if (start_callback) start_callback();
      callback({});
    });
  }

  const std::size_t running_count = count_in_scope(select_running_nodes(nodes));
  const auto operation = std::make_shared<Operation>(
      Operation{{}, read_clock(), running_count, node_count, callback, start_callback});
  for (const std::string& name : nodes) {
    if (!is_in_scope(name)) continue;
    const ControlRequest::Body request = make_request(name);
    client_->send_request(
        *directory_.find_node(name), request,
        [this, operation, name, is_running = !paused_nodes_.contains(name)](const ControlReply::Body& reply) {
          OperationResult& result = operation->result;
          const bool is_first_reply = !result.replies.contains(name);
          const bool is_untrusted =
              is_last_reply(reply) && !std::holds_alternative<Acknowledged>(reply) && is_node_revoked(name);
          add_reply(result, name, is_untrusted ? RequestFailed{kRevokedNodeReason} : reply,
                    read_clock() - operation->start_time);
          if (is_first_reply && is_running && --operation->unstarted_count == 0 && operation->start_callback)
            operation->start_callback();
          if (!is_last_reply(reply)) {
            if (progress_callback_) progress_callback_(result);
          } else if (--operation->unfinished_count == 0) {
            operation->callback(result);
          }
        });
  }
  if (running_count == 0 && start_callback) start_callback();
}

ClusterController::NodeNames ClusterController::select_running_nodes(NodeNames nodes) const {
  std::erase_if(nodes, [this](const std::string& name) { return paused_nodes_.contains(name); });
  return nodes;
}

std::size_t ClusterController::count_in_scope(const NodeNames& nodes) const {
  return std::ranges::count_if(nodes, [this](const std::string& name) { return is_in_scope(name); });
}

// Each node gets a share of the rate in proportion to its answer to `count_request`, so all finish together.
template <typename Request>
void ClusterController::send_paced_request(const NodeNames& nodes, const Request& request,
                                           const ControlRequest::Body& count_request,
                                           const Callback& callback,
                                           const std::function<void()>& start_callback,
                                           const std::function<void()>& send_callback) {
  check_nodes(nodes);
  check_nodes(request.policy.targets, NodeRole::kGateway);
  if (request.policy.rate == 0) {
    send_callback();
    return send_requests(nodes, [&](const std::string&) { return request; }, callback, start_callback);
  }
  send_request(select_running_nodes(nodes), count_request, [=, this](const OperationResult& counts) {
    NodeNames reachable_nodes;
    std::uint64_t total_count = 0;
    for (const auto& [name, reply] : counts.replies) {
      reachable_nodes.push_back(name);
      total_count += get_connection_count(reply);
    }
    // A paused node is assumed to have the mean count.
    const std::uint64_t mean_count =
        std::max<std::uint64_t>(total_count / std::max<std::size_t>(reachable_nodes.size(), 1), 1);
    for (const std::string& name : nodes) {
      if (!is_in_scope(name) || counts.replies.contains(name) || counts.failures.contains(name)) continue;
      reachable_nodes.push_back(name);
      total_count += mean_count;
    }
    const double scope_rate = request.policy.rate * count_in_scope(nodes) / nodes.size();
    const auto make_request = [&](const std::string& name) {
      // A node without connections may still receive some, and a rate of zero would be unpaced.
      const auto reply = counts.replies.find(name);
      const auto count = reply == counts.replies.end()
                             ? mean_count
                             : std::max<std::uint64_t>(get_connection_count(reply->second), 1);
      Request node_request = request;
      node_request.policy.rate = scope_rate * count / std::max(total_count, count);
      return node_request;
    };
    send_callback();
    send_requests(reachable_nodes, make_request, include_step(counts, callback), start_callback);
  });
}

void ClusterController::send_request(const NodeNames& nodes, const ControlRequest::Body& request,
                                     const Callback& callback) {
  check_nodes(nodes);
  send_requests(nodes, [&](const std::string&) { return request; }, callback);
}

void ClusterController::send_change(const std::string& name, const DirectoryChange& change) {
  if (!is_in_scope(name)) return;
  const auto handle_reply = [this, name,
                             has_replied = std::make_shared<bool>()](const ControlReply::Body& reply) {
    // A failure before the first reply is an unreachable node, which does not fail a command.
    const bool is_reachable = std::exchange(*has_replied, true);
    const auto* failure = std::get_if<RequestFailed>(&reply);
    if (failure == nullptr || !is_reachable) return;
    has_unsaved_change_ = true;
    log_error("a node did not save the directory change, and may lose it at its next start",
              {{"node", name}, {"error", failure->reason}});
  };
  client_->send_request(*directory_.find_node(name), UpdateDirectoryRequest{change}, handle_reply);
}

DirectoryChange ClusterController::update_directory(const DirectoryChange& change) {
  DirectoryChange saved_change = change;
  saved_change.timestamp = read_command_timestamp();
  try {
    saved_change.revision = store_->save_change(change);
  } catch (const std::exception& error) {
    has_unsaved_change_ = true;
    log_error("cannot save the directory change; the nodes apply it only temporarily",
              {{"error", error.what()}});
  }
  DirectoryState state = directory_.get_state();
  state.apply_change(change);
  directory_ = Directory{std::move(state)};
  for (const std::string& name : get_node_names()) send_change(name, saved_change);
  return saved_change;
}

ClusterController::NodeNames ClusterController::mark_certificate_users(const PeerIdentity& identity) {
  NodeNames nodes = get_node_names();
  std::erase_if(nodes, [&](const std::string& name) {
    const PeerIdentity peer = client_->get_handshake_result(name).peer;
    if (!peer.key_fingerprint.empty())
      return std::ranges::count(peer.list_chain_fingerprints(), identity.key_fingerprint) == 0;
    return identity.role != PeerRole::kServer || !identity.has_name(name);
  });
  if (!nodes.empty()) update_directory(make_mark_change(nodes, true));
  return nodes;
}

ClusterController::NodeNames ClusterController::list_outdated_nodes() const {
  NodeNames nodes = get_node_names();
  std::erase_if(nodes, [this](const std::string& name) {
    const Connected handshake = client_->get_handshake_result(name);
    return handshake.peer.key_fingerprint.empty() || !is_earlier_release(handshake);
  });
  return nodes;
}

void ClusterController::repeat_unsaved_marks(const NodeNames& nodes, const DirectoryChange& change,
                                             const std::shared_ptr<const DrainProgress>& progress) {
  for (const std::string& name : nodes) {
    DirectoryChange node_change = change;
    if (!progress->are_requests_sent) node_change.drain_marks.erase(name);
    send_change(name, node_change);
  }
  if (!uses_etcd_) return;
  loop_.add_timer(read_clock() + PendingChanges::kUnsavedChangeLifetime / 3,
                  [=, this, client = std::weak_ptr{client_}] {
                    if (!client.expired() && !progress->are_marks_saved)
                      repeat_unsaved_marks(nodes, change, progress);
                  });
}

// A node that saw its own mark first would drain without `policy`, so the marks are saved only after every
// node has the request. Until then each node needs the others' marks, or it would choose them as targets.
void ClusterController::drain_nodes(const NodeNames& nodes, const MovePolicy& policy,
                                    const Callback& callback, bool keeps_logs, bool waits_for_resumes) {
  check_nodes(nodes);
  check_nodes(policy.targets, NodeRole::kGateway);
  // A node with a keep-logs mark is drained without a copy, so the store must not have one during this drain.
  DirectoryChange removals;
  for (const std::string& name : nodes) {
    if (!keeps_logs && directory_.has_drain_mark(make_keep_logs_mark(name)))
      removals.drain_marks[make_keep_logs_mark(name)] = false;
  }
  if (!removals.drain_marks.empty()) update_directory(removals);
  const DirectoryChange change = make_mark_change(nodes, true, keeps_logs);
  const auto progress = std::make_shared<DrainProgress>();
  repeat_unsaved_marks(nodes, change, progress);
  const auto save_marks = [this, change, progress] {
    progress->are_marks_saved = true;
    update_directory(change);
  };
  send_paced_request(
      nodes, DrainRequest{.policy = policy, .sets_drain_mark = true, .waits_for_resumes = waits_for_resumes},
      StatusRequest{}, keeps_logs ? callback : require_copied_logs(callback), save_marks,
      [progress] { progress->are_requests_sent = true; });
}

void ClusterController::undrain_nodes(const NodeNames& nodes, const MovePolicy& policy,
                                      const Callback& callback) {
  check_nodes(nodes);
  check_nodes(policy.targets, NodeRole::kGateway);
  update_directory(make_mark_change(nodes, false));
  send_request(nodes, UndrainRequest{}, [=, this](const OperationResult& result) {
    RebalanceRequest request{.policy = policy};
    if (policy.targets.empty()) {
      std::ranges::copy_if(nodes, std::back_inserter(request.policy.targets), [&](const std::string& name) {
        return directory_.find_node(name)->role == NodeRole::kGateway && !result.failures.contains(name);
      });
    }
    if (request.policy.targets.empty()) return callback(result);
    rebalance_connections(request, include_step(result, callback));
  });
}

void ClusterController::move_connections(const NodeNames& nodes, const MoveRequest& request,
                                         const Callback& callback) {
  send_paced_request(nodes, request, StatusRequest{}, callback);
}

void ClusterController::move_account(const std::string& account, const std::string& gateway, Duration timeout,
                                     const Callback& callback) {
  check_nodes({gateway}, NodeRole::kGateway);
  update_directory({.overrides = {{escape_account(account), gateway}}});
  NodeNames sources = get_node_names(NodeRole::kGateway);
  std::erase(sources, gateway);
  move_connections(sources, {.accounts = {account}, .policy = {.targets = {gateway}, .timeout = timeout}},
                   callback);
}

void ClusterController::rebalance_connections(const RebalanceRequest& request, const Callback& callback) {
  const RebalanceRequest count_request{.is_dry_run = true, .policy = {.targets = request.policy.targets}};
  send_paced_request(get_node_names(NodeRole::kGateway), request, count_request, callback);
}

void ClusterController::disconnect_node(const std::string& name) { client_->disconnect_node(name); }

void ClusterController::close_connections() {
  while (client_->count_pending_requests() > pending_report_count_) loop_.run_once(kNever);
  for (const std::string& name : get_node_names()) client_->disconnect_node(name);
  loop_.run_once(read_clock());
}

void publish_members(const ClusterConfig& cluster) {
  if (!cluster.etcd) {
    throw_invalid_input("{} has no [etcd] table; the nodes read the membership from that file",
                        cluster.path.string());
  }
  EtcdStore store{*cluster.etcd, {}};
  const DirectoryState state = store.load_state();
  DirectoryChange change;
  for (const std::string& entry : query_revocations(cluster)) {
    if (!state.revocations.contains(entry)) change.revocations[entry] = true;
  }
  if (!change.revocations.empty()) store.save_change(change);
  store.save_members(cluster.nodes);
}

}  // namespace hst
