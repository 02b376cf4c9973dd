// The unsaved replies of resumable connections, which every member of the log keeps in memory.
#include "sim/simulator/replica_checks.h"
#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;

// The client reads nothing for `stall_duration`.
ConnectionHistory& open_stalled_reader(Testbed& testbed, std::size_t size, Duration stall_duration) {
  Workload workload = make_bulk_workload(0, size);
  workload.server.write_size = 64 << 10;
  workload.server.write_interval = 20ms;
  workload.client.read_start_time = testbed.get_time() + stall_duration;
  return testbed.establish_connection(workload);
}

ReplicatedLog& get_source_log(Testbed& testbed) { return *testbed.source.get_process().get_log().replicated; }

TEST(ReplicatedOutputTest, BuffersAndTheirCopiesStayWithinMaxBufferedBytes) {
  constexpr std::size_t kLimit = 16 * kMebibyte;
  TestbedConfig config{.server = {.store = StoreKind::kReplicated}, .failover_timeout = 1s};
  config.server.endpoint.max_buffered_bytes = kLimit;
  config.server.endpoint.send_buffer_size = 2 * kMebibyte;
  config.client.endpoint.receive_buffer_size = 64 << 10;
  Testbed testbed(config);
  std::vector<const ConnectionHistory*> histories;
  for (int index = 0; index < 8; ++index)
    histories.push_back(&open_stalled_reader(testbed, 2 * kMebibyte, 5s));
  testbed.run_for(3s);
  const std::size_t size = testbed.source.get_endpoint().get_statistics().buffered_bytes +
                           3 * get_source_log(testbed).get_retained_output_size();
  EXPECT_GT(size, kLimit * 9 / 10);
  // Each buffer may reach 64 KiB beyond the limit.
  EXPECT_LE(size, kLimit + 4 * histories.size() * (64 << 10));
  for (const ConnectionHistory* history : histories) testbed.expect_exact_streams(*history);
  EXPECT_EQ(testbed.source.get_endpoint().get_statistics().replicated_output_bytes, 0U);
}

TEST(ReplicatedOutputTest, StateTransferYieldsToOrdersOnANarrowUplink) {
  Testbed testbed({.server = {.store = StoreKind::kReplicated}, .server_count = 5, .failover_timeout = 1s});
  testbed.run_for(1s);
  open_stalled_reader(testbed, 16 * kMebibyte, 30s);
  testbed.run_for(8s);
  ASSERT_EQ(get_source_log(testbed).get_retained_output_size(), 16 * kMebibyte);
  const std::array hosts{testbed.source.get_index()};
  testbed.get_network().add_machine(hosts, {.datagram_cost = 250us}, /*seed=*/1);
  const ConnectionHistory& history = testbed.establish_connection(make_order_workload(1500, 10ms));
  std::vector<Duration> delays;
  testbed.get_observers().on_delivery = [&](const ConnectionHistory& connection, Side reader) {
    if (&connection != &history || reader == Side::kServer) return;
    const std::int64_t order_index = history.get_stream(Side::kServer).consumed_offset / kOrderSize - 1;
    delays.push_back(testbed.get_time() - history.get_start_time() - order_index * 10ms - kRtt);
  };
  const ReplicationStatus status = get_source_log(testbed).get_status();
  (*std::ranges::find(testbed.get_servers(), status.members.at(1).name, &Host::get_name))->kill_process();
  testbed.run_for(14s);
  testbed.get_observers().on_delivery = nullptr;

  std::ranges::sort(delays);
  fmt::print("order delay: p90 {} us, p99 {} us\n", delays[delays.size() * 9 / 10] / 1us,
             delays[delays.size() * 99 / 100] / 1us);
  EXPECT_LT(delays[delays.size() * 9 / 10], 15ms);
  // The transfer outlasts the timeout for a slow member, and the receiver stays.
  const ReplicationStatus final_status = get_source_log(testbed).get_status();
  EXPECT_EQ(final_status.generation, status.generation + 1);
  for (const LogMemberStatus& member : final_status.members) EXPECT_LT(member.lag_size, 64 << 10);
}

}  // namespace
}  // namespace hst::sim
