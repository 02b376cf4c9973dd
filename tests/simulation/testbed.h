#pragma once

#include <gtest/gtest.h>

#include "sim/simulator/simulation.h"

namespace hst::sim {

inline constexpr Duration kRtt = 30ms;

struct TestbedConfig {
  std::uint64_t seed = 1;
  HostConfig server{.store = StoreKind::kLocal};
  HostConfig client;
  LinkConditions access_link{.delay = kRtt / 2};
  LinkConditions server_link;
  std::size_t server_count = 3;
  std::optional<Duration> failover_timeout;  // Of establish_connection().
};

// Three servers with delivery logs and one client. The simulation's checkers apply to every test; the
// environment variable HST_SIM_TRACE enables its trace.
class Testbed : public Simulation {
 public:
  explicit Testbed(const TestbedConfig& config = {});

  // Connects to `source`, and runs until it has accepted.
  ConnectionHistory& establish_connection(Workload workload);
  // Runs until `next_owner` has activated.
  void complete_handoff(ConnectionHistory& history, const Host& next_owner);
  // Starts a handoff to `target`, and runs until the source has frozen, committed and sent what it could.
  void freeze_connection(ConnectionHistory& history);
  // Throws Violation if `condition` is still false after 200 s.
  void wait_until(const std::function<bool()>& condition);
  // Runs to completion, and expects that each side has saved exactly the other's workload.
  void expect_exact_streams(const ConnectionHistory& history);
  // Sends `bytes` in the next step, so a filter may call it.
  void schedule_datagram(HostIndex sender, const SocketAddress& destination, const Bytes& bytes);
  // Records every later datagram in `captured_datagrams`.
  void start_capture();
  // Sends the datagrams that were captured so far once more.
  void replay_capture();

  Host& source;
  Host& target;
  Host& third_server;
  Host& client;
  std::vector<Datagram> captured_datagrams;

 private:
  // Returns the first server.
  Host& add_cluster(const TestbedConfig& config);

  std::optional<Duration> failover_timeout_;
};

// Whether the latest owner is frozen and has committed its records, so that STATE may leave.
bool is_state_released(const ConnectionHistory& history);

// Starts a handoff from `source` to `target` under order traffic, and calls `test` on a new testbed for each
// simulator step from the request to the confirmation.
void test_each_handoff_step(const std::function<void(Testbed&, ConnectionHistory&)>& test,
                            const TestbedConfig& config = {});

}  // namespace hst::sim
