#include "edge_runtime/edge_command.h"

#include <iostream>

#include "edge_runtime/huge_page_heap.h"
#include "edge_runtime/terminal_listener.h"
#include "edge_runtime/tls_context.h"
#include "hst/address_watcher.h"
#include "hst/client_driver.h"
#include "hst/cluster_credentials.h"
#include "runtime/loop_monitor.h"
#include "runtime/metrics_server.h"
#include "runtime/prometheus_writer.h"
#include "runtime/service_manager.h"
#include "support/errors.h"
#include "support/logging.h"
#include "support/signal_watcher.h"

namespace hst::edge {
namespace {

// For the fences and closes of the last connections.
constexpr Duration kExitTimeout = std::chrono::seconds{1};

struct EdgeOptions {
  std::filesystem::path cluster_file;
  std::string name;
};

// What SIGHUP reloads.
struct EdgeFiles {
  explicit EdgeFiles(const EdgeOptions& options)
      : cluster(load_cluster_file(options.cluster_file)),
        self(cluster.get_edge(options.name)),
        admission_nodes(cluster.get_nodes(NodeRole::kAdmission)),
        credentials(load_edge_credentials(cluster, self.name)),
        resume_keys(load_resume_keys(cluster)) {
    if (admission_nodes.empty()) throw_invalid_input("{} lists no admission node", cluster.path.string());
    if (self.certificate_file.empty())
      self.certificate_file = get_edge_server_identity_path(cluster, self.name);
    if (self.key_file.empty()) self.key_file = self.certificate_file;
    tls = create_server_context(self.certificate_file, self.key_file);
    if (!self.client_authority_file.empty())
      plain_tls = create_server_context(self.certificate_file, self.key_file, self.client_authority_file);
    if (!self.client_crl_file.empty()) require_revocation_lists(*plain_tls, self.client_crl_file);
  }

  ClusterConfig cluster;
  ClusterEdge self;
  std::vector<ClusterNode> admission_nodes;
  std::shared_ptr<const Credentials> credentials;
  std::vector<Secret> resume_keys;
  TlsContext tls;
  TlsContext plain_tls;
};

// Connects an Edge to its sockets, its files and signals.
class EdgeProcess {
 public:
  explicit EdgeProcess(const EdgeOptions& options) : options_(options), files_(options) {
    const ClusterEdge& self = files_.self;
    listener_->add_address(resolve_address(self.listen_address),
                           [this]() -> SSL_CTX& { return *files_.tls; });
    if (files_.plain_tls)
      listener_->add_address(resolve_address(self.plain_listen_address),
                             [this]() -> SSL_CTX& { return *files_.plain_tls; });
    if (!self.metrics_address.empty())
      metrics_.emplace(
          loop_, self.metrics_address, [this] { return format_metrics(); },
          [this] { return find_unreadiness(); });
    apply_files();
    loop_.add_batch_callback([this] {
      heap_.advise_new_pages();
      edge_.advance_time();
      if (listener_) listener_->flush_connections();
    });
    log_info("edge started", {{"address", self.listen_address}});
  }

  void run_until_stopped() {
    while (!is_stopping_ && !(edge_.is_draining() && listener_->get_connection_count() == 0))
      loop_.run_once(edge_.get_next_deadline());
    is_stopping_ = true;
    listener_.reset();
    const TimePoint deadline = read_clock() + kExitTimeout;
    do {
      loop_.run_once(std::min(deadline, read_clock() + kExitTimeout / 100));
    } while (!endpoint_.is_quiescent() && read_clock() < deadline);
  }

 private:
  EdgeConfig make_edge_config() const {
    EdgeConfig config{.failover_timeout = files_.self.failover_timeout};
    // An admission node's log has only the edge's address.
    config.failed_logon_callback = [](const SocketAddress& client_address, const Closed& closed) {
      log_warning("logon failed", {{"client", to_string(client_address)}, {"reason", closed.reason}});
    };
    config.window_size =
        std::max<std::uint32_t>(config.window_size, files_.cluster.settings.max_message_size);
    return config;
  }

  EndpointConfig make_endpoint_config() const {
    EndpointConfig config = apply_window_size(files_.cluster.settings.endpoint, make_edge_config());
    config.credentials = files_.credentials;
    return config;
  }

  void apply_files() {
    endpoint_.set_credentials(files_.credentials);
    edge_.get_sealer().set_keys(files_.resume_keys);
    listener_->set_allowed_origins(files_.self.allowed_origins);
    listener_->set_max_connections(files_.self.max_connections);
    listener_->set_proxy_addresses(files_.self.proxy_addresses);
    if (!files_.self.client_crl_file.empty()) listener_->close_revoked_connections(*files_.plain_tls);
    update_admission_nodes();
  }

  void update_admission_nodes() {
    addresses_.update_nodes(files_.admission_nodes);
    edge_.set_admission_nodes(list_public_addresses(files_.admission_nodes));
  }

  void handle_signal(int signal) {
    if (is_stopping_) return;
    if (signal == SIGHUP) return reload_files();
    is_stopping_ = signal == SIGINT;
    log_info("draining", {{"connections", listener_->get_connection_count()}});
    listener_->stop_listening();
    edge_.start_drain();
  }

