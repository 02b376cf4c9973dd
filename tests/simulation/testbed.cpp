#include "tests/simulation/testbed.h"

#include "sim/simulator/replica_checks.h"
#include "sim/simulator/violation.h"

namespace hst::sim {

Testbed::Testbed(const TestbedConfig& config)
    : Simulation(config.seed, std::getenv("HST_SIM_TRACE") != nullptr),
      source(add_cluster(config)),
      target(get_host(1)),
      third_server(get_host(2)),
      client(add_client(config.client, config.access_link)),
      failover_timeout_(config.failover_timeout) {
  if (config.server.store == StoreKind::kReplicated) wait_for_repair(*this);
}

Host& Testbed::add_cluster(const TestbedConfig& config) {
  get_network().get_server_link() = config.server_link;
  add_servers(std::vector(config.server_count, config.server));
  return get_host(0);
}

ConnectionHistory& Testbed::establish_connection(Workload workload) {
  workload.failover_timeout = failover_timeout_;
  ConnectionHistory& history = open_connection(client, source, workload);
  wait_until([&] { return !history.get_ownerships().empty(); });
  return history;
}

void Testbed::complete_handoff(ConnectionHistory& history, const Host& next_owner) {
  start_handoff(history, next_owner);
  wait_until([&] { return history.get_ownerships().back().host == next_owner.get_index(); });
}

void Testbed::freeze_connection(ConnectionHistory& history) {
  start_handoff(history, target);
  wait_until([&] { return is_state_released(history); });
}

void Testbed::wait_until(const std::function<bool()>& condition) {
  SIM_REQUIRE(run_until(condition, 200s), "progress: wait_until() timed out");
}

void Testbed::expect_exact_streams(const ConnectionHistory& history) {
  run_to_completion();
  for (const Side writer : {Side::kClient, Side::kServer}) {
    SCOPED_TRACE(to_string(writer));
    const StreamHistory& stream = history.get_stream(writer);
    EXPECT_EQ(stream.acknowledged_offset, history.get_workload(writer).total_size);
    EXPECT_EQ(stream.closed.value().cause, CloseCause::kCompleted);
  }
}

void Testbed::schedule_datagram(HostIndex sender, const SocketAddress& destination, const Bytes& bytes) {
  get_scheduler().schedule_after(0s, [=, this] { get_network().send_datagram(sender, destination, bytes); });
}

void Testbed::start_capture() {
  get_network().set_filter([this](const Datagram& datagram) {
    captured_datagrams.push_back(datagram);
    return true;
  });
}

void Testbed::replay_capture() {
  for (const Datagram& datagram : std::exchange(captured_datagrams, {})) {
    get_network().send_datagram(datagram.sender, datagram.destination, datagram.bytes);
  }
}

bool is_state_released(const ConnectionHistory& history) {
  return history.get_ownerships().back().state == Ownership::State::kFrozen &&
         !history.has_uncommitted_batch();
}

void test_each_handoff_step(const std::function<void(Testbed&, ConnectionHistory&)>& test,
                            const TestbedConfig& config) {
  bool is_confirmed = false;
  for (int step_count = 1; !is_confirmed && !testing::Test::HasFailure(); ++step_count) {
    SCOPED_TRACE(fmt::format("after {} steps", step_count));
    ASSERT_LT(step_count, 2000);
    Testbed testbed(config);
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(30, 10ms));
    testbed.run_for(kRtt);
    testbed.start_handoff(history, testbed.target);
    for (int step = 0; step < step_count; ++step) testbed.get_scheduler().run_step(kNever);
    is_confirmed = !history.get_attempts().empty() && history.get_attempts()[0].confirmation_time != kNever;
    EXPECT_NO_THROW(test(testbed, history));
  }
}

}  // namespace hst::sim
