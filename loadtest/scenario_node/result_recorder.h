#pragma once

#include <map>

#include "hst/runtime.h"
#include "loadtest/node_results/node_results.h"
#include "loadtest/scenario_node/timer_set.h"

namespace hst::scenario_node {

// Appends one Server's moves and counters to the runner's results file.
class ResultRecorder {
 public:
  ResultRecorder(Runtime& runtime, Server& server,
                 const node_results::AccountStateCounts& account_state_counts,
                 const std::filesystem::path& path);

  // The next move of `connection` counts from `scheduled_time`, so that a late request is a slow handoff.
  void set_scheduled_time(ConnectionId connection, TimePoint scheduled_time);
  void add_move(const MoveReport& report);
  void flush_results();

 private:
  void flush_periodically();
  node_results::NodeCounters read_counters() const;

  Runtime& runtime_;
  Server& server_;
  const node_results::AccountStateCounts& account_state_counts_;
  node_results::NodeResultsWriter writer_;
  std::map<ConnectionId, TimePoint> scheduled_times_;
  TimerSet timers_;
};

}  // namespace hst::scenario_node
