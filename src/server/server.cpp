#include "hst/server.h"

#include <bit>

#include "server/account_keeper.h"
#include "server/event_router.h"
#include "server/load_shedder.h"
#include "server/message_service.h"
#include "server/session_end_router.h"
#include "server/shutdown.h"
#include "support/errors.h"

namespace hst {
namespace {

using server::SessionHost;

// Bounds the memory that a client can occupy before it has shown a token.
constexpr std::size_t kAdmissionBufferSize = std::size_t{64} << 10;
// Beyond max_connections, so that an operator can still drain a full node.
constexpr std::size_t kReservedConnectionCount = 64;

ClusterNode check_config(const ServerConfig& config, const Directory& directory) {
  const ClusterNode* node = directory.find_node(config.name);
  if (node == nullptr) throw_invalid_input("ServerConfig::directory has no member {:?}", config.name);
  if (!config.clock) throw_invalid_input("ServerConfig::clock is required");
  if (node->role == NodeRole::kAdmission && config.authenticator == nullptr)
    throw_invalid_input("ServerConfig::authenticator is required for the admission node {}", config.name);
  return *node;
}

std::uint64_t generate_seed(const EndpointConfig& config) {
  std::array<std::uint8_t, sizeof(std::uint64_t)> bytes{};
  config.random_source(bytes);
  return std::bit_cast<std::uint64_t>(bytes);
}

bool has_visible_session(const SessionHost& host) { return host.is_activated() && host.is_owned(); }

// The caller may change the state of a session that it has looked up.
Session* expose_session(SessionHost* host) {
  if (host == nullptr || !has_visible_session(*host)) return nullptr;
  if (host->changes) host->session->mark_state_changed();
  return host->session.get();
}

}  // namespace

// The components, each after those that it uses.
class Server::Implementation {
 public:
  Implementation(ServerConfig server_config, Application& server_application)
      : config(std::move(server_config)), application(server_application) {}

  EndpointConfig make_endpoint_config() {
    EndpointConfig result = config.endpoint;
    const ApplicationProtocol protocol = application.get_protocol();
    result.application_protocol = protocol.name;
    result.state_version = protocol.state_version;
    // The other further connections take resumes, and logons that need a rejection.
    result.max_connections += 2 * kReservedConnectionCount;
    result.reserved_connection_count = kReservedConnectionCount;
    result.max_application_state_size += config.settings.max_queued_output_size;
    if (self.role == NodeRole::kAdmission) result.max_accepted_receive_buffer_size = kAdmissionBufferSize;
    result.state_validator = [this](ConnectionHandle handle, const HandoffActivated& activated) {
      return router.validate_state(handle, activated);
    };
    result.deferred_close_handler = [this](ConnectionHandle handle, const Reason& reason) {
      return disconnector.handle_deferred_close(handle, reason);
    };
    result.account_reader = server::decode_session_account;
    result.peer_filter = [this](const std::string& name) { return directory.find_node(name) != nullptr; };
    result.public_address_selector = std::bind_front(&Directory::select_public_address, &directory);
    result.peer_key_filter = [this](const std::string& fingerprint) {
      const auto& filter = config.endpoint.peer_key_filter;
      return !directory.is_key_revoked(fingerprint) && (!filter || filter(fingerprint));
    };
    result.recording_filter = [this](const PeerIdentity& peer) {
      return !may_read_feed(peer, config.settings);
    };
    return result;
  }

  void close_revoked_links() {
    endpoint.apply_peer_filter();
    control.close_revoked_connections();
  }

  void follow_directory() {
    close_revoked_links();
    if (ReplicatedLog* log = config.replicated_log) log->set_nodes(list_log_nodes(directory.get_state()));
    control.start_marked_drains();
    drainer.follow_drain_mark();
    accounts.handle_directory_change();
    for (SessionHost* host : sessions.select_hosts(&SessionHost::is_owned)) check_session(*host);
  }

  void check_session(SessionHost& host) {
    disconnector.check_revocation(host);
    reconciler.check_placement(host);
  }

  // Returns whether the account has a session.
  bool check_account(const std::string& account) {
    accounts.handle_override_change(account);
    const std::vector<SessionHost*> hosts = sessions.find_hosts(account);
    for (SessionHost* host : hosts) {
      if (host->is_owned()) check_session(*host);
    }
    return !hosts.empty();
  }

