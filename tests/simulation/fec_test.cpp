// The venue's order traffic on lossy client links, in virtual time.
#include "sim/simulator/measurement.h"
#include "sim/simulator/order_schedule.h"
#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

TEST(FecTest, BusyConnectionMovesWithoutARetransmissionDelay) {
  struct TestCase {
    const char* name;
    double loss_probability;
    Duration sync_delay;  // A longer one batches the replies into larger packets.
    Duration max_excess_latency;
    double max_overhead;  // UDP payload per stream byte.
  };
  const TestCase test_cases[] = {
      {"clean", 0, 0us, 2ms, 1.35},
      {"1%", 0.01, 0us, 10ms, 2},
      {"1%, batched", 0.01, 1500us, kRtt / 2, 2},
      {"30%", 0.3, 0us, kRtt, 4.5},
      {"30%, batched", 0.3, 1500us, kRtt, 4.5},
  };
  const std::vector<ScheduledWrite> orders = draw_order_schedule(/*seed=*/1, 500us, 4500ms);
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    Testbed testbed({.server = {.store = StoreKind::kLocal,
                                .min_sync_delay = test_case.sync_delay,
                                .log = {.segment_size = 1 << 20}},
                     .access_link = {.delay = kRtt / 2, .loss_probability = test_case.loss_probability}});
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(orders));
    Duration handoff_time = 1500ms;  // The backlog of the handshake has ended by then.
    std::vector<Duration> delays;    // The largest excess latency around each handoff.
    for (const ScheduledWrite& order : orders) {
      // At 30% loss, the previous handoff may take longer than the interval.
      if (order.time > handoff_time && history.get_ownerships().size() > delays.size() && delays.size() < 5) {
        testbed.start_handoff(history,
                              history.get_ownerships().size() % 2 == 1 ? testbed.target : testbed.source);
        handoff_time += 500ms;
        delays.emplace_back();
      }
      testbed.wait_until(
          [&] { return history.get_stream(Side::kServer).consumed_offset >= order.end_offset; });
      if (delays.empty()) continue;
      delays.back() =
          std::max(delays.back(), testbed.get_time() - history.get_start_time() - order.time - kRtt);
    }
    EXPECT_EQ(history.get_ownerships().size(), 6U);
    // One of the five may meet a run of losses that no affordable code repairs.
    EXPECT_LT(to_seconds(compute_percentile(delays, 80)), to_seconds(test_case.max_excess_latency));
    const EndpointStatistics& statistics = testbed.client.get_endpoint().get_statistics();
    EXPECT_LT(statistics.bytes_sent + statistics.bytes_received,
              test_case.max_overhead * 2 * orders.back().end_offset);
  }
}

TEST(FecTest, GapUnderRepairCausesNoBareAcknowledgement) {
  constexpr Duration kOrderInterval = 500us;
  Testbed testbed({.access_link = {.delay = kRtt / 2, .loss_probability = 0.3}});
  testbed.establish_connection(make_order_workload(1'000'000, kOrderInterval));
  testbed.run_for(2s);
  const EndpointStatistics& statistics = testbed.client.get_endpoint().get_statistics();
  const std::uint64_t earlier_count = statistics.datagrams_sent;
  testbed.run_for(2s);
  // A fifth of the replies follow a lost one.
  EXPECT_LT(statistics.datagrams_sent - earlier_count, 1.1 * (2s / kOrderInterval));
}

TEST(FecTest, HandoffResendsHalfOfARoundTrip) {
  constexpr Duration kOrderInterval = 300us;
  constexpr int kHandoffCount = 4;
  Testbed testbed({.access_link = {.delay = kRtt / 2, .loss_probability = 0.005}});
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(1'000'000, kOrderInterval));
  testbed.run_for(1s);
  const EndpointStatistics& statistics = testbed.client.get_endpoint().get_statistics();
  const std::uint64_t earlier_size = statistics.stream_bytes_resent;
  for (int index = 0; index < kHandoffCount; ++index) {
    testbed.complete_handoff(history, index % 2 == 0 ? testbed.target : testbed.source);
    testbed.run_for(200ms);
  }
  EXPECT_LT(statistics.stream_bytes_resent - earlier_size,
            0.8 * kHandoffCount * (kRtt / kOrderInterval) * kOrderSize);
}

// The orders that are written and not yet answered.
std::uint64_t count_outstanding_orders(const ConnectionHistory& history) {
  return (history.get_stream(Side::kClient).written_offset -
          history.get_stream(Side::kServer).consumed_offset) /
         kOrderSize;
}

TEST(FecTest, VaryingDelayDoesNotSuspendTheRedundancy) {
  constexpr Duration kOrderInterval = 500us;
  Testbed testbed({.access_link = {.delay = kRtt / 2, .loss_probability = 0.3}});
  const ConnectionHistory& history =
      testbed.establish_connection(make_order_workload(1'000'000, kOrderInterval));
  testbed.run_for(2s);
  LinkConditions& link = testbed.get_network().get_access_link(testbed.client.get_index());
  int late_step_count = 0;
  for (int step = 0; step < 3000; ++step) {
    link.delay = kRtt / 2 + 500us + std::abs(step % 16 - 8) * 400us;
    testbed.run_for(1ms);
    if (count_outstanding_orders(history) * kOrderInterval > 2 * kRtt) ++late_step_count;
  }
  EXPECT_LT(late_step_count, 150);
}

TEST(FecTest, WindowRecoversAfterCongestionDespiteRandomLoss) {
  constexpr Duration kOrderInterval = 300us;
  std::vector<Duration> recovery_times;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Testbed testbed(
        {.seed = seed, .access_link = {.delay = kRtt / 2, .loss_probability = 0.3, .queue_size = 8000}});
    const ConnectionHistory& history =
        testbed.establish_connection(make_order_workload(1'000'000, kOrderInterval));
    testbed.run_for(1s);
    LinkConditions& link = testbed.get_network().get_access_link(testbed.client.get_index());
    link.bits_per_second = 1'000'000;
    testbed.run_for(2s);
    link.bits_per_second = 1'000'000'000;
    link.queue_size = 1 << 20;
    const TimePoint start_time = testbed.get_time();
    testbed.wait_until([&] { return count_outstanding_orders(history) * kOrderInterval < 2 * kRtt; });
    recovery_times.push_back(testbed.get_time() - start_time);
    fmt::print("seed={}: the backlog ends after {:.2f} s\n", seed, to_seconds(recovery_times.back()));
  }
  EXPECT_LT(to_seconds(compute_percentile(recovery_times, 50)), 2.5);
}

}  // namespace
}  // namespace hst::sim
