// An admission node or gateway without I/O. run_server() in hst/runtime.h runs one as a process.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "hst/application.h"
#include "hst/authenticator.h"
#include "hst/directory.h"
#include "hst/endpoint.h"
#include "hst/metrics.h"
#include "hst/node_load.h"
#include "hst/replicated_log.h"

namespace hst {

// The name in the operator's certificate that `hst init` issues.
inline constexpr std::string_view kOperatorName = "operator";
// And that in the consumer's.
inline constexpr std::string_view kConsumerName = "consumer";
// And the alternative name in each edge's.
inline constexpr std::string_view kEdgeName = "edge";

// The values of the cluster file's [node] table that a Server uses.
struct ServerSettings {
  // How long an admission node waits for a logon request, and then for the Authenticator.
  Duration logon_timeout = std::chrono::seconds{20};
  // Orders per second that a node consumes. Empty is unlimited.
  std::optional<double> read_rate_limit;
  // For each session: written bytes that wait for its send buffer or for the end of a freeze.
  std::size_t max_queued_output_size = std::size_t{1} << 20;
  // A gateway rejects further logons of the account. It never refuses a move or a resume for this reason.
  std::size_t max_account_connections = 4096;
  // Like EndpointConfig::max_buffered_bytes, for the connections of one account.
  std::size_t max_account_buffered_bytes = std::size_t{64} << 20;
  // How long a gateway keeps a session whose account belongs on another reachable gateway.
  Duration convergence_delay = std::chrono::seconds{3};
  // Like a terminal's failover_timeout, for an account whose owner does not answer a message.
  Duration message_failover_timeout = std::chrono::seconds{3};
  // Whether the controller moves accounts off a gateway whose orders wait much longer than the others'.
  bool eject_slow_gateways = true;
  // The names in the kClient certificates that may issue control requests and read the feed.
  std::vector<std::string> operators{std::string{kOperatorName}};
  // Those that may only read the feed.
  std::vector<std::string> consumers{std::string{kConsumerName}};
  // Those that may assert a terminal's address and account.
  std::vector<std::string> edges{std::string{kEdgeName}};
};

struct ServerConfig {
  std::string name;  // Must be a member of `directory`, which gives the node's role.
  DirectoryState directory;
  ServerSettings settings;
  // The Server sets application_protocol, state_version, state_validator and the filters. A peer must also
  // pass the peer_key_filter that is set here.
  EndpointConfig endpoint;
  // Required on an admission node. It must outlive the Server.
  Authenticator* authenticator = nullptr;
  // Required. Returns the time that the driver last passed, or will next pass, to Endpoint::advance_time().
  std::function<TimePoint()> clock;
  // A clock that also advances while handlers run, such as read_clock. It bounds the handlers' time in each
  // iteration. By default it is `clock`.
  std::function<TimePoint()> handler_clock;
  LogSource* log_source = nullptr;  // If set, the Server serves the feed. It must outlive the Server.
  // If set, it is the delivery store and the log source, and the Server tells it about the directory, drains
  // and the shutdown. It must outlive the Server.
  ReplicatedLog* replicated_log = nullptr;
  // These two are for `hst ctl status`. See NodeStatus.
  std::uint64_t process_id = 0;
  std::function<double()> get_cpu_load = [] { return 0.0; };
  // Without `replicated_log`, a drain calls it until it returns whether the node's disk may hold orders, as
  // from a run in another role. By default only a gateway with a delivery store holds any.
  std::function<std::optional<bool>()> poll_stored_orders;
};

// For ReplicatedLogConfig::nodes.
std::vector<LogNode> list_log_nodes(const DirectoryState& directory);

enum class NodeState : std::uint8_t { kServing, kDraining, kDrained, kUnreachable };
std::string_view to_string(NodeState state);

struct NodeStatus;  // See hst/control.h.

// One thread uses it. It is deterministic, given ServerConfig::clock and EndpointConfig::random_source.
class Server {
 public:
  using MoveCallback = std::function<void(const MoveProgress&)>;

