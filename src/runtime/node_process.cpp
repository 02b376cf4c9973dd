#include "runtime/node_process.h"

#include <unistd.h>

#include <algorithm>

#include "hst/cluster_credentials.h"
#include "hst/control.h"
#include "hst/log_space.h"
#include "hst/xdp_socket.h"
#include "migration/directory_import.h"
#include "runtime/debug_files.h"
#include "runtime/heap_trimmer.h"
#include "runtime/prometheus_writer.h"
#include "support/cpu_affinity.h"
#include "support/errors.h"
#include "support/logging.h"
#include "support/units.h"

namespace hst::runtime {
namespace {

constexpr Duration kDiskCheckInterval = std::chrono::milliseconds{500};
constexpr Duration kCertificateCheckInterval = std::chrono::seconds{1};
// A start that takes less logs no wait.
constexpr Duration kWaitReportInterval = std::chrono::seconds{1};

// The error is not one of the configuration, so the service manager starts the node again.
const ClusterNode& require_resolved_addresses(const ClusterNode& node) {
  for (const auto& [kind, address] : node.named_addresses) {
    if (address.addresses.empty() && kind != AddressKind::kMetrics)
      throw Error(ErrorKind::kSystem,
                  fmt::format("cannot resolve {:?}, an address of {}", address.text, node.name));
  }
  return node;
}

}  // namespace

NodeConfiguration::NodeConfiguration(const NodeOptions& options)
    : cluster(load_cluster_file(options.cluster_file)),
      credentials(cluster, require_resolved_addresses(cluster.get_node(options.name))),
      status_secret(load_status_secret(cluster, options.name)) {}

NodeProcess::NodeProcess(const NodeOptions& options, NodeConfiguration& configuration,
                         std::shared_ptr<SignalPipe> signals)
    : signal_watcher_(std::move(signals), loop_, [this](int signal) { handle_signal(signal); }),
      options_(options),
      configuration_(configuration),
      cluster_(configuration.cluster),
      self_(cluster_.get_node(options.name)) {
  start_metrics_server();
  if (std::exchange(configuration_.pending_reload_count, 0) > 0) handle_signal(SIGHUP);
}

DirectoryWatcher::Config NodeProcess::make_watcher_config() {
  // The view of another cluster must reach no controller.
  if (std::error_code error; cluster_.settings.is_log_enabled && is_directory(self_.log_directory, error)) {
    verify_log_owner(*make_posix_file_system(self_.log_directory), self_, configuration_.status_secret);
    const NodeSettings& settings = cluster_.settings;
    free_log_space(*make_posix_file_system(self_.log_directory, options_.log_archive_directory),
                   {.retention_size = settings.log_retention_size, .retention_age = settings.log_retention},
                   settings.replica_count > 1 && cluster_.nodes.size() > 1);
  }
  return {.credentials = credentials_.tls,
          .node = &self_,
          .read_released_directory = [this] { return import_node_view(cluster_, self_); },
          .change_callback = std::bind_front(&NodeProcess::apply_directory_change, this)};
}

std::string NodeProcess::find_start_problem() const {
  if (has_inherited_directory_) return {};
  if (!directory_.is_fresh()) return directory_.get_client().describe_delay();
  const ClusterNode* member = directory_.get_directory().find_node(self_.name);
  if (member != nullptr && member->role == self_.role) return {};
  return fmt::format(R"(the directory does not have {} with the role {}; run "hst ctl publish")", self_.name,
                     to_string(self_.role));
}

bool NodeProcess::apply_directory_change(const DirectoryChange& change) {
  if (!server_) return false;
  if (!std::exchange(has_inherited_directory_, false)) return server_->apply_directory_change(change);
  server_->set_directory(directory_.get_directory().get_state());
  return true;
}

bool NodeProcess::start_server(const ApplicationFactory& factory,
                               const std::function<void()>& wait_callback) {
  TimePoint report_time = read_clock() + kWaitReportInterval;
  for (std::string problem, logged_problem; !(problem = find_start_problem()).empty();
       loop_.run_once(report_time)) {
    if (is_stopping_) return false;
    if (read_clock() < report_time) continue;
    report_time = read_clock() + kWaitReportInterval;
    if (std::exchange(logged_problem, problem) != problem)
      log_info("waiting for the directory", {{"reason", problem}});
    wait_callback();
  }
  if (is_stopping_) return false;
  DirectoryState directory = has_inherited_directory_ ? *std::move(configuration_.directory)
                                                      : directory_.get_directory().get_state();
  application_ = factory(*this);
  if (!application_) throw_invalid_input("the ApplicationFactory returned null");
  cluster_.application_settings.reject_unknown_keys();
  if (cluster_.settings.is_log_enabled) {
    auto file_system = make_posix_file_system(self_.log_directory, options_.log_archive_directory);
    for (const FileSystemWrapper& wrapper : file_system_wrappers_)
      file_system = wrapper(std::move(file_system));
    log_.emplace(loop_, cluster_.settings, self_, configuration_.status_secret, directory, directory_,
                 std::move(file_system));
  }
  server_.emplace(make_server_config(std::move(directory)), *application_);
  directory_.get_node_client().get_client().request_link_keys(server_->get_endpoint());
  directory_.get_node_client().get_client().set_status_source(
      [this] { return encode_control_reply({.body = server_->get_status()}); });
  directory_.get_node_client().get_client().set_shed_callback(
      [this](const ShedLoad& request) { server_->shed_load(request); });
  directory_.get_node_client().wake_driver();
  bind_sockets();
  loop_.add_batch_callback([this] {
    server_->run_due_work();
    if (const std::optional<NodeLoad> load = server_->poll_load()) directory_.send_message(*load);
  });
  log_info("node started", {{"role", to_string(self_.role)}, {"address", to_string(self_.listen_address)}});
  return true;
}

bool NodeProcess::run_until_stopped() try {
  HeapTrimmer heap_trimmer(loop_, server_->get_endpoint());
  check_certificate();
  if (log_) check_disk_space();
  while (!server_->get_shutdown_result()) loop_.run_once(server_->get_next_deadline());
  if (log_) log_->close_log();
  const std::size_t closed_count = *server_->get_shutdown_result();
  if (closed_count > 0 && must_move_connections_) {
    throw Error(ErrorKind::kSystem,
                fmt::format("{} closed connections that no gateway took: {}", self_.name, closed_count));
  }
  if (must_move_connections_ && log_ && log_->is_removal_unsafe()) {
    throw Error(
        ErrorKind::kSystem,
        fmt::format(
            "{} is drained, but a log has no quorum without it; start it again, start "
            "or replace the absent nodes, and remove it only while \"hst ctl status\" shows it as drained",
            self_.name));
  }
  log_info("node stopped", {{"connection_count", closed_count}});
  return true;
} catch (const Error& error) {
  if (!log_ || !log_->needs_restart() || is_stopping_) throw;
  log_error("the log cannot continue; dropping all connections and starting a new one",
            {{"reason", error.what()}});
  server_->abandon_sessions();
  configuration_.directory = server_->get_directory().get_state();
  return false;
}

SocketStatistics NodeProcess::get_socket_statistics() const {
  return driver_ ? driver_->get_statistics() : SocketStatistics{};
}

void NodeProcess::set_authenticator(std::unique_ptr<Authenticator> authenticator) {
  check_factory_is_running("set_authenticator");
  authenticator_ = std::move(authenticator);
}

void NodeProcess::wrap_log_file_system(FileSystemWrapper wrapper) {
  check_factory_is_running("wrap_log_file_system");
  file_system_wrappers_.push_back(std::move(wrapper));
}

void NodeProcess::check_factory_is_running(std::string_view function_name) const {
  if (application_)
    throw_invalid_input("Runtime::{}() was called after the ApplicationFactory", function_name);
}

ServerConfig NodeProcess::make_server_config(DirectoryState directory) {
  // Until its first iteration, the loop's time precedes the recovery of the log.
  ServerConfig config{
      .name = self_.name,
      .directory = std::move(directory),
      .settings = cluster_.settings.server,
      .endpoint = cluster_.settings.endpoint,
      .authenticator = authenticator_ ? authenticator_.get() : &token_authenticator_,
      .clock = [this, start_time = read_clock()] { return std::max(loop_.get_time(), start_time); },
      .handler_clock = read_clock,
      .process_id = static_cast<std::uint64_t>(getpid()),
      .get_cpu_load = [this] { return loop_monitor_.get_cpu_load(); },
      .poll_stored_orders = [this] { return order_search_.poll_result(); }};
  EndpointConfig& endpoint = config.endpoint;
  endpoint.credentials = credentials_.tls;
  endpoint.handshake_runner = std::bind_front(&HandshakeWorkers::try_run, &handshake_workers_);
  endpoint.status_secret = configuration_.status_secret;
  if (!options_.trace_file.empty())
    endpoint.trace_callback = open_trace_file(options_.trace_file, self_.name);
  if (!options_.key_log_file.empty()) endpoint.key_log_callback = open_key_log_file(options_.key_log_file);
  if (log_) log_->configure_server(config);
  return config;
}

void NodeProcess::bind_sockets() {
  const SocketConfig config{
      .bind_address = self_.listen_address,
      .buffer_size = cluster_.settings.socket_buffer_size,
      .warning_callback = [](std::string_view warning) { log_warning("socket", {{"detail", warning}}); },
      .alternate_bind_address = self_.find_alternate_address(AddressKind::kListen),
      .has_link_socket = log_.has_value(),
      .has_send_thread = list_allowed_cores().size() > 1};
  loop_.set_busy_poll_duration(cluster_.settings.busy_poll_duration);
  driver_.emplace(loop_, server_->get_endpoint(), config,
                  [this](Event& event) { server_->handle_event(event); });
  if (self_.socket_type == SocketType::kXdp) {
    auto sockets = open_xdp_sockets(loop_, config.bind_address, config.buffer_size);
    log_info("AF_XDP sockets opened", {{"queue_count", sockets.size()}});
    for (std::unique_ptr<DatagramSocket>& socket : sockets) driver_->add_socket(std::move(socket));
  }
}

void NodeProcess::start_metrics_server() {
  if (cluster_.settings.is_metrics_enabled && self_.metrics_address) {
    metrics_server_.emplace(
        loop_, self_.format_address(AddressKind::kMetrics), [this] { return format_metrics(); },
        [this] { return find_unreadiness(); });
  }
}

void NodeProcess::handle_signal(int signal) {
  if (signal != SIGINT) directory_.refresh_addresses();
  if (signal == SIGHUP) {
    ++configuration_.pending_reload_count;
    return credentials_worker_.post_task([this] {
      reload_credentials();
      loop_.post([this] { --configuration_.pending_reload_count; });
    });
  }
  is_stopping_ = true;
  if (!server_) return;
  if (signal == SIGINT) return server_->close_connections();
  must_move_connections_ = true;
  server_->start_shutdown();
}

void NodeProcess::reload_credentials() try {
  loop_.post([this, credentials = NodeCredentials{cluster_, self_}] {
    credentials_ = credentials;
    directory_.set_credentials(credentials_.tls);
    if (server_) server_->get_endpoint().set_credentials(credentials_.tls);
    log_info("credentials reloaded");
  });
} catch (const std::exception& error) {
  log_error("cannot reload the credentials; the previous ones stay in use", {{"reason", error.what()}});
}

std::string NodeProcess::format_metrics() {
  PrometheusWriter writer;
  if (server_) server_->collect_metrics(writer);
  writer.write_value("hst_controller_connected",
                     "1 while the node receives changes from an active controller.",
                     directory_.get_client().is_subscribed() ? 1 : 0);
  const SocketStatistics socket = get_socket_statistics();
  writer.write_values("hst_dropped_datagrams_total", "Datagrams dropped.", "reason",
                      {{"socket_buffer_full", socket.receive_drops}, {"send_error", socket.send_errors}});
  if (log_) log_->collect_metrics(writer);
  writer.write_value("hst_disk_space_low", "1 while the disk of log_directory is nearly full.",
                     is_disk_space_low_ ? 1 : 0);
  write_certificate_expiry(writer, credentials_.tls->get_expiry());
  loop_monitor_.collect_metrics(writer);
  return writer.format_text();
}

std::optional<std::string> NodeProcess::find_unreadiness() const {
  if (is_certificate_expired()) return "certificate_expired";
  if (!server_) return "directory_unknown";
  if (const NodeState state = server_->get_state(); state != NodeState::kServing)
    return std::string{to_string(state)};
  if (!server_->can_commit()) return "no_quorum";
  return std::nullopt;
}

bool NodeProcess::is_certificate_expired() const {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) >=
         credentials_.tls->get_expiry();
}

