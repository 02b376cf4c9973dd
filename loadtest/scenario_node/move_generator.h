#pragma once

#include <memory>
#include <random>

#include "loadtest/scenario_node/commands.h"
#include "loadtest/scenario_node/result_recorder.h"

namespace hst::scenario_node {

// Executes the move commands.
class MoveGenerator {
 public:
  MoveGenerator(EventLoop& loop, Server& server, ResultRecorder& results)
      : server_(server), results_(results), timers_(loop) {}

  // `callback` runs when the first hop of each move has ended.
  void start_moves(const MoveOnce& command, Server::MoveCallback callback);
  void start_moves(const MoveContinuously& command, Server::MoveCallback callback);

 private:
  struct Schedule;

  bool is_only_target(const MoveSelection& selection) const;
  std::vector<SessionId> select_in_random_order(const MoveSelection& selection);
  double draw_rounding_offset();
  void run_due_steps(const std::shared_ptr<Schedule>& schedule);
  void select_candidates(Schedule& schedule);
  bool move_candidate(const std::shared_ptr<Schedule>& schedule);

  Server& server_;
  ResultRecorder& results_;
  std::mt19937_64 random_generator_{std::random_device{}()};
  TimerSet timers_;
};

}  // namespace hst::scenario_node
