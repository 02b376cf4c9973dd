#pragma once

#include <list>
#include <memory>

#include "server/handoff_scheduler.h"
#include "server/move_schedule.h"

namespace hst::server {

// Adds `host` to the lost connections of `progress` unless its client or the application chose `end`.
void count_lost_connection(MoveProgress& progress, const SessionHost& host, const ConnectionEnded& end);

// One drain, move or rebalance: makes the scheduled requests and counts their results. Destroying it stops
// the schedule, but not the requests in progress.
class MoveOperation {
 public:
  MoveOperation(const Context& context, HandoffScheduler& scheduler, const std::vector<SessionHost*>& hosts,
                const MovePolicy& policy, MoveCause cause);
  ~MoveOperation();

  const MovePlan& get_plan() const { return *plan_; }
  bool is_finished() const { return results_->pending_count == 0 && next_step_index_ == steps_.size(); }
  // The lists are empty until is_finished().
  MoveProgress get_progress() const;
  // `host` has ended, or left for another request, before its step.
  void handle_early_close(const SessionHost& host, const MoveResult& result) {
    results_->add_result(host, *plan_, result);
  }

 private:
  // The HandoffScheduler's callbacks share it, because they may outlive the operation.
  struct Results {
    void add_result(const SessionHost& host, const MovePlan& plan, const MoveResult& result);

    std::uint64_t pending_count = 0;
    double window_usage = 0;  // The pending requests, of which a distant client's counts as a fraction.
    MoveProgress progress{.is_finished = true};
  };

  // Returns null if the step's connection has ended.
  SessionHost* take_step();
  bool should_postpone_step() const;
  void request_move(const SessionHost& host, TimePoint scheduled_time);
  void advance_schedule();
  void open_upcoming_links();
  void request_due_moves();

  const Context& context_;
  HandoffScheduler& scheduler_;
  std::vector<MoveStep> steps_;
  std::size_t next_step_index_ = 0;
  std::size_t next_link_index_ = 0;      // Of the first step whose link has not been opened.
  std::optional<TimePoint> burst_time_;  // If set, all moves count as requested at that time.
  Duration postponement_{};  // Of all remaining steps, because catching up would renew the overload.
  std::shared_ptr<MovePlan> plan_;
  std::shared_ptr<Results> results_ = std::make_shared<Results>();
  Timer timer_{context_.timers, [this] { advance_schedule(); }};
};

// The operations that an operator or the application has started.
class MoveOperations {
 public:
  MoveOperations(const Context& context, HandoffScheduler& scheduler)
      : context_(context), scheduler_(scheduler) {}

  // The result is valid until `callback`, which may be empty, runs.
  const MoveOperation& start_operation(const std::vector<SessionHost*>& hosts, const MovePolicy& policy,
                                       MoveCause cause, Server::MoveCallback callback);
  // Call it once in each iteration.
  void report_finished_operations();

 private:
  struct Entry {
    std::unique_ptr<MoveOperation> operation;
    Server::MoveCallback callback;
  };

  const Context& context_;
  HandoffScheduler& scheduler_;
  std::list<Entry> entries_;
  Timer report_timer_{context_.timers, [this] { report_finished_operations(); }};
};

}  // namespace hst::server
