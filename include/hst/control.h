// The control protocol: one JSON object per line, on an HST connection to a node's own port whose client
// holds an operator's certificate. A node starts requests in order, and several may be in progress at once.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "hst/credentials.h"
#include "hst/feed_service.h"
#include "hst/server.h"

namespace hst {

inline constexpr Duration kControlProgressInterval = std::chrono::milliseconds{250};

// --- Requests that are answered with MoveProgress: at once, every kControlProgressInterval, and at the end.

// Moves all connections away, and finishes when the node is drained or the timeout expires. Until
// UndrainRequest it refuses logons and handoffs, and moves on what remains or resumes. Control connections
// delay no drain.
struct DrainRequest {
  MovePolicy policy;
  // The drain starts when the node has a drain mark, so that it also knows the marks of the same command. A
  // node with a mark is drained only when other nodes hold all its logs.
  bool awaits_drain_mark = false;
};

// Moves connections to another gateway. If this node is the only target, they count as moved.
struct MoveRequest {
  std::vector<std::string> accounts;  // If empty, every account.
  MovePolicy policy;
};

// Moves each connection whose placement is another gateway, provided that the policy's targets allow it.
struct RebalanceRequest {
  bool is_dry_run = false;  // Only reports selected_count.
  MovePolicy policy;
};

// --- Requests that can get an unfinished MoveProgress before Acknowledged.

// Acknowledged waits for the handoffs in progress, which a following rebalance would otherwise miss.
struct UndrainRequest {};

// For Application::handle_command(). Answered with ApplicationReply instead of Acknowledged.
struct ApplicationRequest {
  std::string text;
};

// --- Requests that are answered once.

// Answered with NodeStatus.
struct StatusRequest {
  std::string account_prefix;       // Restricts connection_count to these accounts.
  std::uint64_t account_limit = 0;  // The maximum size of busiest_accounts.
  Incarnation queried_log;
};

// Answered with AccountLocation.
struct LocateRequest {
  std::string account;
};

// Answered with SessionPage. The pages are no snapshot: each session that stays is in exactly one.
struct SessionsRequest {
  std::uint64_t first_index = 0;  // Zero, or the previous page's `next_index`.
  std::string account_prefix;
};

// Answered with Disconnected.
struct DisconnectRequest {
  std::string account;
};

// Calls ReplicatedLog::force_recovery(). Answered with RecoveredLogs.
struct RecoverRequest {
  std::string owner_name;
  std::vector<std::string> running_nodes;  // Those that the operator reaches, and that have a working disk.
};

struct ControlRequest {
  using Body =
      std::variant<StatusRequest, LocateRequest, DrainRequest, UndrainRequest, MoveRequest, RebalanceRequest,
                   RecoverRequest, ApplicationRequest, DisconnectRequest, SessionsRequest>;
  std::uint64_t id = 0;
  Body body;
};

// --- Replies

struct Acknowledged {};

struct RequestFailed {
  std::string reason;
};

struct ApplicationReply {
  std::string text;
};

struct AccountLoad {
  std::string account;
  double order_rate = 0;
};

struct NodeStatus {
  std::uint64_t pid = 0;
  NodeState state = NodeState::kServing;
  std::uint64_t connection_count = 0;  // Terminal connections that the node owns.
  double order_rate = 0;               // Per second, over the last few seconds.
  Duration order_delay{};              // As in NodeLoad, of the last second.
  std::vector<AccountLoad> busiest_accounts;
  ReplicationStatus replication;         // Its `log` is zero without replication.
  std::uint64_t queried_generation = 0;  // ReplicatedLog::get_newest_generation() of `queried_log`.
  std::vector<FeedConsumerStatus> consumers;
  Duration retained_duration{};  // FeedService::get_retained_duration().
  std::string program_version;
  std::uint64_t start_id = 0;  // Differs after a restart, even if `pid` does not.
  // The next three cover the last few seconds.
  double cpu_load = 0;            // Of the event loop's thread. It is saturated at 1.
  Duration mean_order_latency{};  // From an order's arrival until it is saved. Zero without orders.
  Duration p99_order_latency{};   // Rounded up to a bound of DurationHistogram, if one is higher.
};

struct LocatedConnection {
  ConnectionId id;
  Epoch epoch;
  std::string client_address;
  Duration rtt{};
  double loss_rate = 0;
};

struct ListedSession {
  std::string account;
  LocatedConnection connection;
  double order_rate = 0;
  std::uint64_t unsaved_size = 0;  // Of the output that the terminal has not confirmed.
  bool is_resumable = false;
  Duration age{};  // Since its activation on this node.
};

struct SessionPage {
  std::vector<ListedSession> sessions;  // It may be empty before the last page.
  std::uint64_t next_index = 0;         // Zero in the last page.
};

// A handoff attempt from the node, or a resume at it.
struct PastAttempt {
  ConnectionId connection;
  std::string source;  // For a resume, the lost owner.
  std::string target;
  std::string outcome;  // A HandoffOutcome, or "resumed".
  std::string reason;
  Duration wait_duration{};     // Since the move was requested, earlier attempts included.
  Duration prepare_duration{};  // Until the freeze.
  Duration freeze_duration{};   // For a resume, since the lost owner fell silent.
  Duration age{};
};

struct Disconnected {
  std::uint64_t connection_count = 0;
};

struct AccountLocation {
  std::vector<LocatedConnection> connections;
  std::vector<PastAttempt> attempts;
  bool owns_state = false;  // The node has the account's Account.
};

struct RecoveredLogs {
  std::vector<Incarnation> logs;  // Their seals are in progress.
};

struct ControlReply {
  using Body = std::variant<Acknowledged, RequestFailed, NodeStatus, AccountLocation, MoveProgress,
                            ApplicationReply, RecoveredLogs, Disconnected, SessionPage>;
  std::uint64_t id = 0;  // That of the request.
  Body body;
};

// Whether every member of the node's log group is current. True without replication.
bool has_complete_log_group(const NodeStatus& status);
bool is_operator(const PeerIdentity& peer, const ServerSettings& settings = {});
// An operator or a consumer.
bool may_read_feed(const PeerIdentity& peer, const ServerSettings& settings);
bool is_edge(const PeerIdentity& peer, const ServerSettings& settings);
// Throws Error if a value is out of range.
void check_move_policy(const MovePolicy& policy);

// The value of its "type" field.
std::string_view get_request_type(const ControlRequest& request);
// Lines exclude the newline. The decoders throw Error, also for a value that is out of range.
std::string encode_control_request(const ControlRequest& request);
std::string encode_control_reply(const ControlReply& reply);
ControlRequest decode_control_request(std::string_view line);
ControlReply decode_control_reply(std::string_view line);

}  // namespace hst
