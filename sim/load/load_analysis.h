#pragma once

#include "sim/load/load_config.h"
#include "sim/load/load_history.h"
#include "sim/load/load_result.h"

namespace hst::sim {

// The counters of a run at one time.
struct LoadSample {
  TimePoint time;
  std::vector<Duration> cpu_times;  // Of each gateway.
  std::uint64_t datagram_count = 0;
  std::uint64_t socket_drop_count = 0;
  std::uint64_t failover_count = 0;
  std::uint64_t aborted_count = 0;
  std::uint64_t group_change_count = 0;  // Elections and changes of members, on the running nodes.
};

struct LoadPhase {
  std::string name;
  LoadSample begin;
  LoadSample end;
  std::map<std::string, PacketCount> packets;
};

struct LoadRecord {
  static constexpr Duration kSampleInterval = 250ms;

  LoadHistory history;
  std::map<std::string, PacketCount> logon_packets;
  std::vector<LoadSample> samples;
  // The first is the steady one, and the last two are the fault and the tail. Each has whole sample
  // intervals.
  std::vector<LoadPhase> phases;
  TimePoint drain_time = kNever;
  TimePoint kill_time = kNever;
  std::vector<std::size_t> orphaned_terminals;  // The indexes of those that were on the destroyed gateway.
  std::vector<bool> was_on_slow_gateway;        // For each terminal, if there is one.
};

LoadResult analyze_run(const LoadConfig& config, const LoadRecord& record);

}  // namespace hst::sim
