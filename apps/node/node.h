#pragma once

#include "apps/node/control_server.h"
#include "apps/node/link_opener.h"
#include "apps/node/metrics_server.h"
#include "apps/node/recorder.h"
#include "support/signal_watcher.h"

namespace hst::node {

// An empty path disables its file.
struct NodeOptions {
  std::string name;
  std::filesystem::path results_file;
  std::filesystem::path trace_file;
  std::filesystem::path key_log_file;
  std::filesystem::path log_archive_directory;
};

// One admission node or gateway: owns the components and routes the endpoint's events to them.
class Node {
 public:
  // Recovers the log and binds the sockets. `cluster` must outlive the node. Throws Error.
  Node(const ClusterConfig& cluster, const NodeOptions& options);

  // Serves until SIGINT, or until the drain after SIGTERM ends. Throws Error if the log fails or that drain
  // leaves a connection.
  void run_until_stopped();

 private:
  void wait_for_shutdown_drain();
  void close_connections();
  std::unique_ptr<Role> create_role();
  Session& add_session(ConnectionHandle handle, SessionPhase phase);
  bool is_full() const { return sessions_.get_count() >= cluster_.settings.endpoint.max_connections; }
  void handle_event(const Event& event);
  void handle_session_event(Session& session, const Event& event);
  void handle_accept(ConnectionHandle handle, const PeerIdentity& peer);
  void handle_offer(ConnectionHandle handle);
  void handle_activation(Session& session, ByteView application_state);
  void handle_close(Session& session, const Closed& closed);
  void finish_iteration();
  void handle_signal(int signal);
  void reload_credentials();
  // Runs the loop until `is_done` holds, `deadline` passes or SIGINT arrives.
  void run_loop(TimePoint deadline, const std::function<bool()>& is_done);
  MetricsSample sample_metrics() const;
  void trim_heap();
  void flush_results();

  const ClusterConfig& cluster_;
  const ClusterNode& self_;
  std::vector<Secret> token_keys_;  // Empty on a gateway.
  std::mt19937_64 random_generator_{std::random_device{}()};
  Metrics metrics_;
  SessionTable sessions_;
  EventLoop loop_;
  SignalWatcher signal_watcher_;
  std::unique_ptr<DeliveryLog> log_;
  Endpoint endpoint_;
  UdpDriver driver_;
  DirectoryWatcher directory_;
  std::unique_ptr<node_results::NodeResultsWriter> results_;
  Context context_{self_,      cluster_.settings, loop_,    endpoint_,
                   directory_, sessions_,         metrics_, random_generator_};
  Recorder recorder_{context_, log_.get()};
  Targets targets_{context_};
  LinkOpener link_opener_{context_};
  Mover mover_{context_, targets_, results_.get()};
  Drainer drainer_{context_, mover_, targets_};
  std::unique_ptr<Role> role_ = create_role();
  ControlServer control_server_{context_, *role_, targets_, mover_, drainer_};
  Timer results_timer_{loop_, [this] { flush_results(); }};
  Timer trim_timer_{loop_, [this] { trim_heap(); }};
  std::optional<MetricsServer> metrics_server_;
  std::size_t offered_session_count_ = 0;
  bool is_interrupted_ = false;
};

}  // namespace hst::node
