// How many commits an owner makes, and how long orders wait for them, in virtual time.
#include "tests/simulation/scripted_testbed.h"

namespace hst::sim {
namespace {

// A server round trip and a few syncs of the default HostConfig.
constexpr Duration kCommitTime = 1200us;

struct OrderCosts {
  std::uint64_t commit_count = 0;
  std::size_t datagram_count = 0;  // To the client.
  Duration max_excess_latency{};
};

// Of one second of orders.
OrderCosts measure_orders(const TestbedConfig& config, Duration order_interval) {
  Testbed testbed(config);
  const ConnectionHistory& history =
      testbed.establish_connection(make_order_workload(2s / order_interval, order_interval));
  testbed.run_for(900ms);
  OrderCosts costs;
  testbed.get_network().set_filter([&](const Datagram& datagram) {
    if (datagram.receiver == testbed.client.get_index()) ++costs.datagram_count;
    return true;
  });
  const std::uint64_t& position = testbed.source.get_process().get_store_observations().committed_position;
  const std::uint64_t& written_offset = history.get_stream(Side::kClient).written_offset;
  const std::uint64_t initial_position = position;
  std::map<std::uint64_t, TimePoint> write_times;  // By end offset.
  std::ignore = testbed.run_until(
      [&] {
        write_times.try_emplace(written_offset, testbed.get_time());
        const auto oldest = write_times.upper_bound(history.get_stream(Side::kServer).consumed_offset);
        if (oldest == write_times.end()) return false;
        const Duration latency = testbed.get_time() - oldest->second;
        costs.max_excess_latency = std::max(costs.max_excess_latency, latency - 2 * config.access_link.delay);
        return false;
      },
      1s);
  costs.commit_count = position - initial_position;
  return costs;
}

TEST(BatchingTest, IntervalFollowsTheWaitForACore) {
  const auto count_commits = [](Duration max_core_wait) {
    return measure_orders(
               {.server = {.store = StoreKind::kReplicated, .cpu_costs = {.max_core_wait = max_core_wait}},
                .access_link = {.delay = 16ms}},
               100us)
        .commit_count;
  };
  const std::uint64_t idle_count = count_commits(0s);
  EXPECT_GT(idle_count, 1s / kCommitTime);
  EXPECT_LT(count_commits(2ms), idle_count / 2);
}

TEST(BatchingTest, OrderOfADistantClientWaitsOnlyForThePreviousCommit) {
  const OrderCosts costs =
      measure_orders({.server = {.store = StoreKind::kReplicated}, .access_link = {.delay = 64ms}}, 300us);
  EXPECT_LE(costs.max_excess_latency, kCommitTime);
  EXPECT_LE(costs.datagram_count, costs.commit_count + 5) << "acknowledgements did not wait for the replies";
}

TEST(BatchingTest, SomeOrdersNeverWaitForABatch) {
  struct TestCase {
    const char* name;
    HostConfig server;
    Duration rtt;
    Duration order_interval;
  };
  const TestCase test_cases[] = {
      {"nearby client", {.store = StoreKind::kReplicated}, 200us, 1ms},
      {"rare orders", {.store = StoreKind::kReplicated}, 100ms, 5ms},
      {"one copy", {.store = StoreKind::kLocal}, 100ms, 1ms},
      {"commit_interval=0",
       {.endpoint = {.commit_interval = 0s}, .store = StoreKind::kReplicated},
       100ms,
       1ms},
  };
  for (const auto& [name, server, rtt, order_interval] : test_cases) {
    SCOPED_TRACE(name);
    const OrderCosts costs =
        measure_orders({.server = server, .access_link = {.delay = rtt / 2}}, order_interval);
    EXPECT_NEAR(costs.commit_count, 1s / order_interval, 2);
    EXPECT_LE(costs.max_excess_latency, kCommitTime);
  }
}

TEST(BatchingTest, SlowCommitsOverlapAndGetLargerBatches) {
  constexpr Duration kServerRtt = 24ms;
  const OrderCosts costs = measure_orders({.server = {.store = StoreKind::kReplicated},
                                           .access_link = {},
                                           .server_link = {.delay = kServerRtt / 2}},
                                          100us);
  EXPECT_LE(costs.commit_count, 250U);
  EXPECT_LE(costs.max_excess_latency, kServerRtt * 5 / 4 + kCommitTime);
}

TEST(BatchingTest, CommitIntervalAppliesToAnyClientAndStore) {
  for (const StoreKind store : {StoreKind::kLocal, StoreKind::kReplicated}) {
    const OrderCosts costs = measure_orders(
        {.server = {.endpoint = {.commit_interval = 4ms}, .store = store}, .access_link = {}}, 100us);
    EXPECT_NEAR(costs.commit_count, 250, 2);
  }
}

TEST(BatchingTest, AcknowledgementWaitsForTheReplyOfASlowCommit) {
  const OrderCosts costs = measure_orders(
      {.server = {.store = StoreKind::kLocal, .min_sync_delay = 5ms}, .access_link = {}}, 20ms);
  EXPECT_LE(costs.datagram_count, costs.commit_count + 5);
}

TEST(BatchingTest, AcknowledgementWithoutAReplyHasItsUsualDelay) {
  ScriptedTestbed testbed;
  const HandlePair handles = testbed.connect_client();
  testbed.run_for(1s);
  testbed.send_order(handles, "order");
  ASSERT_EQ(testbed.source.get_endpoint().consume(handles.source, 5), Status::kOk);
  testbed.run_for(kRtt / 2 + 3ms);
  EXPECT_EQ(get_saved_offset(testbed.client, handles.client), 5U);
}

class OpenBatchTest : public testing::Test {
 protected:
  // Returns the source's handle of a new connection with three unread bytes.
  ConnectionHandle connect_trader() {
    const HandlePair handles = testbed.connect_client();
    testbed.send_order(handles, "123");
    return handles.source;
  }
  void consume_byte(ConnectionHandle handle) {
    ASSERT_EQ(source.consume(handle, 1), Status::kOk);
    testbed.run_for(1us);
  }
  bool has_open_batch() const { return testbed.source.get_process().get_store_observations().has_open_batch; }

  ScriptedTestbed testbed{{.server = {.store = StoreKind::kReplicated}, .access_link = {.delay = 50ms}}};
  Endpoint& source = testbed.source.get_endpoint();
};

TEST_F(OpenBatchTest, FreezeSubmitsTheBatchDuringACommit) {
  const ConnectionHandle trader = connect_trader();
  consume_byte(trader);
  const ConnectionHandle moved = connect_trader();
  const PreparedHandoff handoff = testbed.prepare_handoff(moved);
  consume_byte(trader);
  consume_byte(trader);
  ASSERT_TRUE(has_open_batch());
  ASSERT_EQ(source.freeze(moved, handoff.epoch, {}), Status::kOk);
  testbed.run_for(1us);
  EXPECT_FALSE(has_open_batch());
}

}  // namespace
}  // namespace hst::sim
