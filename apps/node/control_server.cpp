#include "apps/node/control_server.h"

#include <unistd.h>

#include <algorithm>

#include "support/logging.h"
#include "support/units.h"

namespace hst::node {
namespace {

constexpr std::size_t kMaxLoggedRequestSize = 512;
// Bounds how long a hung disk delays hst ctl.
constexpr Duration kSaveTimeout = std::chrono::seconds{10};
// Bounds how long a handoff with a silent party delays an undrain.
constexpr Duration kUndrainTimeout = std::chrono::seconds{3};
constexpr Duration kUndrainPollInterval = std::chrono::milliseconds{20};

std::uint64_t count_sessions(const SessionTable& sessions,
                             const std::function<bool(const Session&)>& filter) {
  return static_cast<std::uint64_t>(std::ranges::count_if(sessions.get_sessions(), filter));
}

std::vector<AccountLoad> find_busiest_accounts(const SessionTable& sessions, TimePoint now,
                                               std::size_t limit) {
  if (limit == 0) return {};
  std::unordered_map<std::string_view, double> rates;
  for (const Session& session : sessions.get_sessions()) {
    if (session.is_owned()) rates[session.state.account] += session.order_rate.get_rate(now);
  }
  std::vector<AccountLoad> accounts;
  for (const auto& [account, order_rate] : rates) accounts.push_back({std::string(account), order_rate});
  std::ranges::sort(accounts, std::greater{}, &AccountLoad::order_rate);
  accounts.resize(std::min(accounts.size(), limit));
  return accounts;
}

}  // namespace

ControlServer::ControlServer(const Context& context, Role& role, const Targets& targets, Mover& mover,
                             Drainer& drainer)
    : context_(context),
      role_(role),
      targets_(targets),
      mover_(mover),
      drainer_(drainer),
      progress_timer_(context.loop, [this] { report_progress(); }) {}

void ControlServer::add_connection(ConnectionHandle handle) {
  channels_.try_emplace(handle, context_.endpoint, handle);
}

void ControlServer::handle_event(const Event& event) {
  const auto entry = channels_.find(event.handle);
  if (entry == channels_.end()) return;
  if (std::holds_alternative<Closed>(event.details)) {
    channels_.erase(entry);
    return;
  }
  entry->second.flush_output();
  while (const std::optional<std::string> line = entry->second.read_line()) handle_line(event.handle, *line);
}

void ControlServer::report_finished_operations() {
  moves_.remove_if([&](const RunningMove& move) {
    if (!move.operation->is_finished()) return false;
    send_reply(move.requester, move.operation->get_result());
    return true;
  });
  if (drain_requesters_.empty()) return;
  if (const std::optional<ControlReply::Body> result = get_drain_result()) {
    for (const Requester& requester : std::exchange(drain_requesters_, {})) send_reply(requester, *result);
    drainer_.reset_moved_count();
  }
}

void ControlServer::close_connections(std::string_view reason) {
  for (const auto& [handle, channel] : channels_) context_.endpoint.close(handle, reason);
}

NodeState ControlServer::get_node_state() const {
  if (!drainer_.is_draining()) return NodeState::kServing;
  const bool can_exit = context_.sessions.is_empty() && context_.endpoint.is_quiescent(channels_.size());
  return can_exit ? NodeState::kDrained : NodeState::kDraining;
}

void ControlServer::handle_line(ConnectionHandle handle, std::string_view line) {
  ControlRequest request;
  try {
    request = decode_control_request(line);
  } catch (const Error& error) {
    log_warning("control request rejected", {{"reason", error.what()}});
    context_.endpoint.close(handle, error.what());
    return;
  }
  log_debug("control request", {{"request", line.substr(0, kMaxLoggedRequestSize)}});
  const Requester requester{handle, request.id};
  send_reply(requester,
             std::visit([&](const auto& body) { return handle_request(requester, body); }, request.body));
}

void ControlServer::send_reply(const Requester& requester, ControlReply::Body body) {
  const auto entry = channels_.find(requester.handle);
  if (entry != channels_.end())
    entry->second.write_line(encode_control_reply({requester.request_id, std::move(body)}));
}

void ControlServer::report_progress() {
  report_finished_operations();
  for (const RunningMove& move : moves_) send_reply(move.requester, move.operation->get_counts());
  for (const Requester& requester : drain_requesters_) send_reply(requester, drainer_.get_counts());
  if (!moves_.empty() || !drain_requesters_.empty()) progress_timer_.set_timeout(kControlProgressInterval);
}

ControlReply::Body ControlServer::start_operation(const Requester& requester,
                                                  std::unique_ptr<MoveSchedule> schedule,
                                                  const MovePolicy& policy, MovePlan plan) {
  moves_.push_back({requester, std::make_unique<MoveOperation>(context_.loop, mover_, std::move(schedule),
                                                               policy, std::move(plan))});
  progress_timer_.set_timeout(kControlProgressInterval);
  return moves_.back().operation->get_counts();
}

std::optional<ControlReply::Body> ControlServer::get_drain_result() const {
  if (!drainer_.is_draining()) return RequestFailed{"an undrain cancelled the drain"};
  const MoveOperation& operation = drainer_.get_operation();
  const bool is_drained = get_node_state() == NodeState::kDrained;
  if (!is_drained && !operation.is_finished()) return std::nullopt;
  MoveProgress result = drainer_.get_counts();
  result.is_finished = true;
  // A connection that the operation lists has left since, or went to another gateway than the policy names.
  if (is_drained) return result;
  MoveProgress operation_result = operation.get_result();
  result.unmoved_count = operation_result.unmoved_count;
  result.unmoved = std::move(operation_result.unmoved);
  if (result.unmoved_count > 0 && !context_.sessions.is_empty()) return result;
  if (context_.loop.get_time() < operation.get_plan().deadline) return std::nullopt;
  return RequestFailed{
      "the timeout expired while connections were still logging on, closing or confirming their handoff"};
}

ControlReply::Body ControlServer::poll_undrain(const Requester& requester, TimePoint undrain_time) {
  const TimePoint now = context_.loop.get_time();
  if (!mover_.has_request_scheduled_by(undrain_time) || now - undrain_time >= kUndrainTimeout)
    return Acknowledged{};
  context_.loop.add_timer(now + kUndrainPollInterval,
                          [=, this] { send_reply(requester, poll_undrain(requester, undrain_time)); });
  return MoveProgress{};
}

ControlReply::Body ControlServer::handle_request(const Requester&, const StatusRequest& request) {
  const TimePoint now = context_.loop.get_time();
  const auto is_counted = [&](const Session& session) {
    return session.is_owned() && session.state.account.starts_with(request.account_prefix);
  };
  return NodeStatus{.pid = static_cast<std::uint64_t>(getpid()),
                    .state = get_node_state(),
                    .connection_count = count_sessions(context_.sessions, is_counted),
                    .order_rate = context_.metrics.order_rate.get_rate(now),
                    .busiest_accounts = find_busiest_accounts(context_.sessions, now, request.account_limit)};
}

ControlReply::Body ControlServer::handle_request(const Requester&, const LocateRequest& request) {
  AccountLocation location;
  for (const Session& session : context_.sessions.get_sessions()) {
    if (!session.is_owned() || session.state.account != request.account) continue;
    if (const auto info = context_.endpoint.get_info(session.handle)) {
      location.connections.push_back({info->id, info->epoch, to_string(info->peer_address)});
    }
  }
  return location;
}

ControlReply::Body ControlServer::handle_request(const Requester& requester, const DrainRequest& request) {
  if (!drainer_.is_shutting_down()) drainer_.start_drain(request.policy);
  drain_requesters_.push_back(requester);
  progress_timer_.set_timeout(kControlProgressInterval);
  return drainer_.get_counts();
}

ControlReply::Body ControlServer::handle_request(const Requester& requester, const UndrainRequest&) {
  if (drainer_.is_shutting_down()) return RequestFailed{"the node is shutting down"};
  drainer_.end_drain();
  return poll_undrain(requester, context_.loop.get_time());
}

ControlReply::Body ControlServer::handle_request(const Requester& requester, const MoveRequest& request) {
  const std::set accounts(request.accounts.begin(), request.accounts.end());
  const auto is_selected = [accounts, prefix = request.account_prefix](const Session& session) {
    const std::string& account = session.state.account;
    return session.is_owned() &&
           (accounts.empty() ? account.starts_with(prefix) : accounts.contains(account));
  };
  const MovePolicy& policy = request.policy;
  if (policy.targets == std::vector{context_.self.name}) {
    const std::uint64_t count = count_sessions(context_.sessions, is_selected);
    return MoveProgress{.is_finished = true, .selected_count = count, .moved_count = count};
  }
  auto schedule = policy.rate > 0 && policy.duration > Duration{}
                      ? make_continuous_schedule(context_, mover_, is_selected, request)
                      : make_fixed_schedule(context_, is_selected, policy, request.fraction);
  return start_operation(requester, std::move(schedule), policy, {.hop_count = request.hop_count});
}

ControlReply::Body ControlServer::handle_request(const Requester& requester,
                                                 const RebalanceRequest& request) {
  const MovePlan plan{.targets = {request.policy.targets.begin(), request.policy.targets.end()},
                      .allows_fallback = false};
  const auto is_misplaced = [this, plan](const Session& session) {
    return session.is_owned() && targets_.find_eligible(session.state.account, plan) != nullptr;
  };
  if (request.is_dry_run)
    return MoveProgress{.is_finished = true,
                        .selected_count = count_sessions(context_.sessions, is_misplaced)};
  return start_operation(requester, make_fixed_schedule(context_, is_misplaced, request.policy),
                         request.policy, plan);
}

ControlReply::Body ControlServer::handle_request(const Requester& requester,
                                                 const UpdateDirectoryRequest& request) {
  const TimerId timer = context_.loop.add_timer(context_.loop.get_time() + kSaveTimeout, [this, requester] {
    send_reply(requester, RequestFailed{"the save did not finish within " + format_duration(kSaveTimeout)});
  });
  context_.directory.apply_change(request.change, [this, requester, timer](const std::string& error) {
    context_.loop.cancel_timer(timer);
    if (error.empty()) return send_reply(requester, Acknowledged{});
    send_reply(requester, RequestFailed{error});
  });
  return MoveProgress{};
}

ControlReply::Body ControlServer::handle_request(const Requester&, const RefuseHandoffsRequest& request) {
  drainer_.refuse_handoffs(request.duration);
  return Acknowledged{};
}

ControlReply::Body ControlServer::handle_request(const Requester&, const PauseReaderRequest& request) {
  role_.pause_reading(context_.loop.get_time() + request.duration);
  return Acknowledged{};
}

}  // namespace hst::node
