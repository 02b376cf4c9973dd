// The server and proxy processes of one measurement. Destruction kills them.
#pragma once

#include <map>

#include "bench/transports/transport.h"
#include "support/child_process.h"
#include "support/port_reservation.h"
#include "tests/support/temporary_directory.h"

namespace hst::bench {

inline constexpr Duration kServerRtt = std::chrono::microseconds{300};

struct ServerLayout {
  Implementation implementation = Implementation::kHst;
  std::size_t gateway_count = 1;
  std::size_t admission_count = 3;  // Only HST starts admission nodes.
  bool is_log_enabled = false;
  std::optional<Duration> client_rtt;  // Empty: no proxy.
  std::string pinned_node = "gateway-0";
  std::string application = "orders";
  std::function<void(const ClusterConfig&)> prepare_cluster;  // If set, it runs before any process starts.
};

struct HstProgram {
  std::string path;
  bool verifies_order_bodies = true;  // The program of the `baseline` tag lacks the setting.
};

class ServerGroup {
 public:
  // Returns when every process is ready.
  ServerGroup(const ServerLayout& layout, const HstProgram& hst_program, int pinned_cpu);

  const ClusterConfig& get_cluster() const { return cluster_; }
  int get_pid(const std::string& node_name) const { return processes_.at(node_name).get_pid(); }
  // Throws if a process has exited.
  void check_processes();

 private:
  void write_cluster(const ServerLayout& layout, const HstProgram& hst_program);
  void start_process(const std::string& name, std::vector<std::string> arguments);
  std::filesystem::path get_output_path(const std::string& name, std::string_view extension) const;

  TemporaryDirectory directory_;
  PortReservation ports_;
  ClusterConfig cluster_;
  std::map<std::string, ChildProcess> processes_;
};

}  // namespace hst::bench
