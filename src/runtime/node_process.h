#pragma once

#include "cluster/directory_watcher.h"
#include "runtime/handshake_workers.h"
#include "runtime/loop_monitor.h"
#include "runtime/metrics_server.h"
#include "runtime/node_credentials.h"
#include "runtime/node_log.h"
#include "runtime/node_options.h"
#include "runtime/order_search.h"
#include "support/signal_watcher.h"

namespace hst::runtime {

// What a node reads from files at its start. Each later incarnation in the process takes it from the previous
// one, because the files may have become invalid.
struct NodeConfiguration {
  // Throws Error.
  explicit NodeConfiguration(const NodeOptions& options);

  ClusterConfig cluster;
  NodeCredentials credentials;
  Secret status_secret;
  // That of the previous incarnation. The process has had its fresh read, so it needs no controller to
  // continue.
  std::optional<DirectoryState> directory;
  std::size_t pending_reload_count = 0;  // The SIGHUPs whose credentials are not in use or refused yet.
};

// Connects a Server to sockets, files and signals.
class NodeProcess final : private Runtime {
 public:
  // Throws Error. It keeps `configuration` current for its successor.
  NodeProcess(const NodeOptions& options, NodeConfiguration& configuration,
              std::shared_ptr<SignalPipe> signals);

  // Waits for the directory, recovers the log and binds the sockets. Returns false if a signal ends the wait.
  // `wait_callback` runs if the wait lasts, because the controller may need nodes that start after this one.
  [[nodiscard]] bool start_server(const ApplicationFactory& factory,
                                  const std::function<void()>& wait_callback);

  // Serves until SIGINT, or until the drain after SIGTERM ends. Throws Error if the log fails, if that drain
  // leaves a connection, or if a log still needs this drained node. Returns false if the node needs a new
  // incarnation, which is a new NodeProcess.
  [[nodiscard]] bool run_until_stopped();

 private:
  const ClusterConfig& get_cluster() const override { return cluster_; }
  const ClusterNode& get_node() const override { return self_; }
  const TomlValue& get_settings() const override { return cluster_.application_settings; }
  EventLoop& get_loop() override { return loop_; }
  SocketStatistics get_socket_statistics() const override;
  Authenticator& get_token_authenticator() override { return token_authenticator_; }
  void set_authenticator(std::unique_ptr<Authenticator> authenticator) override;
  void wrap_log_file_system(FileSystemWrapper wrapper) override;

  void check_factory_is_running(std::string_view function_name) const;
  DirectoryWatcher::Config make_watcher_config();
  // Why the server cannot start yet, or an empty string.
  std::string find_start_problem() const;
  bool apply_directory_change(const DirectoryChange& change);
  ServerConfig make_server_config(DirectoryState directory);
  void start_metrics_server();
  void bind_sockets();
  void handle_signal(int signal);
  void reload_credentials();
  std::string format_metrics();
  std::optional<std::string> find_unreadiness() const;
  bool is_certificate_expired() const;
  void check_certificate();
  void check_disk_space();

  EventLoop loop_;
  LoopMonitor loop_monitor_{loop_};
  SignalWatcher signal_watcher_;
  const NodeOptions& options_;
  NodeConfiguration& configuration_;
  const ClusterConfig cluster_;
  const ClusterNode& self_;
  NodeCredentials& credentials_ = configuration_.credentials;
  TokenAuthenticator token_authenticator_{credentials_};
  DirectoryWatcher directory_{loop_, cluster_, make_watcher_config()};
  bool has_inherited_directory_ = configuration_.directory.has_value();  // Until `directory_` is fresh.
  std::unique_ptr<Application> application_;
  std::unique_ptr<Authenticator> authenticator_;
  std::vector<FileSystemWrapper> file_system_wrappers_;
  std::optional<NodeLog> log_;
  OrderSearch order_search_{self_.log_directory, configuration_.status_secret};
  HandshakeWorkers handshake_workers_{loop_};
  std::optional<Server> server_;
  std::optional<UdpDriver> driver_;
  std::optional<MetricsServer> metrics_server_;
  bool is_disk_space_low_ = false;
  bool is_disk_failure_logged_ = false;
  bool is_expiry_logged_ = false;
  bool is_stopping_ = false;
  bool must_move_connections_ = false;  // After SIGTERM.
  BackgroundWorker credentials_worker_;
};

}  // namespace hst::runtime
