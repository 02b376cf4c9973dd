// The servers and terminals of one measurement, with the same operations for every implementation.
#pragma once

#include "bench/harness/load_generator.h"
#include "bench/harness/server_group.h"
#include "bench/harness/system_usage.h"
#include "hst/cluster_controller.h"
#include "hst/log_payload.h"

namespace hst::bench {

// Returns the number of orders in `payload`. Throws if one is corrupt.
std::uint64_t verify_logged_orders(const LogPayload& payload);

class Testbed {
 public:
  Testbed(const ServerLayout& layout, const RunOptions& options, bool is_logon_skipped = false);

  // Returns when `terminal_count` terminals in total have logged on.
  void connect_terminals(std::uint32_t terminal_count);
  // Returns when every terminal is on gateway 0.
  void gather_terminals();
  // Connects the terminals. Every second one, starting at `first_moved_index`, ends up on gateway 1.
  void spread_terminals(std::uint32_t terminal_count, std::uint32_t first_moved_index);
  // Asks gateway `source` to move `terminals`, evenly over `duration`, and returns at once. An empty `target`
  // allows any other gateway.
  void request_handoffs(const std::vector<std::uint32_t>& terminals, std::size_t source,
                        std::optional<std::size_t> target = {}, Duration duration = {});
  // Returns when every requested handoff is complete.
  void wait_for_handoffs();
  // Returns false if one is incomplete at `deadline`.
  bool wait_for_handoffs_until(TimePoint deadline);

  // Returns the time at which the load starts.
  TimePoint start_load(const Load& load);
  // See LoadGenerator.
  void set_rate_factor(double factor);
  void start_polling() { generator_.start_polling(); }
  std::uint64_t get_outstanding_count() const { return generator_.get_counters().outstanding_count; }
  // Waits for the end of the load and for its replies. Orders that are outstanding at `deadline` are
  // unanswered.
  LoadResult finish_load(TimePoint deadline = kNever);
  LoadResult run_load(const Load& load);
  // Throws unless the nodes' logs, if enabled, hold as many orders as were sent, and each is intact.
  void verify_logs();
  // Verifies the orders that are on the disks of `nodes`.
  static std::uint64_t count_logged_orders(const std::vector<ClusterNode>& nodes);
  std::uint64_t get_sent_order_count() const { return sent_order_count_; }
  // Returns when every log has all its copies.
  void wait_for_replication(Duration timeout = std::chrono::seconds{30});
  void send_signal(const std::string& node_name, int signal) { servers_.send_signal(node_name, signal); }
  void recover_node(const std::string& node_name) { servers_.recover_node(node_name); }
  void restart_node(const std::string& node_name) { servers_.restart_node(node_name); }

  // Throws if a process or a terminal fails meanwhile.
  void run_until(TimePoint deadline);
  const ClusterConfig& get_cluster() const { return servers_.get_cluster(); }
  const std::vector<int>& get_cpus() const { return cpus_.get_all_cpus(); }
  PacketRelay& get_packet_relay() { return servers_.get_packet_relay(); }
  int get_pid(const std::string& node_name) const { return servers_.get_pid(node_name); }
  Duration read_node_cpu_time(const std::string& node_name) const {
    return read_cpu_time(get_pid(node_name));
  }
  Duration read_total_cpu_time() const { return servers_.read_total_cpu_time(); }

 private:
  // Returns false if `get_count` stays at one positive value for `timeout`, or is positive at `deadline`.
  bool wait_for_zero(const std::function<std::int64_t()>& get_count, Duration timeout,
                     TimePoint deadline = kNever);
  void send_move_request(const std::vector<std::string>& sources, const MoveRequest& request);

  ServerLayout layout_;
  CpuReservation cpus_;
  ServerGroup servers_;
  EventLoop loop_;
  std::optional<ClusterController> controller_;  // For HST.
  OwnedDescriptor control_socket_;               // For the other implementations.
  LoadGenerator generator_;
  TimePoint load_end_time_;
  std::uint64_t sent_order_count_ = 0;
  std::uint64_t expected_handoff_count_ = 0;
  std::uint64_t pending_request_count_ = 0;
};

}  // namespace hst::bench
