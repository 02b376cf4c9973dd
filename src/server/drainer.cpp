#include "server/drainer.h"

#include "server/account_keeper.h"
#include "support/logging.h"

namespace hst::server {
namespace {

constexpr Duration kDrainRetryInterval = std::chrono::seconds{1};
// The mark of `hst ctl drain` can reach this node through another before the request does. This is five times
// the default reply timeout, for a command that contacts hundreds of nodes.
constexpr Duration kMaxRequestDelay = std::chrono::seconds{10};
// Orders wait for less in the handoffs of an ejected node with a shorter delay than in a failover.
constexpr Duration kMinFailoverDelay = std::chrono::milliseconds{300};

}  // namespace

void Drainer::start_drain(const MovePolicy& policy) {
  if (is_shutting_down()) return;
  if (!is_draining()) {
    log_info("drain started");
    if (ReplicatedLog* log = context_.replicated_log) log->set_node_state(LogNodeState::kDraining);
  } else if (!has_default_pace(policy) || !policy.targets.empty()) {
    // The requests of the replaced drain would ignore the new pace and targets.
    scheduler_.cancel_requests(MoveCause::kDrain);
  }
  cause_ = Cause::kRequest;
  policy_ = policy;
  start_operation();
}

void Drainer::end_drain() {
  if (!is_draining() || is_shutting_down()) return;
  log_info("drain ended; serving again");
  operation_.reset();
  mark_count_.reset();
  mark_timer_.cancel_deadline();
  if (ReplicatedLog* log = context_.replicated_log) log->set_node_state(LogNodeState::kServing);
  scheduler_.cancel_requests(MoveCause::kDrain);
}

void Drainer::start_shutdown(bool moves_connections) {
  moves_connections_ &= moves_connections;
  is_stop_immediate_ |= !moves_connections;
  start_drain({});
  cause_ = Cause::kShutdown;
}

void Drainer::set_disk_space_low(bool is_low) {
  if (!is_low && cause_ == Cause::kLowDiskSpace) end_drain();
  if (!is_low || is_draining() || context_.self.role != NodeRole::kGateway) return;
  start_drain({});
  cause_ = Cause::kLowDiskSpace;
}

void Drainer::follow_drain_mark() {
  if (is_ejected()) ejection_timer_.set_timeout({});
  const bool has_drain_mark = context_.directory.has_drain_mark(context_.self.name);
  if (std::exchange(has_drain_mark_, has_drain_mark) == has_drain_mark) return;
  if (!has_drain_mark) return end_drain();
  if (!accepts_logons()) return;
  mark_count_ = start_count();
  mark_timer_.set_timeout(kMaxRequestDelay);
  start_drain({});
}

bool Drainer::is_ejected() const {
  return context_.directory.has_drain_mark(make_ejection_mark(context_.self.name));
}

// A quiet client would otherwise notice the delay only with its next order.
void Drainer::request_failovers() {
  if (!is_ejected()) return;
  ejection_timer_.set_timeout(kDrainRetryInterval);
  const Duration delay = std::max(context_.endpoint.get_queue_delay(),
                                  context_.metrics.order_latency.get_recent_delay(context_.get_time()));
  if (delay < kMinFailoverDelay) return;
  const std::vector<SessionHost*> hosts = context_.sessions.select_hosts(&SessionHost::is_owned);
  // The state of such an account stays here until the handoff, so a resumed session would only wait for it.
  std::set<std::string_view> skipped_accounts;
  for (const SessionHost* host : hosts) {
    if (!host->flags.is_resumable && context_.accounts.is_owner(host->state.account))
      skipped_accounts.insert(host->state.account);
  }
  for (const SessionHost* host : hosts) {
    if (!skipped_accounts.contains(host->state.account))
      context_.endpoint.request_failover(host->handle, delay);
  }
}

void Drainer::handle_arrival() {
  if (is_draining()) retry_timer_.set_timeout({});
}

void Drainer::handle_close(const SessionHost& host, const MoveResult& result) {
  for (const std::weak_ptr<MoveProgress>& count : counts_) {
    const std::shared_ptr<MoveProgress> progress = count.lock();
    if (!progress) continue;
    if (std::holds_alternative<Moved>(result)) ++progress->moved_count;
    if (const auto* end = std::get_if<ConnectionEnded>(&result)) count_lost_connection(*progress, host, *end);
  }
}

std::shared_ptr<const MoveProgress> Drainer::start_count() {
  if (mark_count_) return std::exchange(mark_count_, nullptr);
  std::erase_if(counts_, [](const auto& count) { return count.expired(); });
  auto progress = std::make_shared<MoveProgress>();
  counts_.push_back(progress);
  return progress;
}

std::optional<Reason> Drainer::get_refusal() const {
  if (is_shutting_down())
    return Reason{ReasonCode::kShuttingDown, "the node is shutting down", kRefusalLifetime};
  if (is_draining()) return Reason{ReasonCode::kDraining, "the node is draining"};
  return std::nullopt;
}

void Drainer::start_operation() {
  // An admission node moves or rejects each of its connections anyway.
  const auto is_selected = [this](const SessionHost&) { return moves_connections_; };
  operation_ = std::make_unique<MoveOperation>(
      context_, scheduler_, context_.sessions.select_hosts(is_selected), policy_, MoveCause::kDrain);
  retry_timer_.set_timeout(kDrainRetryInterval);
}

void Drainer::retry_drain() {
  // On an admission node a new operation would select nothing, and only postpone the drain's timeout.
  if (!is_draining() || context_.sessions.is_empty() || context_.self.role != NodeRole::kGateway) return;
  retry_timer_.set_timeout(kDrainRetryInterval);
  if (operation_->is_finished() && targets_.find_available({}, operation_->get_plan()) != nullptr)
    start_operation();
}

}  // namespace hst::server
