#pragma once

#include <algorithm>
#include <map>

#include "edge/resume_token.h"
#include "edge_runtime/tls_context.h"
#include "hst/cluster_file.h"
#include "hst/connector.h"
#include "hst/event_loop.h"
#include "loadtest/history/history.h"
#include "loadtest/report/terminal_result.h"
#include "loadtest/terminals/arrival_process.h"
#include "loadtest/terminals/handshake_pacer.h"
#include "loadtest/terminals/injected_faults.h"
#include "support/units.h"

namespace hst::terminals {

struct EdgeAccess {
  EdgeAccess(edge::TlsContext tls_context, std::vector<Secret> resume_keys)
      : tls(std::move(tls_context)), sealer(std::move(resume_keys)) {}

  std::vector<SocketAddress> addresses;
  edge::TlsContext tls;
  edge::TokenSealer sealer;
};

// What the terminals of one process share: their environment, and the results that they add to.
struct ShardContext {
  EventLoop& loop;
  const scenario::Scenario& scenario;
  const NodeSettings& settings;
  std::vector<ServerAddress> admission_nodes;
  std::map<SocketAddress, scenario::NodeIndex> node_indices;    // By public address.
  std::vector<std::vector<scenario::LinkPeriod>> link_periods;  // By class.
  Secret token_key;
  InjectedFaults faults;
  RandomEngine random;
  std::optional<TimePoint> start_time;
  HandshakePacer handshake_pacer{loop};
  std::unique_ptr<EdgeAccess> edges;  // Null without an edge_count.
  Bytes message_buffer;               // Reused for each message that is written.

  std::vector<Duration> slice_times = report::list_slice_times(scenario);

  report::TerminalResult result;
  history::History history;

  // Negative during the setup logons.
  Duration get_scenario_time(TimePoint time) const {
    return start_time ? time - *start_time : Duration::min();
  }

  // Null outside the scenario's duration.
  report::Interval* find_interval(TimePoint time) {
    const Duration elapsed = get_scenario_time(time);
    if (elapsed < Duration::zero() || elapsed >= scenario.duration) return nullptr;
    return &result.intervals[elapsed * report::kIntervalCount / scenario.duration];
  }

  // Null outside the scenario's duration.
  report::Slice* find_slice(TimePoint time) {
    const auto next = std::ranges::upper_bound(slice_times, get_scenario_time(time));
    if (next == slice_times.begin() || next == slice_times.end()) return nullptr;
    return &result.slices[next - slice_times.begin() - 1];
  }

  // Infinite for kNever, and -1 until the start time is known.
  double get_scenario_seconds(TimePoint time) const {
    if (time == kNever) return std::numeric_limits<double>::infinity();
    return start_time ? to_seconds(time - *start_time) : -1;
  }

  std::string get_node_name(const SocketAddress& address) const {
    const auto node = node_indices.find(address);
    return node != node_indices.end() ? scenario.get_node_name(node->second) : to_string(address);
  }
};

}  // namespace hst::terminals
