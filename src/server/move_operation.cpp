#include "server/move_operation.h"

#include <algorithm>
#include <ranges>
#include <span>

namespace hst::server {
namespace {

// Handoffs that start together share their wake-ups and peer-link packets, which are most of their cost.
constexpr Duration kMinBatchInterval = std::chrono::milliseconds{5};
// A drain postpones its moves while this many, and this share of all, are in progress. That happens once a
// move takes this share of the drain's time, whether the source, a target, the network or the clients delay
// it.
constexpr std::size_t kMinWindowSize = 24;
constexpr std::size_t kWindowsPerOperation = 32;
// A handoff causes the same work at any RTT, so one that waits longer than this for each round trip fills
// proportionally less of the window.
constexpr Duration kWindowRtt = std::chrono::milliseconds{30};
// A step's link is opened this long before it. Nearly all handshakes finish in that time at 30% loss.
constexpr Duration kLinkLeadTime = std::chrono::milliseconds{300};

double compute_window_share(const ConnectionInfo& info) {
  return to_seconds(kWindowRtt) / to_seconds(std::max(info.min_rtt, kWindowRtt));
}

MovePlan make_plan(const MovePolicy& policy, MoveCause cause, TimePoint last_start_time) {
  return {.cause = cause,
          .targets = {policy.targets.begin(), policy.targets.end()},
          .avoided_target = policy.avoided_target,
          .deadline = last_start_time + policy.timeout};
}

}  // namespace

void count_lost_connection(MoveProgress& progress, const SessionHost& host, const ConnectionEnded& end) {
  const bool is_closed_by_node =
      end.cause == CloseCause::kClosedLocally &&
      (end.reason_code == ReasonCode::kShuttingDown || end.reason_code == ReasonCode::kBufferLimit);
  if (!is_closed_by_node && !is_failure(end.cause)) return;
  if (progress.lost_count++ >= MoveProgress::kMaxListSize) return;
  const std::string_view reason = is_closed_by_node ? to_string(end.reason_code) : to_string(end.cause);
  progress.lost.push_back({host.connection_id, host.state.account, std::string{reason}});
}

MoveOperation::MoveOperation(const Context& context, HandoffScheduler& scheduler,
                             const std::vector<SessionHost*>& hosts, const MovePolicy& policy,
                             MoveCause cause)
    : context_(context),
      scheduler_(scheduler),
      steps_(make_move_schedule(context, hosts, policy, cause)),
      plan_(std::make_shared<MovePlan>(
          make_plan(policy, cause, steps_.empty() ? context.get_time() : steps_.back().time))) {
  if (has_default_pace(policy) && cause != MoveCause::kDrain) burst_time_ = context.get_time();
  results_->progress.selected_count = hosts.size();
  for (SessionHost* host : hosts) host->scheduled_operations.push_back(this);
  advance_schedule();
}

MoveOperation::~MoveOperation() {
  while (next_step_index_ < steps_.size()) take_step();
}

MoveProgress MoveOperation::get_progress() const {
  const MoveProgress& progress = results_->progress;
  if (is_finished()) return progress;
  return {.selected_count = progress.selected_count, .moved_count = progress.moved_count};
}

void MoveOperation::Results::add_result(const SessionHost& host, const MovePlan& plan,
                                        const MoveResult& result) {
  const auto add_unmoved = [&](const std::string& reason) {
    if (progress.unmoved_count++ < MoveProgress::kMaxListSize)
      progress.unmoved.push_back({host.connection_id, host.state.account, reason});
  };
  std::visit(Overloaded{[&](const Moved& moved) {
                          if (!plan.allows_target(moved.target_name))
                            return add_unmoved("a concurrent request moved it to " + moved.target_name);
                          ++progress.moved_count;
                        },
                        [&](const MoveFailed& failure) { add_unmoved(failure.reason); },
                        [&](ConnectionEnded ended) { count_lost_connection(progress, host, ended); }},
             result);
}

SessionHost* MoveOperation::take_step() {
  if (next_step_index_ % SessionTable::kPrefetchCount == 0) {
    context_.sessions.prefetch_sessions(std::span{steps_}.subspan(next_step_index_) |
                                        std::views::take(SessionTable::kPrefetchCount) |
                                        std::views::transform(&MoveStep::handle));
  }
  SessionHost* host = context_.sessions.find_host(steps_[next_step_index_++].handle);
  if (host == nullptr) return nullptr;
  auto& operations = host->scheduled_operations;
  operations.erase(std::remove(operations.begin(), operations.end(), this), operations.end());
  return host;
}

// More moves would not finish sooner, and each of them would freeze its connection for longer.
bool MoveOperation::should_postpone_step() const {
  const MoveStep& step = steps_[next_step_index_];
  const std::size_t window_size = std::max(kMinWindowSize, steps_.size() / kWindowsPerOperation);
  return context_.get_time() < step.latest_time &&
         results_->window_usage >= static_cast<double>(window_size) &&
         step.time != steps_[next_step_index_ - 1].time;
}

void MoveOperation::request_move(const SessionHost& host, TimePoint scheduled_time) {
  const double share =
      compute_window_share(context_.endpoint.get_info(host.handle).value_or(ConnectionInfo{}));
  ++results_->pending_count;
  results_->window_usage += share;
  scheduler_.request_move(
      host, plan_, scheduled_time,
      [results = results_, plan = plan_, share](const SessionHost& finished_host, const MoveResult& result) {
        --results->pending_count;
        results->window_usage -= share;
        results->add_result(finished_host, *plan, result);
      });
}

void MoveOperation::advance_schedule() {
  request_due_moves();
  if (next_step_index_ < steps_.size()) open_upcoming_links();
}

void MoveOperation::open_upcoming_links() {
  const TimePoint end_time = context_.get_time() + kLinkLeadTime - postponement_;
  for (int count = 0; count < HandoffScheduler::kMaxStartsPerIteration && next_link_index_ < steps_.size() &&
                      steps_[next_link_index_].time <= end_time;
       ++count, ++next_link_index_) {
    const SessionHost* host = context_.sessions.find_host(steps_[next_link_index_].handle);
    if (host != nullptr && !scheduler_.try_open_link(*host, *plan_)) return;
  }
}

void MoveOperation::request_due_moves() {
  const TimePoint now = context_.get_time();
  for (int step_count = 0; next_step_index_ < steps_.size(); ++step_count) {
    const MoveStep& step = steps_[next_step_index_];
    const TimePoint time = std::min(step.time + postponement_, step.latest_time);
    if (time > now) return timer_.set_deadline(std::max(time, now + kMinBatchInterval));
    if (step_count == HandoffScheduler::kMaxStartsPerIteration) return timer_.set_deadline(now);
    if (should_postpone_step()) {
      postponement_ = now + kMinBatchInterval - step.time;
      return timer_.set_timeout(kMinBatchInterval);
    }
    if (const SessionHost* host = take_step()) request_move(*host, burst_time_.value_or(time));
  }
}

const MoveOperation& MoveOperations::start_operation(const std::vector<SessionHost*>& hosts,
                                                     const MovePolicy& policy, MoveCause cause,
                                                     Server::MoveCallback callback) {
  entries_.push_back(
      {std::make_unique<MoveOperation>(context_, scheduler_, hosts, policy, cause), std::move(callback)});
  if (hosts.empty()) report_timer_.set_timeout({});
  return *entries_.back().operation;
}

void MoveOperations::report_finished_operations() {
  std::list<Entry> finished_entries;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    if (const auto current = entry++; current->operation->is_finished())
      finished_entries.splice(finished_entries.end(), entries_, current);
  }
  for (const auto& [operation, callback] : finished_entries) {
    if (callback) callback(operation->get_progress());
  }
}

}  // namespace hst::server
