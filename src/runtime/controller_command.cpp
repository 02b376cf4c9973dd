#include "runtime/controller_command.h"

#include <iostream>

#include "cluster/controller_store.h"
#include "controller/controller.h"
#include "hst/cluster_credentials.h"
#include "metadata/threaded_store.h"
#include "runtime/handshake_workers.h"
#include "runtime/loop_monitor.h"
#include "runtime/metrics_server.h"
#include "runtime/prometheus_writer.h"
#include "runtime/service_manager.h"
#include "support/logging.h"
#include "support/signal_watcher.h"

namespace hst {
namespace {

constexpr Duration kExpiryCheckInterval = std::chrono::seconds{1};

struct ControllerOptions {
  std::filesystem::path cluster_file;
  std::string name;
};

// Connects a Controller to its socket, its store and signals.
class ControllerProcess {
 public:
  explicit ControllerProcess(const ControllerOptions& options)
      : cluster_(load_cluster_file(options.cluster_file)),
        index_(cluster_.get_controller_index(options.name)),
        self_(cluster_.controllers[index_]) {
    loop_.add_batch_callback([this] { controller_.run_due_work(); });
    close_expired_links();
    if (self_.metrics_address && cluster_.settings.is_metrics_enabled) {
      metrics_server_.emplace(
          loop_, self_.format_address(AddressKind::kMetrics), [this] { return format_metrics(); },
          [this] {
            return controller_.is_active() ? std::nullopt : std::optional<std::string>{"not_active"};
          });
    }
    log_info("controller started", {{"address", to_string(self_.listen_address)}});
  }

  void run_until_stopped() {
    while (!is_stopping_) loop_.run_once(controller_.get_next_deadline());
    controller_.close_links();
    loop_.run_once(read_clock());
  }

 private:
  controller::ControllerConfig make_config() {
    return {.controller_index = index_,
            .controller_count = cluster_.controllers.size(),
            .initial_nodes = cluster_.nodes,
            .read_released_store = [this] { return read_released_store(cluster_); },
            .settings = cluster_.settings.server,
            .endpoint = {.credentials = credentials_,
                         .status_secret = load_status_secret(cluster_, self_.name),
                         .handshake_runner =
                             std::bind_front(&runtime::HandshakeWorkers::try_run, &handshake_workers_)},
            .record_secret = load_record_secret(cluster_, self_.name),
            .clock = read_clock};
  }

  void handle_signal(int signal) try {
    is_stopping_ |= signal != SIGHUP;
    if (is_stopping_) return;
    credentials_ = load_node_credentials(cluster_, self_.name);
    controller_.set_credentials(credentials_);
    log_info("credentials reloaded");
  } catch (const std::exception& error) {
    log_error("cannot reload the credentials; the previous ones stay in use", {{"reason", error.what()}});
  }

  std::string format_metrics() const {
    runtime::PrometheusWriter writer;
    controller_.collect_metrics(writer);
    runtime::write_certificate_expiry(writer, credentials_->get_expiry());
    loop_monitor_.collect_metrics(writer);
    return writer.format_text();
  }

  void close_expired_links() {
    loop_.add_timer(read_clock() + kExpiryCheckInterval, [this] { close_expired_links(); });
    controller_.close_expired_links(
        std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()));
  }

  EventLoop loop_;
  runtime::LoopMonitor loop_monitor_{loop_};
  SignalWatcher signal_watcher_{
      loop_, {SIGINT, SIGTERM, SIGHUP}, [this](int signal) { handle_signal(signal); }};
  const ClusterConfig cluster_;
  const std::size_t index_;
  const ClusterNode& self_;
  std::shared_ptr<const Credentials> credentials_ = load_node_credentials(cluster_, self_.name);
  bool is_stopping_ = false;
  runtime::HandshakeWorkers handshake_workers_{loop_};
  const std::unique_ptr<EtcdSupervisor> etcd_member_ = start_etcd_member(cluster_, self_);
  ThreadedStore store_{open_controller_database(cluster_, self_),
                       [this](std::function<void()> task) { loop_.post(std::move(task)); }};
  controller::Controller controller_{make_config(), store_};
  UdpDriver driver_{loop_,
                    controller_.get_endpoint(),
                    {.bind_address = self_.listen_address,
                     .buffer_size = cluster_.settings.socket_buffer_size,
                     .alternate_bind_address = self_.find_alternate_address(AddressKind::kListen)},
                    [this](const Event& event) { controller_.handle_event(event); }};
  std::optional<runtime::MetricsServer> metrics_server_;
};

int run_controller(const ControllerOptions& options) {
  set_log_source(options.name);
  const BackgroundLogging background_logging;
  std::signal(SIGXFSZ, SIG_IGN);
  ControllerProcess process{options};
  runtime::notify_readiness();
  std::cout << "ready" << std::endl;
  process.run_until_stopped();
  return kExitSuccess;
}

}  // namespace

Command make_controller_command() {
  const auto options = std::make_shared<ControllerOptions>();
  return {
      .name = "controller",
      .summary = "Run a controller, which records the nodes, overrides and revocations",
      .details =
          "Prints \"ready\" when it listens. Nodes start, and \"hst ctl\" makes changes, only while one is\n"
          "active. Orders, logons, handoffs and failovers do not need it. SIGHUP reloads its certificate.\n\n"
          "Example:\n  hst controller --cluster cluster.toml --name controller-0",
      .options = {{"--cluster", &options->cluster_file, "Cluster file", Presence::kRequired},
                  {"--name", &options->name, "Name of this controller in the cluster file",
                   Presence::kRequired}},
      .run = [options] { return run_controller(*options); }};
}

}  // namespace hst