  // `application` must outlive the Server. Throws Error if `config` is invalid.
  Server(ServerConfig config, Application& application);
  // Calls no handler, like a crash.
  ~Server();
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  // --- Application ---

  // The activated sessions on this node, frozen ones included. A session is destroyed after its
  // handle_deactivation(), which never runs inside a call of the application. Null or empty means that the
  // session has left. The caller may change a session that it has found, so its state is logged again.
  Session* find_session(SessionId id) const;
  std::vector<Session*> find_sessions(std::string_view account) const;
  // It logs nothing.
  std::vector<const Session*> get_sessions() const;
  // Null unless this node owns the account. The caller may change it, so its state is logged again.
  Account* find_account(std::string_view name) const;
  // Creates the account soon unless it exists, like one of Application::list_permanent_accounts(). From now
  // on, this node's messages to it wait for that. Throws Error if `name` is invalid.
  void create_account(const std::string& name);
  // Moves sessions as `hst ctl move` does; those of one account start together. They stay on their target
  // until a drain or rebalance. `callback` runs once, later, with the result.
  void move_sessions(const std::vector<SessionId>& sessions, const MovePolicy& policy,
                     MoveCallback callback = {});
  bool is_moving(SessionId id) const;
  std::size_t get_pending_move_count() const;
  const ClusterNode& get_node() const;
  // Its nodes are valid until the next change of the directory.
  const Directory& get_directory() const;
  NodeState get_state() const;
  // False while a replicated log has no quorum, as just after the start. The node then takes no connection.
  bool can_commit() const;
  // Terminal connections that this node owns.
  std::size_t get_connection_count() const;
  TimePoint get_time() const;

  // --- Driver ---

  // Drive it as hst/endpoint.h describes, and pass each of its events to handle_event().
  Endpoint& get_endpoint();
  void handle_event(const Event& event);
  // Runs timers and queued work. Call it in each iteration, after the events and before poll_transmit().
  void run_due_work();
  // When run_due_work() has something to do. The Endpoint has a deadline of its own.
  TimePoint get_next_deadline() const;

  // --- Operation ---

  // Call it after run_due_work(). Returns a load that is due to be sent to the controller.
  std::optional<NodeLoad> poll_load();
  // The answer to a StatusRequest with default values.
  NodeStatus get_status() const;
  // Applies the controller's answer to those reports. A draining node ignores it.
  void shed_load(const ShedLoad& request);
  // Only members are peers. A change of this node's drain mark starts or ends a drain.
  void set_directory(DirectoryState state);
  // Like set_directory(). An override or a revocation costs only the time for the sessions that it concerns.
  // Returns whether an override in `change` concerns an account with sessions on this node.
  bool apply_directory_change(const DirectoryChange& change);
  // Refuses new connections and moves all away, until end_drain(). Replaces a drain in progress.
  void start_drain(const MovePolicy& policy = {});
  void end_drain();
  // While it is low, a gateway drains, but still takes logons, because every other gateway may be low too.
  // Call it periodically: it does not override another drain, and end_drain() ends this one too.
  void set_disk_space_low(bool is_low);
  // Aborts the peer links, and the connections of operators and consumers, whose certificates have expired by
  // `wall_time`. Call it periodically.
  void close_expired_connections(std::chrono::sys_seconds wall_time);
  // Drains for as long as another gateway may take a connection, and then calls close_connections().
  void start_shutdown();
  // Closes every connection and a replicated log, and waits briefly for the peers to confirm that.
  void close_connections();
  // Empty until either call has finished. Then the number of terminal connections that had to be closed.
  std::optional<std::size_t> get_shutdown_result() const;
  // Deactivates every session with kFenced. Call it once ReplicatedLog::needs_restart(), and then destroy the
  // server.
  void abandon_sessions();
  void collect_metrics(MetricWriter& writer) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hst
