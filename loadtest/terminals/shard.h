#pragma once

#include <deque>
#include <functional>

#include "loadtest/terminals/workload.h"

namespace hst::terminals {

struct ShardConfig {
  std::uint64_t shard_index = 0;  // Terminal t belongs to shard t % shard_count.
  std::uint64_t shard_count = 1;
  std::uint64_t socket_count = 16'000;
  double logon_rate = 1000;  // Setup logons per second for each admission node, from all shards together.
};

// One process's share of a scenario's terminals: logs them on, runs their workloads, and closes them.
class Shard {
 public:
  Shard(EventLoop& loop, const ClusterConfig& cluster, const scenario::Scenario& scenario,
        const ShardConfig& config);

  // Sets scenario time 0. A restarted shard omits the orders that its predecessor was due to send.
  void start(TimePoint start_time, bool is_restarted);
  // Runs the loop until every terminal has finished, the settle timeout expires or interrupt() is called. The
  // loop must not run afterwards. `ready_callback` runs when the setup logons have finished.
  void run(std::function<void()> ready_callback);
  void interrupt() { context_.result.is_interrupted = true; }

  const report::TerminalResult& get_result() const { return context_.result; }
  const history::History& get_history() const { return context_.history; }

 private:
  void start_setup_logons(TimePoint due_time);
  void stop_terminals(std::size_t first_index);
  TimePoint get_next_order_time() const;

  ShardContext context_;
  double logon_rate_;  // Of this shard.
  std::function<void()> ready_callback_;
  SocketPool sockets_;
  std::deque<Terminal> terminals_;
  std::deque<Workload> workloads_;
  std::deque<Terminal*> waiting_for_logon_;
  std::vector<Terminal*> logging_on_;
  std::vector<Terminal*> stopping_;
  std::vector<std::pair<const Terminal*, TimePoint>> close_leases_;  // With their expiry times.
  bool is_finished_ = false;
};

}  // namespace hst::terminals
