#include "server/control_service.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>

#include "server/account_keeper.h"
#include "server/application_command.h"
#include "server/session_queries.h"
#include "support/command_line.h"
#include "support/exceptions.h"
#include "support/logging.h"
#include "support/units.h"

namespace hst::server {
namespace {

constexpr std::size_t kMaxLoggedRequestSize = 512;
// Bounds how long a node that does not reach the controller delays a drain.
constexpr Duration kDrainMarkTimeout = std::chrono::seconds{30};
// Bounds how long a handoff with a silent party delays an undrain.
constexpr Duration kUndrainTimeout = std::chrono::seconds{3};
// Bounds how long a log without a quorum delays a disconnect.
constexpr Duration kDisconnectTimeout = std::chrono::seconds{5};
constexpr Duration kPollInterval = std::chrono::milliseconds{20};

// Since a drain's moves failed, a connection may have left or ended, and another may have arrived by a
// resume.
MoveProgress list_remaining_connections(const MoveProgress& progress, const SessionTable& sessions) {
  MoveProgress remaining;
  std::map<ConnectionId, std::string> reasons;
  for (const UnmovedConnection& connection : progress.unmoved) reasons[connection.id] = connection.reason;
  for (const SessionHost& host : sessions.get_hosts()) {
    if (!host.is_owned() || remaining.unmoved_count++ >= MoveProgress::kMaxListSize) continue;
    const auto reason = reasons.try_emplace(host.connection_id, "it has not moved yet").first;
    remaining.unmoved.push_back({host.connection_id, host.state.account, reason->second});
  }
  return remaining;
}

// `ended` is a result of Drainer::start_count().
MoveProgress make_drain_counts(const MoveProgress& ended, const SessionTable& sessions) {
  return {.selected_count = ended.moved_count + ended.lost_count + sessions.get_count(),
          .moved_count = ended.moved_count};
}

MoveProgress make_drain_result(const MoveProgress& ended, const MoveProgress& remaining,
                               const SessionTable& sessions) {
  MoveProgress result = ended;
  result.is_finished = true;
  result.selected_count = make_drain_counts(ended, sessions).selected_count;
  result.unmoved_count = remaining.unmoved_count;
  result.unmoved = remaining.unmoved;
  result.has_uncopied_logs = remaining.has_uncopied_logs;
  return result;
}

// Empty while the node reads its disk.
std::optional<bool> poll_uncopied_logs(const Context& context, const ServerConfig& config) {
  const bool keeps_logs = context.directory.has_drain_mark(make_keep_logs_mark(context.self.name));
  if (context.replicated_log != nullptr) return keeps_logs;
  if (context.endpoint_config.delivery_store != nullptr && context.self.role == NodeRole::kGateway)
    return true;
  if (!config.poll_stored_orders) return false;
  return keeps_logs ? true : config.poll_stored_orders();
}

}  // namespace

void ControlService::add_connection(ConnectionHandle handle, const PeerIdentity& client) {
  channels_.try_emplace(handle, context_.endpoint, handle);
  operators_[handle] = client;
}

void ControlService::close_revoked_connections() {
  for (const auto& [handle, client] : operators_) {
    if (context_.directory.is_certificate_revoked(client))
      context_.endpoint.abort(handle, get_revocation_reason());
  }
}

void ControlService::close_expired_connections(std::chrono::sys_seconds wall_time) {
  for (const auto& [handle, client] : operators_) {
    if (wall_time >= client.expiry)
      context_.endpoint.abort(handle, {ReasonCode::kUnauthorized, "the client's certificate has expired"});
  }
}

void ControlService::handle_event(const Event& event) {
  const auto entry = channels_.find(event.handle);
  if (entry == channels_.end() || (feed_ && feed_->handle_event(event))) return;
  if (std::holds_alternative<Closed>(event.details)) {
    channels_.erase(entry);
    operators_.erase(event.handle);
    unmarked_drains_.remove_if(
        [&](const PendingDrain& drain) { return drain.requester.handle == event.handle; });
    return;
  }
  entry->second.flush_output();
  while (const std::optional<std::string> line = entry->second.read_line()) handle_line(event.handle, *line);
}

void ControlService::run_due_work() {
  if (feed_) feed_->serve_consumers(context_.get_time());
  report_drain_result();
}

void ControlService::report_drain_progress() {
  for (const PendingDrain& drain : drains_) {
    MoveProgress progress = make_drain_counts(*drain.ended, context_.sessions);
    progress.is_copying_logs = is_copying_logs_;
    send_reply(drain.requester, progress);
  }
}

void ControlService::update_copy_state() {
  if (!context_.sessions.is_empty()) {
    is_copying_logs_ = false;
    for (PendingDrain& drain : drains_) drain.copy_monitor.reset();
    return;
  }
  if (is_copying_logs_ || context_.is_log_drained()) return;
  is_copying_logs_ = true;
  report_drain_progress();
}

void ControlService::report_drain_result() {
  if (drains_.empty()) {
    is_copying_logs_ = false;
    return;
  }
  if (drainer_.is_draining()) update_copy_state();
  for (auto drain = drains_.begin(); drain != drains_.end();) {
    const std::optional<ControlReply::Body> result = poll_drain_result(*drain);
    if (!result) {
      ++drain;
      continue;
    }
    const auto* remaining = std::get_if<MoveProgress>(&*result);
    send_reply(drain->requester, remaining == nullptr
                                     ? *result
                                     : make_drain_result(*drain->ended, *remaining, context_.sessions));
    drain = drains_.erase(drain);
  }
}

void ControlService::close_connections(const Reason& reason) {
  for (const auto& [handle, channel] : channels_) context_.endpoint.close(handle, reason);
}

bool ControlService::is_drain_complete() const {
  return context_.sessions.is_empty() && context_.endpoint.is_quiescent(channels_.size()) &&
         context_.is_log_drained();
}

NodeState ControlService::get_node_state() const {
  if (!drainer_.is_draining()) return NodeState::kServing;
  const ReplicatedLog* log = context_.replicated_log;
  const bool can_exit = is_drain_complete() && (log == nullptr || !log->is_removal_unsafe());
  return can_exit ? NodeState::kDrained : NodeState::kDraining;
}

void ControlService::collect_metrics(MetricWriter& writer) const {
  if (!feed_) return;
  if (const Duration duration = feed_->get_retained_duration(); duration > Duration{})
    writer.write_value("hst_log_retained_seconds", "Age of the newest record that retention has removed.",
                       to_seconds(duration));
  const std::vector<FeedConsumerStatus> consumers = feed_->list_consumers();
  for (const FeedConsumerStatus& consumer : consumers) {
    writer.write_value("hst_feed_consumer_lag_seconds",
                       "Age of the oldest record that a consumer may not have read.",
                       to_seconds(consumer.lag), {{"consumer", consumer.name}});
  }
  for (const FeedConsumerStatus& consumer : consumers) {
    writer.write_value("hst_feed_consumer_connected", "1 while a consumer is connected to the node.",
                       consumer.is_connected ? 1 : 0, {{"consumer", consumer.name}});
  }
}

void ControlService::handle_line(ConnectionHandle handle, std::string_view line) {
  ControlRequest request;
  try {
    request = decode_control_request(line);
  } catch (const Error& error) {
    log_warning("control request rejected", {{"reason", error.what()}});
    context_.endpoint.close(handle, error.what());
    return;
  }
  const PeerIdentity& client = operators_.at(handle);
  if (!is_operator(client, context_.settings)) {
    log_warning("control request rejected", {{"reason", "not an operator"}, {"client", client.name}});
    context_.endpoint.close(handle, {ReasonCode::kUnauthorized, "this certificate may only read the feed"});
    return;
  }
  const bool is_query = std::holds_alternative<StatusRequest>(request.body) ||
                        std::holds_alternative<LocateRequest>(request.body) ||
                        std::holds_alternative<SessionsRequest>(request.body);
  if (!is_query || is_log_enabled(LogLevel::kDebug)) {
    // Without the unknown fields of `line`, which could displace the others.
    const std::string text = encode_control_request(request).substr(0, kMaxLoggedRequestSize);
    const auto log_request = is_query ? log_debug : write_audit_log;
    log_request("control request", {{"operator", client.name},
                                    {"key", client.key_fingerprint},
                                    {"request", text},
                                    {"type", get_request_type(request)}});
  }
  const Requester requester{handle, request.id};
  send_reply(requester,
             std::visit([&](const auto& body) { return handle_request(requester, body); }, request.body));
}

void ControlService::send_reply(const Requester& requester, ControlReply::Body body) {
  const auto entry = channels_.find(requester.handle);
  if (entry != channels_.end())
    entry->second.write_line(encode_control_reply({requester.request_id, std::move(body)}));
}

void ControlService::report_progress() {
  for (const auto& [requester, operation] : moves_) {
    if (!operation->is_finished()) send_reply(requester, operation->get_progress());
  }
  report_drain_progress();
  unmarked_drains_.remove_if([this](const PendingDrain& drain) {
    if (context_.get_time() < drain.deadline) return false;
    send_reply(drain.requester, RequestFailed{"the controller has not sent the drain mark within " +
                                              format_duration(kDrainMarkTimeout)});
    return true;
  });
  if (!moves_.empty() || !drains_.empty() || !unmarked_drains_.empty())
    progress_timer_.set_timeout(kControlProgressInterval);
}

// A timer sends the reply, so that it follows the request's first reply.
ControlService::ReplySender ControlService::make_reply_sender(const Requester& requester) {
  return [weak_self = std::make_shared<std::weak_ptr<ControlService*>>(self_),
          requester](ControlReply::Body body) {
    const auto self = std::exchange(*weak_self, {}).lock();
    if (!self) return;
    TimerQueue& timers = (*self)->context_.timers;
    timers.add_timer(timers.get_time(), [service = *self, requester, body = std::move(body)] {
      service->send_reply(requester, body);
    });
  };
}

ControlReply::Body ControlService::start_operation(const Requester& requester,
                                                   const std::vector<SessionHost*>& hosts,
                                                   const MovePolicy& policy, MoveCause cause) {
  const auto move = moves_.insert(moves_.end(), {requester, nullptr});
  move->second = &operations_.start_operation(hosts, policy, cause, [this, move](const MoveProgress& result) {
    send_reply(move->first, result);
    moves_.erase(move);
  });
  progress_timer_.set_timeout(kControlProgressInterval);
  return MoveProgress{.selected_count = hosts.size()};
}

std::optional<ControlReply::Body> ControlService::poll_drain_result(PendingDrain& drain) {
  if (!drainer_.is_draining()) return RequestFailed{"an undrain cancelled the drain"};
  // A connection that the operation lists has left since, or went to another gateway than the policy names.
  if (is_drain_complete()) {
    const std::optional<bool> has_uncopied_logs = poll_uncopied_logs(context_, config_);
    if (!has_uncopied_logs) return std::nullopt;
    return MoveProgress{.has_uncopied_logs = *has_uncopied_logs};
  }
  const MoveOperation& operation = drainer_.get_operation();
  const TimePoint now = context_.get_time();
  if (drain.is_replaced ? now < drain.deadline : !operation.is_finished()) return std::nullopt;
  if (const MoveProgress progress = operation.get_progress();
      drain.is_replaced || progress.unmoved_count > 0) {
    MoveProgress remaining = list_remaining_connections(progress, context_.sessions);
    if (remaining.unmoved_count > 0) return remaining;
  }
  if (!drain.is_replaced && now < operation.get_plan().deadline) return std::nullopt;
  if (is_copying_logs_) {
    if (!drain.copy_monitor) drain.copy_monitor.emplace(*context_.replicated_log);
    if (!drain.copy_monitor->poll_stall(now, drain.request.policy.timeout)) return std::nullopt;
    return RequestFailed{
        "all connections have left, but the copying of the node's logs made no progress within the timeout"};
  }
  return RequestFailed{
      "the timeout expired while connections were still logging on, closing or confirming their handoff"};
}

ControlReply::Body ControlService::poll_undrain(const Requester& requester, TimePoint undrain_time) {
  const TimePoint now = context_.get_time();
  if (!scheduler_.has_request_scheduled_by(undrain_time) || now - undrain_time >= kUndrainTimeout)
    return Acknowledged{};
  context_.timers.add_timer(now + kPollInterval,
                            [=, this] { send_reply(requester, poll_undrain(requester, undrain_time)); });
  return MoveProgress{};
}

ControlReply::Body ControlService::poll_disconnect(const Requester& requester, const std::string& account,
                                                   const Disconnected& result, TimePoint request_time) {
  if (context_.replicated_log == nullptr || !context_.replicated_log->is_ending_sessions(account))
    return result;
  const TimePoint now = context_.get_time();
  if (now - request_time >= kDisconnectTimeout) {
    return RequestFailed{"the end of a session that can resume was not committed within " +
                         format_duration(kDisconnectTimeout)};
  }
  context_.timers.add_timer(now + kPollInterval, [=, this] {
    send_reply(requester, poll_disconnect(requester, account, result, request_time));
  });
  return MoveProgress{};
}

NodeStatus ControlService::get_status(const StatusRequest& request) const {
  const TimePoint now = context_.get_time();
  const auto is_counted = [&](const SessionHost& host) {
    return host.is_owned() && host.state.account.starts_with(request.account_prefix);
  };
  NodeStatus status{.pid = config_.process_id,
                    .state = get_node_state(),
                    .connection_count = request.account_prefix.empty()
                                            ? context_.sessions.get_owned_count()
                                            : context_.sessions.select_hosts(is_counted).size(),
                    .order_rate = context_.metrics.order_rate.get_rate(now),
                    .order_delay = context_.metrics.order_latency.get_recent_delay(now),
                    .busiest_accounts = find_busiest_accounts(context_.sessions, now, request.account_limit),
                    .program_version = std::string{get_program_version()},
                    .start_id = static_cast<std::uint64_t>(start_time_.time_since_epoch().count()),
                    .cpu_load = config_.get_cpu_load()};
  summarize_latencies(context_.metrics.order_latency.get_recent_histogram(now), status);
  if (context_.replicated_log != nullptr) {
    status.replication = context_.replicated_log->get_status();
    status.queried_generation = context_.replicated_log->get_newest_generation(request.queried_log);
  }
  if (feed_) {
    status.consumers = feed_->list_consumers();
    status.retained_duration = feed_->get_retained_duration();
  }
  return status;
}

ControlReply::Body ControlService::handle_request(const Requester&, const StatusRequest& request) {
  return get_status(request);
}

ControlReply::Body ControlService::handle_request(const Requester&, const LocateRequest& request) {
  return locate_account(context_, request.account);
}

ControlReply::Body ControlService::handle_request(const Requester&, const SessionsRequest& request) {
  return list_sessions(context_, request);
}

ControlReply::Body ControlService::handle_request(const Requester& requester,
                                                  const DisconnectRequest& request) {
  const Disconnected result{disconnector_.disconnect_account(request.account)};
  return poll_disconnect(requester, request.account, result, context_.get_time());
}

ControlReply::Body ControlService::handle_request(const Requester& requester, const DrainRequest& request) {
  if (!request.awaits_drain_mark || context_.directory.has_drain_mark(context_.self.name))
    return start_drain(requester, request);
  unmarked_drains_.push_back(
      {.requester = requester, .request = request, .deadline = context_.get_time() + kDrainMarkTimeout});
  progress_timer_.set_timeout(kControlProgressInterval);
  return MoveProgress{};
}

void ControlService::start_marked_drains() {
  if (!context_.directory.has_drain_mark(context_.self.name)) return;
  for (const PendingDrain& drain : std::exchange(unmarked_drains_, {}))
    send_reply(drain.requester, start_drain(drain.requester, drain.request));
}

ControlReply::Body ControlService::start_drain(const Requester& requester, const DrainRequest& request) {
  drainer_.start_drain(request.policy);
  for (PendingDrain& drain : drains_) drain.is_replaced = true;
  const TimePoint deadline = drainer_.get_operation().get_plan().deadline;
  drains_.push_back(
      {.requester = requester, .request = request, .ended = drainer_.start_count(), .deadline = deadline});
  progress_timer_.set_timeout(kControlProgressInterval);
  return make_drain_counts(*drains_.back().ended, context_.sessions);
}

ControlReply::Body ControlService::handle_request(const Requester& requester, const UndrainRequest&) {
  if (drainer_.is_shutting_down()) return RequestFailed{"the node is shutting down"};
  drainer_.end_drain();
  report_drain_result();
  return poll_undrain(requester, context_.get_time());
}

ControlReply::Body ControlService::handle_request(const Requester& requester, const MoveRequest& request) {
  const absl::flat_hash_set<std::string_view> accounts(request.accounts.begin(), request.accounts.end());
  const auto hosts = context_.sessions.select_hosts([&](const SessionHost& host) {
    return host.is_owned() && (accounts.empty() || accounts.contains(host.state.account));
  });
  if (request.policy.targets == std::vector{context_.self.name})
    return MoveProgress{.is_finished = true, .selected_count = hosts.size(), .moved_count = hosts.size()};
  return start_operation(requester, hosts, request.policy, MoveCause::kRequest);
}

ControlReply::Body ControlService::handle_request(const Requester& requester,
                                                  const RebalanceRequest& request) {
  const MovePlan plan{.cause = MoveCause::kRebalance,
                      .targets = {request.policy.targets.begin(), request.policy.targets.end()}};
  const auto hosts = context_.sessions.select_hosts([&](const SessionHost& host) {
    return host.is_owned() && targets_.find_eligible(host.state.account, plan) != nullptr;
  });
  if (request.is_dry_run) return MoveProgress{.is_finished = true, .selected_count = hosts.size()};
  return start_operation(requester, hosts, request.policy, MoveCause::kRebalance);
}

ControlReply::Body ControlService::handle_request(const Requester& requester,
                                                  const ApplicationRequest& request) try {
  run_application_command(context_, request.text,
                          [send_last_reply = make_reply_sender(requester)](CommandResult result) {
                            if (result.is_success)
                              return send_last_reply(ApplicationReply{std::move(result.text)});
                            send_last_reply(RequestFailed{std::move(result.text)});
                          });
  return MoveProgress{};
} catch (...) {
  return RequestFailed{describe_current_exception()};
}

ControlReply::Body ControlService::handle_request(const Requester&, const RecoverRequest& request) {
  if (context_.replicated_log == nullptr) return RequestFailed{"the node's log is not replicated"};
  return RecoveredLogs{context_.replicated_log->force_recovery(request.owner_name, request.running_nodes)};
}

}  // namespace hst::server
