#pragma once

#include "sim/simulator/application.h"
#include "sim/simulator/host.h"

namespace hst::sim {

// Hosts, their network and the checkers. Every run_ method throws Violation when a checker fails.
class Simulation {
 public:
  explicit Simulation(std::uint64_t seed, bool is_tracing = false) : environment_(seed, is_tracing) {}

  Scheduler& get_scheduler() { return environment_.scheduler; }
  Network& get_network() { return environment_.network; }
  EmbeddedControlPlane& get_control_plane() { return environment_.control_plane; }
  Observers& get_observers() { return environment_.observers; }
  TimePoint get_time() const { return environment_.scheduler.get_time(); }
  Host& get_host(HostIndex index) { return hosts_[index]; }
  std::deque<Host>& get_hosts() { return hosts_; }
  const std::vector<Host*>& get_servers() const { return environment_.servers; }
  // The servers of each machine.
  std::vector<std::vector<Host*>> list_machines() const;
  std::deque<ConnectionHistory>& get_histories() { return environment_.histories; }
  // Null for a peer link.
  ConnectionHistory* find_history(ConnectionId id);

  Host& add_server(const HostConfig& config);
  // Starts no process before all hosts exist, so each can be told the whole cluster.
  void add_servers(const std::vector<HostConfig>& configs);
  Host& add_client(const HostConfig& config, const LinkConditions& access_link,
                   const PeerIdentity& identity = {});

  // The next five act in the responsible host's next step. `client` must be running.
  ConnectionHistory& open_connection(Host& client, const Host& server, const Workload& workload);
  // Does nothing unless another server owns the connection and has no attempt running.
  void start_handoff(ConnectionHistory& history, const Host& target);
  void cancel_handoff(ConnectionHistory& history);
  void abort_connection(ConnectionHistory& history, Host& host);
  void end_stream_early(ConnectionHistory& history, Host& host);

  void run_for(Duration duration);
  // Evaluates `condition` after each step. Returns false if `timeout` expires first.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);
  // Requires that every connection ends. `poll` runs once per virtual second.
  void run_until_closed(const std::function<void()>& poll = [] {});
  // Also requires that every Endpoint then releases all its state.
  void run_to_completion();

 private:
  bool has_sessions();
  void repeat_lost_calls();
  std::uint64_t sum_acknowledged_bytes() const;
  std::string describe_open_connections() const;
  void verify_no_leaks();

  Environment environment_;
  std::deque<Host> hosts_;
};

}  // namespace hst::sim
