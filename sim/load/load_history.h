// What the programs of a load run record. All times are the simulation's.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "hst/move.h"
#include "sim/simulator/network.h"

namespace hst::sim {

struct OrderRecord {
  TimePoint scheduled_time;
  TimePoint answer_time = kNever;
};

// From one RTT before the first HandoffPreparing until the commit, as `hst terminals` measures it.
struct HandoffWindow {
  static constexpr Duration kTail = 100ms;  // Orders count for this much longer.

  TimePoint begin_time;
  TimePoint end_time = kNever;
};

// Of a terminal's first failover.
struct FailoverRecord {
  TimePoint final_offset_time = kNever;
  TimePoint resume_time = kNever;
};

struct TerminalRecord {
  std::size_t index = 0;  // Its account starts with it. Within a class, the order rate falls with it.
  std::size_t class_index = 0;
  std::uint64_t seed = 0;
  Duration rtt{};
  double order_rate = 0;
  double report_rate = 0;
  HostIndex gateway = kAnyHost;  // That of the last activation.
  bool is_connected = false;
  Duration logon_duration{};
  std::vector<OrderRecord> orders;
  std::vector<HandoffWindow> handoffs;
  FailoverRecord failover;
};

struct MoveRecord {
  MoveCause cause;
  TimePoint request_time;
  TimePoint end_time;
  bool is_committed = false;
  bool is_confirmed = false;
};

struct LoadHistory {
  std::size_t terminals_per_account = 0;  // As in LoadConfig.
  std::deque<TerminalRecord> terminals;
  std::vector<MoveRecord> moves;
  TimePoint order_end_time = kNever;
  std::size_t connected_count = 0;
  std::size_t unanswered_count = 0;
  std::size_t failover_count = 0;
  std::size_t failure_count = 0;  // Terminals that could not resume.
  std::size_t aborted_count = 0;  // Handoff attempts that a terminal saw.
};

}  // namespace hst::sim