// It polls, because the wall clock can be set.
void NodeProcess::check_certificate() {
  loop_.add_timer(read_clock() + kCertificateCheckInterval, [this] { check_certificate(); });
  server_->close_expired_connections(
      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
  const bool is_expired = is_certificate_expired();
  if (std::exchange(is_expiry_logged_, is_expired) || !is_expired) return;
  log_error(
      "the certificate or its authority has expired, so logons, peer links and hst ctl fail; renew it, "
      "as with hst init --rotate-certificates, and send SIGHUP",
      {{"expiry_unix_time", credentials_.tls->get_expiry().time_since_epoch().count()}});
}

void NodeProcess::check_disk_space() {
  loop_.add_timer(read_clock() + kDiskCheckInterval, [this] { check_disk_space(); });
  const std::optional<std::string> failure = log_->get_disk_failure();
  if (!std::exchange(is_disk_failure_logged_, failure.has_value()) && failure)
    log_error("the disk of log_directory has failed; repair it and restart the node", {{"error", *failure}});
  const std::uint64_t available_size = log_->poll_statistics().available_size;
  // A drain frees or moves some data, which alone must not end it.
  const std::uint64_t recovery_size = 2 * log_->get_reserved_size();
  const bool is_low = available_size < (is_disk_space_low_ ? recovery_size : log_->get_reserved_size());
  server_->set_disk_space_low(is_low);
  if (std::exchange(is_disk_space_low_, is_low) == is_low) return;
  if (!is_low) return log_info("the disk of log_directory has enough free space again");
  log_error("the disk of log_directory is nearly full; free space",
            {{"available_bytes", available_size}, {"required_bytes", recovery_size}});
}

}  // namespace hst::runtime
