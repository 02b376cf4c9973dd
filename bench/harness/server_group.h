// The server and proxy processes of one measurement. Destruction kills them.
#pragma once

#include <map>

#include "bench/harness/packet_relay.h"
#include "bench/transports/transport.h"
#include "support/child_process.h"
#include "support/port_reservation.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/veth_pair.h"

namespace hst::bench {

inline constexpr Duration kServerRtt = std::chrono::microseconds{300};

struct ServerLayout {
  Implementation implementation = Implementation::kHst;
  std::size_t gateway_count = 1;
  std::size_t admission_count = 3;  // The peers start them only to hold log copies.
  bool is_log_enabled = false;
  std::optional<Duration> client_rtt;  // Empty: no proxy.
  // Replaces the proxies with a PacketRelay. Requires `client_rtt` and enter_network_namespace().
  bool has_packet_relay = false;
  // If set, the servers are on its one side and the terminals on the other, instead of on loopback.
  const VethPair* veth_pair = nullptr;
  SocketType socket_type = SocketType::kUdp;  // Of the pinned node.
  std::optional<Duration> failover_timeout;
  std::size_t max_generator_thread_count = 12;
  bool has_thread_per_terminal = false;  // Overrides that limit and the number of CPUs.
  std::string pinned_node = "gateway-0";
  bool are_all_nodes_pinned = false;  // To the same CPU.
  std::string application = "orders";
  std::function<void(const ClusterConfig&)> prepare_cluster;  // If set, it runs before any process starts.
};

struct RunOptions {
  std::string hst_program;
  Duration duration{};
  std::uint32_t connection_count = 0;
  std::uint64_t seed = 1;
  std::string node_settings;  // Lines of the [node] table.
  // For the handoff delay cases.
  Duration client_rtt{};
  std::uint32_t busy_connection_count = 0;
  double busy_order_rate = 0;
};

class ServerGroup {
 public:
  // Returns when every process is ready.
  ServerGroup(const ServerLayout& layout, const RunOptions& options, int pinned_cpu);

  const ClusterConfig& get_cluster() const { return cluster_; }
  PacketRelay& get_packet_relay() { return relay_.value(); }
  int get_pid(const std::string& node_name) const { return processes_.at(node_name).get_pid(); }
  // Of the running nodes, without their proxies.
  Duration read_total_cpu_time() const;
  // SIGKILL also deletes the node's log.
  void send_signal(const std::string& node_name, int signal);
  // Kills the node, starts it with its log, and returns when it is ready.
  void recover_node(const std::string& node_name);
  // Starts a killed node again, and returns at once.
  void restart_node(const std::string& node_name) { start_process(node_name, commands_.at(node_name)); }
  // Throws if a process has exited.
  void check_processes();

 private:
  void wait_until_ready();
  void write_cluster(const ServerLayout& layout, const RunOptions& options);
  void start_process(const std::string& name, std::vector<std::string> arguments);
  std::filesystem::path get_output_path(const std::string& name, std::string_view extension) const;

  std::optional<PacketRelay> relay_;
  TemporaryDirectory directory_;
  PortReservation ports_;
  ClusterConfig cluster_;
  std::map<std::string, std::vector<std::string>> commands_;
  std::map<std::string, ChildProcess> processes_;
};

}  // namespace hst::bench