  void reload_files() try {
    EdgeFiles files(options_);
    if (files.self.plain_listen_address != files_.self.plain_listen_address)
      throw_invalid_input("a change of plain_listen_address needs a restart");
    files_ = std::move(files);
    apply_files();
    log_info("cluster file and credentials reloaded");
  } catch (const std::exception& error) {
    log_error("cannot reload; the previous files stay in use", {{"reason", error.what()}});
  }

  std::optional<std::string> find_unreadiness() const {
    if (edge_.is_draining()) return "draining";
    if (listener_->is_full()) return "max_connections is reached";
    if (edge_.is_refused()) return "the admission nodes refuse this edge's certificate";
    if (edge_.is_isolated()) return "the cluster does not answer";
    return std::nullopt;
  }

  std::string format_metrics() {
    const EdgeStatistics& statistics = edge_.get_statistics();
    runtime::PrometheusWriter writer;
    writer.write_value("hst_edge_sessions", "Terminals that have sent a message.", edge_.get_session_count());
    writer.write_value("hst_edge_logons_total", "New sessions.", statistics.logon_count);
    writer.write_values(
        "hst_edge_resumes_total", "Sessions that a gateway has continued.", "kind",
        {{"token", statistics.token_resume_count}, {"automatic", statistics.automatic_resume_count}});
    writer.write_value("hst_edge_lost_terminals_total", "TCP connections that ended inside a session.",
                       statistics.lost_terminal_count);
    writer.write_values("hst_edge_go_aways_total", "GO_AWAY messages.", "code", statistics.go_aways_by_code);
    writer.write_values("hst_edge_closes_total", "Ended sessions and refused logons.", "code",
                        statistics.closes_by_code);
    writer.write_values(
        "hst_edge_bytes_total", "Stream bytes.", "sender",
        {{"terminal", statistics.terminal_byte_count}, {"gateway", statistics.gateway_byte_count}});
    writer.write_value("hst_edge_buffered_bytes", "Stream bytes that are not acknowledged.",
                       statistics.queued_size + endpoint_.get_statistics().buffered_bytes);
    writer.write_value("hst_edge_node_handshakes_total", "Completed handshakes with nodes.",
                       endpoint_.get_statistics().handshakes_completed);
    if (listener_) {
      writer.write_value("hst_edge_connections", "TCP connections.", listener_->get_connection_count());
      writer.write_value("hst_edge_refused_connections_total", "TCP connections beyond max_connections.",
                         listener_->get_refused_count());
      writer.write_value("hst_edge_failed_handshakes_total", "TCP connections that ended before a message.",
                         listener_->get_failed_handshake_count());
    }
    loop_monitor_.collect_metrics(writer);
    return writer.format_text();
  }

  HugePageHeap heap_;
  EventLoop loop_;
  SignalWatcher signal_watcher_{
      loop_, {SIGINT, SIGTERM, SIGHUP}, [this](int signal) { handle_signal(signal); }};
  runtime::LoopMonitor loop_monitor_{loop_};
  const EdgeOptions options_;
  EdgeFiles files_;
  Endpoint endpoint_{make_endpoint_config(), read_clock()};
  Client client_{endpoint_};
  ClientDriver driver_{
      loop_,
      client_,
      {.bind_address =
           files_.self.udp_address.empty() ? SocketAddress{} : resolve_address(files_.self.udp_address),
       .buffer_size = files_.cluster.settings.socket_buffer_size,
       .warning_callback = [](std::string_view text) {
         log_warning("socket warning", {{"details", text}});
       }}};
  Edge edge_{client_, make_edge_config(), files_.resume_keys, [this] { return loop_.get_time(); }};
  std::optional<TerminalListener> listener_{std::in_place, loop_, edge_};  // Empty while the process exits.
  AddressWatcher addresses_{[this] { loop_.post([this] { update_admission_nodes(); }); }};
  std::optional<runtime::MetricsServer> metrics_;
  bool is_stopping_ = false;
};

int run_edge(const EdgeOptions& options) {
  set_log_source(options.name);
  const BackgroundLogging background_logging;
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes without MSG_NOSIGNAL.
  EdgeProcess process{options};
  runtime::notify_readiness();
  std::cout << "ready" << std::endl;
  process.run_until_stopped();
  return kExitSuccess;
}

}  // namespace

Command make_edge_command() {
  const auto options = std::make_shared<EdgeOptions>();
  return {
      .name = "edge",
      .summary = "Run an edge, which connects terminals over TLS and WebSocket",
      .details =
          "Prints \"ready\" when it listens. SIGTERM sends its terminals to other edges, and then exits.\n"
          "SIGINT exits at once. SIGHUP reloads the cluster file, the certificates and the keys.\n\n"
          "Example:\n  hst edge --cluster cluster.toml --name edge-0",
      .options = {{"--cluster", &options->cluster_file, "Cluster file", Presence::kRequired},
                  {"--name", &options->name, "Name of this edge in the cluster file", Presence::kRequired}},
      .run = [options] { return run_edge(*options); }};
}

}  // namespace hst::edge
