// The timed events of a scenario.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "loadtest/scenario/link.h"

namespace hst::scenario {

// Admission nodes come first, then gateways: see Scenario::get_node_name().
using NodeIndex = std::uint32_t;
// Sorted, without duplicates.
using NodeSet = std::vector<NodeIndex>;
// An index into Scenario::classes.
using ClassIndex = std::size_t;
using NodesOrClass = std::variant<NodeSet, ClassIndex>;

// --- Applied by the runner ---

struct Drain {
  NodeSet nodes;
  NodeSet targets;                        // Empty selects every serving gateway.
  Duration duration{};                    // Pacing; 0 is the default pace.
  std::optional<Duration> restart_after;  // Each node exits when drained and restarts after this time.
};

struct Undrain {
  NodeSet nodes;
  NodeSet targets;  // The gateways whose accounts move back. Empty selects `nodes`.
  Duration duration{};
};

struct Move {
  NodesOrClass source;
  // Exactly one of `rate` (total requests per second) and `fraction` (of the source's connections) is set.
  std::optional<double> rate;
  std::optional<double> fraction;
  Duration duration{};  // With `rate` it is positive. With `fraction`, 0 is unpaced.
  NodeSet targets;      // Empty selects every serving gateway.
  std::uint32_t hop_count = 1;
};

struct Kill {
  NodeSet nodes;
};

enum class Disk : std::uint8_t { kKeep, kEmpty, kStale };

// Kills the nodes that are running, then starts all of them.
struct Restart {
  NodeSet nodes;
  Disk disk = Disk::kKeep;
};

struct Pause {
  NodeSet nodes;
  Duration duration{};
};

// Pauses the nodes. Meanwhile another process with a copy of each one's disk has its name and addresses.
struct Clone {
  NodeSet nodes;
  Duration duration{};
};

struct SlowDisk {
  NodeSet nodes;
  Duration sync_delay{};
  Duration duration{};
};

struct LimitCpu {
  static constexpr Duration kMeasurementPeriod = std::chrono::seconds{1};

  NodeSet nodes;
  // Exactly one is set. `load` is the node's CPU usage in kMeasurementPeriod before the event, divided by the
  // limit.
  std::optional<double> core_share;
  std::optional<double> load;
  Duration duration{};
};

struct RefuseHandoffs {
  NodeSet nodes;
  Duration duration{};
};

// Applied by the runner for nodes, and by the terminals for a class.
struct PauseReader {
  NodesOrClass readers;
  Duration duration{};
};

// --- Applied by the proxy ---

struct Cut {
  NodesOrClass from;  // At most one of `from` and `to` is a class.
  NodesOrClass to;
  Duration duration{};
  bool is_one_way = false;
  // The services on each side, whose nodes may then be empty.
  std::vector<std::size_t> from_services;
  std::vector<std::size_t> to_services;
};

struct SetLink {
  std::optional<ClassIndex> class_index;  // Empty selects the server link.
  LinkUpdate link;
  std::optional<Duration> duration;
};

// --- Applied by the terminals ---

struct SetRate {
  ClassIndex class_index = 0;
  double order_rate = 0;
  Duration duration{};  // Length of the linear ramp; 0 is a step.
};

struct Burst {
  ClassIndex class_index = 0;
  std::uint32_t order_count = 0;  // For each connection, spread over `duration`.
  Duration duration{};
  std::uint32_t reply_count = 1;  // Replies to each connection's first order.
};

struct Rebind {
  ClassIndex class_index = 0;
  double fraction = 1;
};

struct Disconnect {
  ClassIndex class_index = 0;
  double fraction = 1;
  bool is_graceful = false;
};

// The terminals send and read no packet, as if their machines were suspended.
struct PauseTerminals {
  ClassIndex class_index = 0;
  double fraction = 1;
  Duration duration{};
};

using Action =
    std::variant<Drain, Undrain, Move, Kill, Restart, Pause, Clone, SlowDisk, LimitCpu, RefuseHandoffs,
                 PauseReader, Cut, SetLink, SetRate, Burst, Rebind, Disconnect, PauseTerminals>;

// Whether `action` is a command of the load test's own server, which another program does not have.
bool needs_scenario_node(const Action& action);

// The value of the key `duration`, or 0.
Duration get_duration(const Action& action);

struct Event {
  Duration at{};  // Since the start time.
  Action action;
  std::string label;  // The action and its subject, such as "drain gateway-[0-1]".
  std::string name;   // If set, the report counts the handoff states that this event met.
  // The services that a Kill, Restart or Pause hits too. Its nodes may then be empty.
  std::vector<std::size_t> services;
};

}  // namespace hst::scenario
