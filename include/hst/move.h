// A move takes a session to another gateway, with as many handoff attempts as that needs.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "hst/events.h"
#include "hst/types.h"

namespace hst {

// How a node moves a set of connections.
struct MovePolicy {
  // The gateways to choose from, by the account's placement. Empty allows all.
  std::vector<std::string> targets;
  double rate = 0;      // Connections started per second. If zero, `duration` paces them.
  Duration duration{};  // The starts are spread evenly over it. Zero selects the default pace.
  // The operation ends this long after the last scheduled start. A draining node then starts another.
  Duration timeout = std::chrono::seconds{30};
  std::string avoided_target;  // Chosen only if no other gateway is available.
};

struct UnmovedConnection {
  ConnectionId id;
  std::string account;
  std::string reason;
};

// A selected connection that its client or the application closed in an orderly way is in no other count.
struct MoveProgress {
  static constexpr std::size_t kMaxListSize = 1000;

  bool is_finished = false;
  std::uint64_t selected_count = 0;
  std::uint64_t moved_count = 0;
  bool is_copying_logs = false;  // A drain has no connection left, and waits until other nodes hold the logs.
  // The rest is set when finished. Each list has the first kMaxListSize connections.
  std::uint64_t unmoved_count = 0;  // Still on the node.
  std::vector<UnmovedConnection> unmoved;
  std::uint64_t lost_count = 0;  // Failed before they moved, or closed by a shutdown or a buffer limit.
  std::vector<UnmovedConnection> lost;
  // A drain has left orders on the node without replacing that copy: with replica_count = 1, or --keep-logs.
  bool has_uncopied_logs = false;
};

enum class MoveCause : std::uint8_t {
  kAdmission,    // From an admission node to the first gateway.
  kDrain,        // A drain, or SIGTERM.
  kRequest,      // `hst ctl move`, or Server::move_sessions().
  kRebalance,    // `hst ctl rebalance`.
  kConvergence,  // The session was not on its account's gateway.
  kAccount,      // Another gateway owns the account's state, and has sessions of it.
  kOverload,     // The controller has found the gateway warm.
};

// The result of one session's move.
struct MoveReport {
  ConnectionId connection;
  std::string_view account;
  MoveCause cause = MoveCause::kRequest;
  // Of the last attempt, but the cancellation of a retry does not replace kRefused. It is also kRefused if no
  // gateway is allowed.
  std::optional<HandoffOutcome> outcome;
  std::string_view target;    // Of the last attempt.
  bool is_confirmed = false;  // The target and the client have confirmed the commit.
  bool is_cancelled = false;  // An undrain or the end of the connection came before a commit.
  // The first attempt started before the handoff that brought the session to this node had settled.
  bool is_overlapped = false;
  TimePoint activation_time;  // When the session arrived on this node.
  TimePoint request_time;
  TimePoint first_attempt_time = kNever;
  TimePoint end_time;
};

}  // namespace hst
