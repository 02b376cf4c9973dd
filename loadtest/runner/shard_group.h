// The proxy processes and the terminal processes of one host.
#pragma once

#include <deque>

#include "loadtest/runner/run_context.h"
#include "loadtest/runner/supervised_process.h"

namespace hst::runner {

// Processes that read the scenario and apply their own events, given the start time. Each prints its
// cumulative counters as lines of the form "WORD NUMBER...".
class ShardGroup {
 public:
  ShardGroup(const RunContext& context, std::string command)
      : context_(context), command_(std::move(command)) {}

  void start_shard(std::size_t shard_index, const std::vector<std::string>& extra_arguments);
  // Also applies to the shards that start later.
  void set_start_time(WallTime start_time);
  // Gives each shard its own core, from `first_core_index` on.
  void pin_to_cores(std::size_t first_core_index);
  void stop_shards();

  bool are_all_ready() const;
  // When the last shard became ready. Empty if one never did.
  std::optional<TimePoint> get_ready_time() const;
  bool have_all_exited() const;
  // The sum of one column of each shard's latest line.
  std::uint64_t sum_counter(std::size_t column) const;

 private:
  struct Shard {
    std::optional<SupervisedProcess> process;
    std::vector<std::uint64_t> counters;
    TimePoint ready_time = kNever;
  };

  const RunContext& context_;
  std::string command_;
  std::string start_line_;  // Empty until the start time is known.
  std::deque<Shard> shards_;
};

// The columns of "progress" lines from `hst terminals` and of the "wire" line from `hst proxy`.
enum TerminalCounter : std::uint8_t {
  kConnected,
  kOrdersSent,
  kOrdersAnswered,
  kHandoffs,
  kFailedConnections
};
enum ProxyCounter : std::uint8_t { kWireDatagrams, kWireDropped, kWireBytes, kWireOverloadDrops };

}  // namespace hst::runner
