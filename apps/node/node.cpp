#include "apps/node/node.h"

#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <thread>

#include "apps/node/admission.h"
#include "apps/node/debug_files.h"
#include "apps/node/gateway.h"
#include "hst/cluster_credentials.h"
#include "support/logging.h"

namespace hst::node {
namespace {

// Bounds the memory that a client can occupy before it has shown a token.
constexpr std::size_t kAdmissionBufferSize = std::size_t{64} << 10;
// Beyond max_connections, so that an operator can still drain a full node.
constexpr std::size_t kReservedConnectionCount = 64;
constexpr std::string_view kFullReason = "the node has reached max_connections";
constexpr Duration kResultsInterval = std::chrono::milliseconds{250};
// Trimming a large, fragmented heap stalls the loop for milliseconds, so the interval follows its cost.
constexpr double kHeapTrimCpuShare = 0.0002;
constexpr Duration kMinHeapTrimInterval = std::chrono::seconds{2};
constexpr Duration kMaxHeapTrimInterval = std::chrono::minutes{1};
// After SIGTERM, a node waits this long even if every other gateway has a drain mark or is shutting down.
constexpr Duration kMinShutdownDrainTime = std::chrono::seconds{5};
// How long an exiting node waits for its peers to confirm that their connections are closed.
constexpr Duration kCloseTimeout = std::chrono::seconds{1};

std::vector<Secret> load_node_token_keys(const ClusterConfig& cluster, const ClusterNode& self) {
  return self.role == NodeRole::kAdmission ? load_token_keys(cluster) : std::vector<Secret>{};
}

std::unique_ptr<DeliveryLog> open_log(const NodeSettings& settings, const ClusterNode& self,
                                      const NodeOptions& options) {
  if (!settings.is_log_enabled) return nullptr;
  const DeliveryLogConfig config{.segment_size = settings.log_segment_size,
                                 .retention_size = settings.log_retention_size,
                                 .retention_age = settings.log_retention,
                                 .archive_directory = options.log_archive_directory};
  auto log = std::make_unique<DeliveryLog>(self.log_directory, config);
  for (const std::string& warning : log->get_recovery_warnings())
    log_warning("log recovery", {{"detail", warning}});
  return log;
}

EndpointConfig make_endpoint_config(const ClusterConfig& cluster, const ClusterNode& self,
                                    const NodeOptions& options, DeliveryLog* log) {
  EndpointConfig config = cluster.settings.endpoint;
  config.credentials = load_node_credentials(cluster, self.name);
  config.status_secret = load_status_secret(cluster, self.name);
  config.delivery_store = log;
  config.recording_filter = [](const PeerIdentity& peer) { return !is_operator(peer); };
  config.max_connections += kReservedConnectionCount;
  if (self.role == NodeRole::kAdmission)
    config.receive_buffer_size = std::min(config.receive_buffer_size, kAdmissionBufferSize);
  if (!options.trace_file.empty()) config.trace_callback = open_trace_file(options.trace_file, self.name);
  if (!options.key_log_file.empty()) config.key_log_callback = open_key_log_file(options.key_log_file);
  return config;
}

SocketConfig make_socket_config(const NodeSettings& settings, const ClusterNode& self) {
  return {.bind_address = self.listen_address,
          .buffer_size = settings.socket_buffer_size,
          .warning_callback = [](std::string_view warning) { log_warning("socket", {{"detail", warning}}); }};
}

}  // namespace

Node::Node(const ClusterConfig& cluster, const NodeOptions& options)
    : cluster_(cluster),
      self_(cluster.get_node(options.name)),
      token_keys_(load_node_token_keys(cluster, self_)),
      signal_watcher_(loop_, {SIGINT, SIGTERM, SIGHUP}, [this](int signal) { handle_signal(signal); }),
      log_(open_log(cluster.settings, self_, options)),
      endpoint_(make_endpoint_config(cluster, self_, options, log_.get()), read_clock()),
      driver_(loop_, endpoint_, make_socket_config(cluster.settings, self_),
              [this](Event& event) { handle_event(event); }),
      directory_(loop_, cluster, self_.log_directory / "directory-view.toml",
                 [this] { drainer_.follow_drain_mark(); }),
      results_(options.results_file.empty() ? nullptr
                                            : std::make_unique<node_results::NodeResultsWriter>(
                                                  options.results_file, Incarnation{random_generator_()})) {
  metrics_.certificate_expiry = load_certificate_expiry(cluster, self_.name);
  drainer_.follow_drain_mark();
  if (cluster.settings.is_metrics_enabled && self_.metrics_address) {
    metrics_server_.emplace(
        loop_, *self_.metrics_address, [this] { return format_metrics(metrics_, sample_metrics()); },
        [this] { return control_server_.get_node_state(); });
  }
  loop_.set_batch_callback([this] { finish_iteration(); });
  log_info("node started", {{"role", to_string(self_.role)}, {"address", to_string(self_.listen_address)}});
}

void Node::run_until_stopped() {
  trim_timer_.set_timeout(kMinHeapTrimInterval);
  flush_results();
  run_loop(kNever, [this] { return drainer_.is_shutting_down(); });
  wait_for_shutdown_drain();
  const std::uint64_t unmoved_count = sample_metrics().connection_count;
  close_connections();
  flush_results();
  if (log_) log_->close();
  if (unmoved_count > 0 && drainer_.is_shutting_down()) {
    throw Error(ErrorKind::kSystem,
                fmt::format("{} closed connections that no gateway took: {}", self_.name, unmoved_count));
  }
  log_info("node stopped", {{"connection_count", unmoved_count}});
}

void Node::wait_for_shutdown_drain() {
  const TimePoint start_time = loop_.get_time();
  run_loop(start_time + kMinShutdownDrainTime, [this] { return sessions_.is_empty(); });
  // A silent gateway may return, but gateways that are shutting down would only wait for each other.
  run_loop(start_time + MovePolicy{}.timeout, [&] {
    return sessions_.is_empty() || (!mover_.has_attempts() && targets_.find_available({}, {}) == nullptr &&
                                    targets_.are_all_shutting_down(start_time));
  });
}

void Node::close_connections() {
  for (const Session& session : sessions_.get_sessions()) endpoint_.close(session.handle, kShutdownReason);
  control_server_.close_connections(kShutdownReason);
  run_loop(read_clock() + kCloseTimeout, [this] { return endpoint_.is_quiescent(); });
}

std::unique_ptr<Role> Node::create_role() {
  if (self_.role == NodeRole::kGateway) return std::make_unique<Gateway>(context_, recorder_);
  return std::make_unique<Admission>(context_, recorder_, mover_, token_keys_);
}

Session& Node::add_session(ConnectionHandle handle, SessionPhase phase) {
  return sessions_.add_session(handle, endpoint_.get_info(handle).value_or(ConnectionInfo{}), phase);
}

void Node::handle_event(const Event& event) {
  if (Session* session = sessions_.find_session(event.handle)) return handle_session_event(*session, event);
  if (const auto* accepted = std::get_if<Accepted>(&event.details))
    return handle_accept(event.handle, accepted->peer);
  if (std::holds_alternative<HandoffOffered>(event.details)) return handle_offer(event.handle);
  control_server_.handle_event(event);
}

void Node::handle_session_event(Session& session, const Event& event) {
  if (session.phase == SessionPhase::kOffered) --offered_session_count_;  // HandoffActivated or Closed.
  std::visit(
      Overloaded{
          [&](const Readable&) { role_->serve_session(session); },
          [&](const Writable&) { role_->serve_session(session); },
          [&](const HandoffActivated& activated) { handle_activation(session, activated.application_state); },
          [&](const FreezeRequested& request) { mover_.handle_freeze_request(session, request.epoch); },
          [&](const HandoffFinished& finished) {
            mover_.handle_outcome(session, finished);
            role_->serve_session(session);
          },
          [&](const Closed& closed) { handle_close(session, closed); },
          [](const auto&) {}},  // The other events are a client's, or precede the session.
      event.details);
}

void Node::handle_accept(ConnectionHandle handle, const PeerIdentity& peer) {
  if (is_operator(peer)) {
    control_server_.add_connection(handle);
  } else if (self_.role == NodeRole::kGateway) {
    endpoint_.abort(handle, "this node is a gateway; log on at an admission node");
  } else if (drainer_.is_draining()) {
    endpoint_.abort(handle, {ReasonCode::kDraining, venue::kDrainingReason});
  } else if (is_full()) {
    endpoint_.abort(handle, kFullReason);
  } else {
    role_->start_session(add_session(handle, SessionPhase::kLoggingOn));
  }
}

void Node::handle_offer(ConnectionHandle handle) {
  if (const std::string_view reason = drainer_.get_refusal_reason(); !reason.empty()) {
    endpoint_.refuse_handoff(handle, reason);
  } else if (is_full()) {
    endpoint_.refuse_handoff(handle, kFullReason);
  } else {
    add_session(handle, SessionPhase::kOffered);
    ++offered_session_count_;
    endpoint_.accept_handoff(handle);
  }
}

void Node::handle_activation(Session& session, ByteView application_state) {
  std::optional<TransferredState> state = decode_state(application_state);
  if (!state)
    return close_session(context_, session, "handoff state rejected",
                         "the gateway cannot decode the session state");
  session.phase = SessionPhase::kActive;
  session.state = std::move(state->session);
  role_->start_session(session);
  if (state->chain.hop_count > 0) mover_.continue_chain(session, std::move(state->chain));
}

void Node::handle_close(Session& session, const Closed& closed) {
  const bool is_failure = closed.cause == CloseCause::kTimedOut || closed.cause == CloseCause::kFenced ||
                          closed.cause == CloseCause::kOutcomeUnknown;
  if (const LogLevel level = is_failure ? LogLevel::kWarning : LogLevel::kDebug; is_log_enabled(level)) {
    write_log(level, "connection ended",
              {{"connection", session.connection_id},
               {"epoch", session.epoch},
               {"account", session.state.account},
               {"cause", to_string(closed.cause)},
               {"reason", closed.reason}});
  }
  ++metrics_.closes_by_cause[to_string(closed.cause)];
  mover_.handle_close(session, closed.cause);
  loop_.cancel_timer(session.timer);
  sessions_.remove_session(session);
}

void Node::finish_iteration() {
  mover_.start_attempts();
  control_server_.report_finished_operations();
  recorder_.commit_records();
}

void Node::handle_signal(int signal) {
  if (signal == SIGINT) is_interrupted_ = true;
  if (signal == SIGTERM && !drainer_.is_shutting_down()) drainer_.start_shutdown();
  if (signal == SIGHUP) reload_credentials();
}

void Node::reload_credentials() {
  try {
    std::vector<Secret> token_keys = load_node_token_keys(cluster_, self_);
    const auto certificate_expiry = load_certificate_expiry(cluster_, self_.name);
    endpoint_.set_credentials(load_node_credentials(cluster_, self_.name));
    metrics_.certificate_expiry = certificate_expiry;
    token_keys_ = std::move(token_keys);
    log_info("credentials reloaded");
  } catch (const Error& error) {
    log_error("cannot reload the credentials; the previous ones stay in use", {{"reason", error.what()}});
  }
}

void Node::run_loop(TimePoint deadline, const std::function<bool()>& is_done) {
  while (!is_interrupted_ && !is_done() && loop_.get_time() < deadline) {
    loop_.run_once(deadline);
    // The orders that arrive during the sleep share a wake-up and a sync. A handoff would wait at each step.
    const Duration delay = recorder_.get_next_commit_time() - read_clock();
    if (delay > Duration::zero() && offered_session_count_ == 0 && !mover_.has_attempts())
      std::this_thread::sleep_for(delay);
  }
}

MetricsSample Node::sample_metrics() const {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {.state = control_server_.get_node_state(),
          .connection_count =
              static_cast<std::uint64_t>(std::ranges::count_if(sessions_.get_sessions(), &Session::is_owned)),
          .pending_request_count = mover_.get_request_count(),
          .log_size = log_ ? log_->get_retained_size() : 0,
          .endpoint = endpoint_.get_statistics(),
          .socket = driver_.get_statistics(),
          .cpu_time = std::chrono::seconds{usage.ru_utime.tv_sec + usage.ru_stime.tv_sec} +
                      std::chrono::microseconds{usage.ru_utime.tv_usec + usage.ru_stime.tv_usec},
          .peak_rss_bytes = static_cast<std::uint64_t>(usage.ru_maxrss) * 1024};
}

// free() returns only the top of the heap to the kernel, so a node would keep its peak memory.
void Node::trim_heap() {
  role_->release_buffer();
  recorder_.release_buffer();
  const std::clock_t start_time = std::clock();
  malloc_trim(0);
  const double cpu_seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  trim_timer_.set_timeout(
      std::clamp(from_seconds(cpu_seconds / kHeapTrimCpuShare), kMinHeapTrimInterval, kMaxHeapTrimInterval));
}

void Node::flush_results() {
  if (!results_) return;
  results_timer_.set_timeout(kResultsInterval);
  try {
    results_->flush_results(to_counters(sample_metrics()));
  } catch (const Error& error) {
    log_error("results lost", {{"reason", error.what()}});
  }
}

}  // namespace hst::node