  ServerConfig config;
  Application& application;
  Directory directory{std::move(config.directory)};
  const ClusterNode self = check_config(config, directory);
  server::TimerQueue timers{config.clock};
  Endpoint endpoint{make_endpoint_config(), timers.get_time()};
  std::mt19937_64 random_generator{generate_seed(config.endpoint)};
  server::ServerMetrics metrics;
  server::SessionTable sessions;
  server::AttemptHistory attempts;
  const server::Context context{self,        config.settings, config.endpoint,  directory,
                                application, endpoint,        timers,           sessions,
                                metrics,     attempts,        random_generator, config.replicated_log,
                                accounts,    session_ends,    messages};
  const std::unique_ptr<server::MessageService> messages =
      config.replicated_log == nullptr
          ? nullptr
          : std::make_unique<server::MessageService>(
                context, config.handler_clock ? config.handler_clock : config.clock);
  server::SessionRunner runner{context, config.handler_clock ? config.handler_clock : config.clock};
  server::SessionEndRouter session_ends{context, runner.get_finalizer()};
  server::TargetSelector targets{context};
  server::HandoffScheduler scheduler{context, targets};
  server::MoveOperations operations{context, scheduler};
  server::Admission admission{context, scheduler, config.authenticator};
  server::Drainer drainer{context, scheduler, targets};
  server::AccountKeeper accounts{context, runner, scheduler, drainer};
  server::PlacementReconciler reconciler{context, targets, scheduler, drainer, operations};
  server::LoadShedder shedder{context, scheduler, drainer, operations};
  const server::Disconnector disconnector{context, runner};
  server::ControlService control{context, config, targets, scheduler, drainer, operations, disconnector};
  const server::EventRouter router{context, runner,     targets, scheduler,   admission,
                                   drainer, reconciler, control, disconnector};
  server::Shutdown shutdown{context, targets, scheduler, drainer, control, runner};
};

std::vector<LogNode> list_log_nodes(const DirectoryState& directory) {
  std::vector<LogNode> nodes;
  for (const ClusterNode& node : directory.members) {
    const SocketAddress host{.ip = node.control_address.ip};
    nodes.push_back({.name = node.name,
                     .peer_address = node.peer_address,
                     .public_address = node.public_address,
                     .failure_domain = node.failure_domain.empty() ? to_string(host) : node.failure_domain,
                     .is_draining = directory.drain_marks.contains(node.name),
                     .keeps_logs = directory.drain_marks.contains(make_keep_logs_mark(node.name)),
                     .is_ejected = directory.drain_marks.contains(make_ejection_mark(node.name))});
  }
  return nodes;
}

Server& Application::get_server() const {
  if (server_ == nullptr)
    throw_invalid_input("Application::get_server() was called without a running Server");
  return *server_;
}

Server::Server(ServerConfig config, Application& application) {
  if (config.replicated_log != nullptr) {
    config.endpoint.delivery_store = config.replicated_log;
    config.log_source = &config.replicated_log->get_source();
  }
  implementation_ = std::make_unique<Implementation>(std::move(config), application);
  implementation_->drainer.follow_drain_mark();
  application.server_ = this;
  application.handle_start();
}

Server::~Server() { implementation_->application.server_ = nullptr; }

Session* Server::find_session(SessionId id) const {
  return expose_session(implementation_->sessions.find_host(id));
}

std::vector<Session*> Server::find_sessions(std::string_view account) const {
  std::vector<Session*> sessions;
  for (SessionHost* host : implementation_->sessions.find_hosts(account)) {
    if (Session* session = expose_session(host)) sessions.push_back(session);
  }
  return sessions;
}

std::vector<const Session*> Server::get_sessions() const {
  std::vector<const Session*> sessions;
  for (const SessionHost* host : implementation_->sessions.select_hosts(has_visible_session))
    sessions.push_back(host->session.get());
  return sessions;
}

Account* Server::find_account(std::string_view name) const {
  Account* account = implementation_->accounts.find_account(name);
  if (account != nullptr) account->mark_state_changed();
  return account;
}

void Server::create_account(const std::string& name) {
  if (!implementation_->messages) throw_invalid_input("the account {:?} needs a replicated log", name);
  implementation_->messages->create_account(name, /*is_urgent=*/true);
}

void Server::move_sessions(const std::vector<SessionId>& sessions, const MovePolicy& policy,
                           MoveCallback callback) {
  check_move_policy(policy);
  std::vector<SessionHost*> hosts;
  for (const SessionId id : std::set(sessions.begin(), sessions.end())) {
    SessionHost* host = implementation_->sessions.find_host(id);
    if (host != nullptr && host->is_owned()) hosts.push_back(host);
  }
  implementation_->operations.start_operation(hosts, policy, MoveCause::kRequest, std::move(callback));
}

bool Server::is_moving(SessionId id) const {
  const SessionHost* host = implementation_->sessions.find_host(id);
  return host != nullptr && implementation_->scheduler.has_request(*host);
}

std::size_t Server::get_pending_move_count() const { return implementation_->scheduler.get_request_count(); }

const ClusterNode& Server::get_node() const { return implementation_->self; }

const Directory& Server::get_directory() const { return implementation_->directory; }

NodeState Server::get_state() const { return implementation_->control.get_node_state(); }

bool Server::can_commit() const { return implementation_->context.can_commit(); }

std::size_t Server::get_connection_count() const { return implementation_->sessions.get_owned_count(); }

TimePoint Server::get_time() const { return implementation_->timers.get_time(); }

Endpoint& Server::get_endpoint() { return implementation_->endpoint; }

void Server::handle_event(const Event& event) { implementation_->router.handle_event(event); }

void Server::run_due_work() {
  Implementation& parts = *implementation_;
  parts.admission.apply_results();
  parts.accounts.run_due_work();
  parts.session_ends.run_due_work();
  if (parts.messages) parts.messages->run_due_work();
  parts.timers.run_due_timers();
  parts.runner.run_queued_turns();
  parts.metrics.order_latency.update_batches(parts.endpoint, get_time());
  parts.scheduler.start_attempts();
  parts.operations.report_finished_operations();
  parts.control.run_due_work();
  parts.shutdown.advance_phase();
}

TimePoint Server::get_next_deadline() const {
  const Implementation& parts = *implementation_;
  if (parts.runner.has_queued_turns() || parts.admission.has_results() || parts.accounts.has_due_work() ||
      parts.session_ends.has_due_work() || parts.scheduler.can_start_attempt())
    return get_time();
  return std::min({parts.timers.get_next_deadline(), parts.control.get_next_deadline(),
                   parts.messages ? parts.messages->get_next_deadline() : kNever});
}

std::optional<NodeLoad> Server::poll_load() {
  server::ServerMetrics& metrics = implementation_->metrics;
  const std::optional<Duration> delay =
      metrics.order_latency.poll_delay(implementation_->endpoint, get_time());
  if (!delay) return std::nullopt;
  const auto handoffs = metrics.attempts_by_outcome.find(to_string(HandoffOutcome::kCommitted));
  NodeLoad load{*delay, metrics.order_rate.get_rate(get_time()), implementation_->endpoint.get_queue_delay(),
                handoffs == metrics.attempts_by_outcome.end() ? 0 : handoffs->second};
  load.has_pending_moves = get_pending_move_count() > 0;
  const ReplicatedLog* log = implementation_->config.replicated_log;
  const LogGroup* group = log != nullptr ? log->find_group(log->get_incarnation()) : nullptr;
  if (*delay >= kMinWarmDelay && group != nullptr) {
    for (const LogMember& member : group->members) {
      if (member.name != get_node().name) load.members.push_back(member.name);
    }
  }
  return load;
}

void Server::shed_load(const ShedLoad& request) { implementation_->shedder.handle_request(request); }

NodeStatus Server::get_status() const { return implementation_->control.get_status({}); }

void Server::set_directory(DirectoryState state) {
  implementation_->directory = Directory{std::move(state)};
  implementation_->follow_directory();
}

bool Server::apply_directory_change(const DirectoryChange& change) {
  Implementation& parts = *implementation_;
  parts.directory.apply_change(change);
  if (change.members || !change.drain_marks.empty()) parts.follow_directory();
  const std::string account_prefix = make_account_revocation("");
  bool has_key_revocation = false;
  for (const auto& [entry, is_revoked] : change.revocations) {
    if (entry.starts_with(account_prefix)) {
      parts.check_account(unescape_account(entry.substr(account_prefix.size())));
    } else {
      has_key_revocation = true;
    }
  }
  if (has_key_revocation) parts.close_revoked_links();
  bool has_sessions = false;
  for (const auto& [account, gateway] : change.overrides)
    has_sessions |= parts.check_account(unescape_account(account));
  return has_sessions;
}

void Server::start_drain(const MovePolicy& policy) {
  check_move_policy(policy);
  implementation_->drainer.start_drain(policy);
}

void Server::end_drain() { implementation_->drainer.end_drain(); }

void Server::set_disk_space_low(bool is_low) { implementation_->drainer.set_disk_space_low(is_low); }

void Server::close_expired_connections(std::chrono::sys_seconds wall_time) {
  implementation_->endpoint.close_expired_links(wall_time);
  implementation_->control.close_expired_connections(wall_time);
}

void Server::start_shutdown() { implementation_->shutdown.start_drain(); }

void Server::close_connections() { implementation_->shutdown.start_immediate_stop(); }

void Server::abandon_sessions() { implementation_->shutdown.abandon_sessions(); }

std::optional<std::size_t> Server::get_shutdown_result() const {
  return implementation_->shutdown.get_result();
}

void Server::collect_metrics(MetricWriter& writer) const {
  std::map<std::string_view, std::uint64_t> states;
  for (const NodeState state : {NodeState::kServing, NodeState::kDraining, NodeState::kDrained})
    states[to_string(state)] = state == get_state() ? 1 : 0;
  writer.write_values("hst_node_state", "1 for the node's current state.", "state", states);
  writer.write_value("hst_connections", "Terminal connections that the node owns.", get_connection_count());
  writer.write_value("hst_accounts", "Accounts whose state the node owns.",
                     implementation_->accounts.get_count());
  writer.write_value("hst_pending_handoff_requests", "Handoff requests in progress.",
                     get_pending_move_count());
  implementation_->metrics.collect_metrics(writer);
  server::collect_transport_metrics(writer, implementation_->endpoint.get_statistics());
  if (const ReplicatedLog* log = implementation_->config.replicated_log)
    server::collect_replication_metrics(writer, log->get_status());
  if (implementation_->messages) implementation_->messages->collect_metrics(writer);
  implementation_->control.collect_metrics(writer);
  implementation_->application.collect_metrics(writer);
}

}  // namespace hst
