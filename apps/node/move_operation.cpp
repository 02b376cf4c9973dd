#include "apps/node/move_operation.h"

namespace hst::node {
namespace {

// Bounds the work of one loop iteration at any rate.
constexpr int kMaxStepsPerIteration = 256;
// Handoffs that start together share their wake-ups and peer-link packets, which are most of their cost.
constexpr Duration kMinBatchInterval = std::chrono::milliseconds{5};

}  // namespace

MoveOperation::MoveOperation(EventLoop& loop, Mover& mover, std::unique_ptr<MoveSchedule> schedule,
                             const MovePolicy& policy, MovePlan plan)
    : loop_(loop),
      mover_(mover),
      schedule_(std::move(schedule)),
      plan_(std::make_shared<MovePlan>(std::move(plan))),
      timer_(loop, [this] { request_due_moves(); }) {
  plan_->targets = {policy.targets.begin(), policy.targets.end()};
  plan_->deadline = schedule_->get_end_time() + policy.timeout;
  request_due_moves();
}

bool MoveOperation::is_finished() const {
  return results_->pending_count == 0 && (plan_->is_cancelled || schedule_->get_next_time() == kNever);
}

MoveProgress MoveOperation::get_counts() const {
  return {.selected_count = schedule_->get_selected_count(), .moved_count = results_->moved_count};
}

MoveProgress MoveOperation::get_result() const {
  MoveProgress progress = get_counts();
  progress.is_finished = true;
  progress.unmoved_count = results_->unmoved_count;
  progress.unmoved = results_->unmoved;
  return progress;
}

void MoveOperation::Results::add_result(const Session& session, const MovePlan& plan,
                                        const MoveResult& result) {
  const auto add_unmoved = [&](const std::string& reason) {
    if (unmoved_count++ < kMaxUnmovedConnections)
      unmoved.push_back({session.connection_id, session.state.account, reason});
  };
  --pending_count;
  std::visit(
      Overloaded{[&](const Moved& moved) {
                   if (!plan.allows_target(moved.target_name)) {
                     return add_unmoved("a concurrent request moved it to " + moved.target_name);
                   }
                   ++moved_count;
                 },
                 [&](const MoveFailed& failure) { add_unmoved(failure.reason); }, [](ConnectionEnded) {}},
      result);
}

void MoveOperation::request_due_moves() {
  if (plan_->is_cancelled) return;
  const auto record_result = [results = results_, plan = plan_](const Session& session,
                                                                const MoveResult& result) {
    results->add_result(session, *plan, result);
  };
  for (int step_count = 0; step_count < kMaxStepsPerIteration; ++step_count) {
    if (schedule_->get_next_time() > loop_.get_time()) break;
    const TimePoint request_time = schedule_->get_request_time();
    if (const Session* session = schedule_->take_step()) {
      ++results_->pending_count;
      mover_.request_move(*session, plan_, request_time, record_result);
    }
  }
  timer_.set_deadline(std::max(schedule_->get_next_time(), loop_.get_time() + kMinBatchInterval));
}

}  // namespace hst::node
