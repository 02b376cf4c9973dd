#pragma once

#include <memory>

#include "apps/node/move_schedule.h"

namespace hst::node {

// One drain, move or rebalance: makes the scheduled requests and counts their results. Destroying it stops
// the schedule, but not the requests in progress.
class MoveOperation {
 public:
  // `policy` supplies the targets and the deadline of `plan`.
  MoveOperation(EventLoop& loop, Mover& mover, std::unique_ptr<MoveSchedule> schedule,
                const MovePolicy& policy, MovePlan plan = {});

  // Makes no further request and ends those in progress.
  void cancel_moves() { plan_->is_cancelled = true; }
  const MovePlan& get_plan() const { return *plan_; }
  bool is_finished() const;
  // An intermediate and the final reply.
  MoveProgress get_counts() const;
  MoveProgress get_result() const;

 private:
  // The Mover's callbacks share it, because they may outlive the operation.
  struct Results {
    void add_result(const Session& session, const MovePlan& plan, const MoveResult& result);

    std::uint64_t pending_count = 0;
    std::uint64_t moved_count = 0;
    std::uint64_t unmoved_count = 0;
    std::vector<UnmovedConnection> unmoved;
  };

  void request_due_moves();

  EventLoop& loop_;
  Mover& mover_;
  std::unique_ptr<MoveSchedule> schedule_;
  std::shared_ptr<MovePlan> plan_;
  std::shared_ptr<Results> results_ = std::make_shared<Results>();
  Timer timer_;
};

}  // namespace hst::node
