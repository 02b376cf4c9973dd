// The ground truth about a venue of real Servers and Connectors.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "hst/events.h"
#include "sim/simulator/coverage.h"
#include "sim/simulator/fault_injector.h"
#include "sim/venue/message_history.h"

namespace hst::sim {

// One logon. Its token is its index in decimal, and its orders are the payload with that index as the key.
struct TerminalHistory {
  std::size_t index = 0;
  std::string account;
  std::optional<Duration> failover_timeout;
  bool is_pipelined = false;
  Duration order_interval{};
  std::uint64_t order_count = 0;
  Duration report_interval{};
  std::uint64_t report_count = 0;

  ConnectionId id;
  bool has_input = false;  // The session of `id` has had some, so any other is from a lost logon.
  std::uint64_t reply_count = 0;
  std::uint64_t fed_count = 0;  // Orders in the feed.
  bool is_connected = false;
  bool has_ended = false;
  // The exact number of orders that were placed. Set by a completion or a final offset.
  std::optional<std::uint64_t> placed_count;
};

// One Session object, from its activation on.
struct SessionHistory {
  const TerminalHistory* terminal;
  HostIndex host;
  TimePoint activation_time;
  TimePoint end_time = kNever;
  std::optional<CloseCause> end_cause;  // Empty after a crash.
  ConnectionId connection;              // A terminal that repeats its logon has several.
  bool is_closed_by_peer = false;       // Its deactivation can follow later.

  bool is_active_at(TimePoint time) const { return activation_time <= time && time < end_time; }
};

struct VenueHistory {
  // What the faults justify, and what the operator's shutdowns do.
  JustifiedFailures get_justified_failures() const {
    JustifiedFailures justified = faults.get_justified_failures();
    justified.may_time_out |= has_shutdown;
    justified.may_lack_final_offset |= has_server_crashed && !is_replicated;
    return justified;
  }

  // Whether a session of `terminal`, or one that shares its account's state, has been on an ejected node.
  bool was_on_ejected_node(const TerminalHistory& terminal) const {
    return std::ranges::any_of(sessions, [&](const SessionHistory& session) {
      const auto entry = ejection_times.find(session.host);
      // The client may not have learned of the session's end.
      return entry != ejection_times.end() && session.end_time > entry->second - 1s &&
             (session.terminal == &terminal ||
              (has_accounts && session.terminal->account == terminal.account));
    });
  }

  // The node may drain without a DrainRequest from now on.
  void record_self_drain(HostIndex node) {
    self_draining_nodes.insert(node);
    undrain_times[node] = kNever;
  }

  const FaultInjector& faults;
  Coverage& coverage;
  std::size_t admission_node_count = 1;
  bool is_replicated = false;
  bool has_accounts = false;
  bool has_messages = false;
  bool has_server_crashed = false;
  bool has_shutdown = false;
  std::map<HostIndex, TimePoint> ejection_times;  // Of each node's first ejection.
  bool may_terminals_finish = false;
  bool has_lost_admission_nodes = false;  // All of them, for good.
  std::deque<TerminalHistory> terminals;
  std::deque<SessionHistory> sessions;
  std::set<ConnectionId> timed_out_connections;  // By their final deactivations.
  // For each node, since when the operator has known that it does not drain; kNever if it may.
  std::vector<TimePoint> undrain_times;
  std::set<HostIndex> self_draining_nodes;
  // For each account, the terminal that has got a reply with each total.
  std::map<std::string, std::map<std::uint64_t, std::size_t>> order_numbers;
  // For each account, the terminal of each of its orders in the feed.
  std::map<std::string, std::vector<std::size_t>> fed_terminals;
  MessageHistory messages;
};

}  // namespace hst::sim
