#include "hst/cluster_controller.h"

#include <algorithm>

#include "cluster/control_client.h"
#include "cluster/directory_watcher.h"
#include "hst/cluster_credentials.h"
#include "support/errors.h"
#include "support/logging.h"

namespace hst {
namespace {

constexpr const char* kRevokedNodeReason = "the node's certificate is revoked";
// After this time without an answer through the controller, the remaining nodes get requests of their own.
constexpr Duration kStatusRelayTimeout = std::chrono::milliseconds{200};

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
          "the connections have moved, but the node's logs were not copied, because log is false or "
          "another drain has --keep-logs. Keep its log directory, and drain with --keep-logs";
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

ClusterController::ClusterController(EventLoop& loop, const ClusterConfig& cluster, Duration reply_timeout,
                                     const std::string& account)
    : loop_(loop),
      reply_timeout_(reply_timeout),
      has_log_groups_(cluster.settings.is_log_enabled && cluster.settings.replica_count > 1),
      directory_({.members = cluster.nodes}) {
  const std::shared_ptr<const Credentials> credentials = load_operator_credentials(cluster);
  client_ = std::make_shared<ControlClient>(loop, cluster, credentials, reply_timeout);
  const auto apply_change = [this](DirectoryChange change) {
    change.members.reset();  // Operations in progress refer to the members.
    directory_.apply_change(change);
    return false;
  };
  watcher_ = std::make_unique<DirectoryWatcher>(
      loop, cluster,
      DirectoryWatcher::Config{
          .credentials = credentials,
          .account = account,
          .change_callback = apply_change,
          .status_callback = std::bind_front(&ClusterController::handle_status_answer, this)});
}

ClusterController::~ClusterController() {
  for (const auto& [id, query] : status_queries_) loop_.cancel_timer(query.timer);
}

std::string ClusterController::read_directory() {
  const controller::ControllerClient& client = watcher_->get_client();
  for (const TimePoint deadline = read_clock() + reply_timeout_; !watcher_->is_fresh();
       loop_.run_once(deadline)) {
    if (!client.get_rejection().empty())
      throw Error(ErrorKind::kCredentials, "the controller rejects operator.pem: " + client.get_rejection());
    if (loop_.get_time() >= deadline) return client.describe_delay();
  }
  directory_ = watcher_->get_directory();
  return {};
}

std::string ClusterController::get_controller_name() const {
  return watcher_->get_client().get_controller_name();
}

bool ClusterController::is_removed_node(const std::string& name) const {
  return watcher_->is_removed_node(name);
}

bool ClusterController::is_node_revoked(const std::string& name) const {
  return directory_.is_certificate_revoked(client_->get_identity(name));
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
                                           const std::function<void()>& start_callback) {
  check_nodes(nodes);
  check_nodes(request.policy.targets, NodeRole::kGateway);
  if (request.policy.rate == 0) {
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
    send_requests(reachable_nodes, make_request, include_step(counts, callback), start_callback);
  });
}

void ClusterController::send_request(const NodeNames& nodes, const ControlRequest::Body& request,
                                     const Callback& callback) {
  check_nodes(nodes);
  send_requests(nodes, [&](const std::string&) { return request; }, callback);
}

void ClusterController::query_statuses(const Callback& callback) {
  const NodeNames names = get_node_names();
  status_queries_[++last_query_id_] = {
      .awaited_nodes = {names.begin(), names.end()}, .start_time = read_clock(), .callback = callback};
  watcher_->send_message(controller::StatusQuery{last_query_id_});
  set_query_timer(last_query_id_, watcher_->get_client().is_subscribed() ? kStatusRelayTimeout : Duration{});
}

// A node whose answer is malformed stays awaited, so its own request reports the error.
void ClusterController::handle_status_answer(const controller::StatusAnswer& answer) try {
  const auto entry = status_queries_.find(answer.query.id);
  if (entry == status_queries_.end()) return;
  StatusQuery& query = entry->second;
  ControlReply reply = decode_control_reply(answer.reply);
  if (!std::holds_alternative<NodeStatus>(reply.body) || query.awaited_nodes.erase(answer.node_name) == 0)
    return;
  query.result.replies[answer.node_name] = std::move(reply.body);
  set_query_timer(entry->first, query.awaited_nodes.empty() ? Duration{} : kStatusRelayTimeout);
} catch (const Error& error) {
  log_warning("malformed status", {{"node", answer.node_name}, {"error", error.what()}});
}

void ClusterController::set_query_timer(std::uint64_t id, Duration timeout) {
  TimerId& timer = status_queries_.at(id).timer;
  loop_.cancel_timer(timer);
  timer = loop_.add_timer(read_clock() + timeout, [this, id] {
    const auto query = std::make_shared<StatusQuery>(std::move(status_queries_.extract(id).mapped()));
    NodeNames names = get_node_names();
    std::erase_if(names, [&](const std::string& name) { return !query->awaited_nodes.contains(name); });
    send_request(names, StatusRequest{}, [query](OperationResult result) {
      result.replies.merge(query->result.replies);
      result.duration = read_clock() - query->start_time;
      query->callback(result);
    });
  });
}

void ClusterController::send_command(controller::Command command, const DirectoryCallback& callback) {
  command.confirmation_timeout = reply_timeout_;
  if (scope_ || !paused_nodes_.empty()) {
    command.awaited_nodes = select_running_nodes(get_node_names());
    std::erase_if(*command.awaited_nodes, [this](const std::string& name) { return !is_in_scope(name); });
  }
  ++pending_command_count_;
  watcher_->send_command(
      std::move(command), reply_timeout_, [=, this](const controller::CommandResult& result) {
        if (!result.is_last) return;
        // The callback may destroy this object.
        loop_.post([=, this, client = std::weak_ptr{client_}] {
          if (client.expired()) return;
          --pending_command_count_;
          callback({result.error, result.override_count, result.revocation_count, result.unconfirmed_nodes,
                    result.affected_nodes, result.revoked_nodes});
        });
      });
}

void ClusterController::update_directory(const DirectoryChange& change, const DirectoryCallback& callback) {
  send_command(
      {.request = controller::ChangeDirectory{change}, .needs_every_node = !change.revocations.empty()},
      callback);
}

void ClusterController::clear_overrides(const DirectoryCallback& callback) {
  send_command({.request = controller::ChangeDirectory{.clears_overrides = true}}, callback);
}

void ClusterController::eject_gateway(const std::string& name, const DirectoryCallback& callback) {
  check_nodes({name}, NodeRole::kGateway);
  send_command({.request = controller::SetEjection{name, /*is_ejected=*/true}}, callback);
}

void ClusterController::publish_nodes(const std::vector<ClusterNode>& nodes, const NodeNames& lost_nodes,
                                      const DirectoryCallback& callback) {
  send_command({.request = controller::PublishNodes{nodes, lost_nodes}}, callback);
}

// `directory_` has this machine's substitutes for some addresses, which must not be published.
void ClusterController::remove_lost_nodes(const NodeNames& lost_nodes, const DirectoryCallback& callback) {
  const controller::RecordMap& records = watcher_->get_client().get_view().records;
  auto members =
      controller::DirectoryDecoder{}.decode_changes(records).members.value_or(std::vector<ClusterNode>{});
  std::erase_if(members,
                [&](const ClusterNode& node) { return std::ranges::count(lost_nodes, node.name) > 0; });
  publish_nodes(members, lost_nodes, callback);
}

void ClusterController::rebuild_store(const NodeNames& lost_nodes, const std::vector<Secret>& status_secrets,
                                      bool trusts_views, const DirectoryCallback& callback) {
  send_command({.request = controller::RebuildStore{lost_nodes, status_secrets, trusts_views}}, callback);
}

void ClusterController::commit_drain_change(const DirectoryChange& change,
                                            const DirectoryCallback& callback) {
  send_command(
      {.request = controller::ChangeDirectory{.change = change, .keeps_valid_groups = has_log_groups_}},
      callback);
}

void ClusterController::run_after_change(
    const DirectoryChange& change, const Callback& callback,
    const std::function<void(const DirectoryResult&, const Callback&)>& next_step) {
  commit_drain_change(change, [=, start_time = read_clock()](const DirectoryResult& result) {
    const OperationResult step{.duration = read_clock() - start_time, .directory_error = result.error};
    if (!result.error.empty()) return callback(step);
    next_step(result, include_step(step, callback));
  });
}

void ClusterController::drain_nodes(const NodeNames& nodes, const MovePolicy& policy,
                                    const Callback& callback, bool keeps_logs) {
  check_nodes(nodes);
  check_nodes(policy.targets, NodeRole::kGateway);
  const DrainRequest request{.policy = policy, .awaits_drain_mark = true};
  // A node with a keep-logs mark is drained without a copy, so it must lose that mark before the request.
  DirectoryChange removals;
  for (const std::string& name : nodes) {
    if (!keeps_logs && directory_.has_drain_mark(make_keep_logs_mark(name)))
      removals.drain_marks[make_keep_logs_mark(name)] = false;
  }
  if (removals.drain_marks.empty()) return start_drain(nodes, request, keeps_logs, callback);
  run_after_change(removals, callback, [=, this](const DirectoryResult&, const Callback& next_callback) {
    start_drain(nodes, request, keeps_logs, next_callback);
  });
}

// A node that saw its mark first would drain without the policy, so the nodes get the request first. One
// commit then starts them all, and none chooses another as its target.
void ClusterController::start_drain(const NodeNames& nodes, const DrainRequest& request, bool keeps_logs,
                                    const Callback& callback) {
  struct Drain {
    OperationResult result;
    std::string directory_error;
    int pending_step_count = 2;
  };
  const auto drain = std::make_shared<Drain>();
  const auto finish_step = [drain, callback = keeps_logs ? callback : require_copied_logs(callback)] {
    if (--drain->pending_step_count > 0) return;
    drain->result.directory_error = drain->directory_error;
    callback(drain->result);
  };
  const auto handle_commit = [=, this](const DirectoryResult& result) {
    drain->directory_error = result.error;
    for (const std::string& name : result.error.empty() ? NodeNames{} : nodes) client_->disconnect_node(name);
    finish_step();
  };
  send_paced_request(
      nodes, request, StatusRequest{},
      [=](const OperationResult& result) {
        drain->result = result;
        finish_step();
      },
      [=, this] { commit_drain_change(make_mark_change(nodes, true, keeps_logs), handle_commit); });
}

void ClusterController::undrain_nodes(const NodeNames& nodes, const MovePolicy& policy,
                                      const Callback& callback) {
  check_nodes(nodes);
  check_nodes(policy.targets, NodeRole::kGateway);
  const auto move_accounts_back = [=, this](const Callback& last_callback, const OperationResult& result) {
    RebalanceRequest request{.policy = policy};
    if (policy.targets.empty()) {
      std::ranges::copy_if(nodes, std::back_inserter(request.policy.targets), [&](const std::string& name) {
        return directory_.find_node(name)->role == NodeRole::kGateway && !result.failures.contains(name);
      });
    }
    if (request.policy.targets.empty()) return last_callback(result);
    rebalance_connections(request, include_step(result, last_callback));
  };
  run_after_change(make_mark_change(nodes, false), callback,
                   [=, this](const DirectoryResult&, const Callback& next_callback) {
                     send_request(nodes, UndrainRequest{},
                                  std::bind_front(move_accounts_back, next_callback));
                   });
}

void ClusterController::move_connections(const NodeNames& nodes, const MoveRequest& request,
                                         const Callback& callback) {
  send_paced_request(nodes, request, StatusRequest{}, callback);
}

void ClusterController::move_account(const std::string& account, const std::string& gateway, Duration timeout,
                                     const Callback& callback) {
  check_nodes({gateway}, NodeRole::kGateway);
  const auto move_sessions = [=, this](const DirectoryResult& result, const Callback& next_callback) {
    NodeNames sources = result.affected_nodes;
    sources.insert(sources.end(), result.unconfirmed_nodes.begin(), result.unconfirmed_nodes.end());
    std::erase_if(sources, [&](const std::string& name) {
      const ClusterNode* node = directory_.find_node(name);
      return name == gateway || node == nullptr || node->role != NodeRole::kGateway;
    });
    move_connections(sources, {.accounts = {account}, .policy = {.targets = {gateway}, .timeout = timeout}},
                     next_callback);
  };
  run_after_change({.overrides = {{escape_account(account), gateway}}}, callback, move_sessions);
}

void ClusterController::rebalance_connections(const RebalanceRequest& request, const Callback& callback) {
  const RebalanceRequest count_request{.is_dry_run = true, .policy = {.targets = request.policy.targets}};
  send_paced_request(get_node_names(NodeRole::kGateway), request, count_request, callback);
}

void ClusterController::disconnect_node(const std::string& name) { client_->disconnect_node(name); }

void ClusterController::close_connections() {
  while (client_->has_pending_requests() || pending_command_count_ > 0 || !status_queries_.empty())
    loop_.run_once(kNever);
  for (const std::string& name : get_node_names()) client_->disconnect_node(name);
  watcher_->close_links();
  loop_.run_once(read_clock());
}

}  // namespace hst
