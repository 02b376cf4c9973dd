// All durations and rates are in virtual time, so the results do not depend on the machine.
#include "sim/simulator/measurement.h"
#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

// From the request to the confirmation. An attempt that is never confirmed has an unbounded duration.
std::vector<Duration> measure_handoff_durations(const TestbedConfig& config) {
  Testbed testbed(config);
  Workload workload = make_order_workload(10, 200ms);
  workload.client.end_time = TimePoint{20s};
  ConnectionHistory& history = testbed.establish_connection(workload);
  for (const Host* next_owner : {&testbed.target, &testbed.source, &testbed.target}) {
    testbed.complete_handoff(history, *next_owner);
    testbed.wait_until([&] { return history.get_attempts().back().confirmation_time != kNever; });
  }
  testbed.expect_exact_streams(history);
  std::vector<Duration> durations;
  for (const HandoffAttempt& attempt : history.get_attempts())
    durations.push_back(attempt.confirmation_time - attempt.start_time);
  return durations;
}

// The first handoff of each connection follows its handshake at once, and has to open the peer link.
TEST(PerformanceTest, P5HoldsAtThirtyPercentLoss) {
  for (const Duration rtt : {30ms, 230ms}) {
    for (const double mean_burst_length : {1, 3}) {
      TestbedConfig config;
      config.server_link = {.loss_probability = 0.3, .mean_burst_length = mean_burst_length};
      config.access_link = config.server_link;
      config.access_link.delay = rtt / 2;
      std::vector<Duration> durations;
      for (config.seed = 1; config.seed <= 400; ++config.seed) {
        ASSERT_NO_THROW(std::ranges::copy(measure_handoff_durations(config), std::back_inserter(durations)))
            << "seed " << config.seed;
      }
      const double p99_seconds = to_seconds(compute_percentile(durations, 99));
      fmt::print("rtt={} s mean_burst_length={}: p99 handoff duration {:.3f} s\n", to_seconds(rtt),
                 mean_burst_length, p99_seconds);
      EXPECT_LE(p99_seconds, 2.0);
    }
  }
}

// An application starts no handoff to a target that appears silent, so false silence delays handoffs.
TEST(PerformanceTest, LossDoesNotMakeAnIdlePeerLinkAppearSilent) {
  Testbed testbed({.server_link = {.loss_probability = 0.3}});
  Endpoint& endpoint = testbed.source.get_endpoint();
  const HandoffTarget target = testbed.target.get_target();
  testbed.source.schedule_task(testbed.get_time(), [&] { endpoint.open_peer_link(target); });
  Duration max_silence{};
  const auto sample_silence = [&](Duration duration) {
    for (const TimePoint end_time = testbed.get_time() + duration; testbed.get_time() < end_time;) {
      testbed.source.schedule_task(testbed.get_time(), [&] {
        max_silence = std::max(max_silence, endpoint.get_peer_silence(target));
      });
      testbed.run_for(10ms);
    }
  };
  sample_silence(30min);
  fmt::print("the longest silence is {:.3f} s\n", to_seconds(max_silence));
  EXPECT_LT(to_seconds(max_silence), 0.4);
  testbed.target.pause_process(10s);
  sample_silence(10s);
  EXPECT_GT(to_seconds(max_silence), 4);
}

constexpr std::uint64_t kBitsPerSecond = 50'000'000;

// Fractions of kBitsPerSecond.
struct Rates {
  double sent;
  double delivered;
};

Rates measure_rates(Testbed& testbed, const ConnectionHistory& history, Side writer) {
  constexpr Duration kInterval = 3s;
  const Endpoint& endpoint = (writer == Side::kClient ? testbed.client : testbed.source).get_endpoint();
  testbed.run_for(2s);
  const std::uint64_t sent_size = endpoint.get_statistics().bytes_sent;
  const std::uint64_t delivered_size = history.get_stream(writer).consumed_offset;
  testbed.run_for(kInterval);
  const double capacity = to_seconds(kInterval) * kBitsPerSecond / 8;
  return {(endpoint.get_statistics().bytes_sent - sent_size) / capacity,
          (history.get_stream(writer).consumed_offset - delivered_size) / capacity};
}

Workload make_endless_workload(Side writer) {
  constexpr std::uint64_t kSize = std::uint64_t{1} << 40;
  return writer == Side::kClient ? make_bulk_workload(kSize, 0) : make_bulk_workload(0, kSize);
}

TEST(PerformanceTest, BulkTransferFillsTheLinkWithoutOverloadingIt) {
  struct TestCase {
    const char* name;
    double loss_probability;
    std::size_t queue_size;
    double min_delivered_rate;
  };
  const TestCase test_cases[] = {
      {"clean", 0, 200'000, 0.85},
      {"30% loss", 0.3, 200'000, 0.5},
      {"short queue", 0, 16'000, 0.75},
  };
  for (const TestCase& test_case : test_cases) {
    for (const Side writer : {Side::kClient, Side::kServer}) {
      Testbed testbed({.access_link = {.delay = kRtt / 2,
                                       .loss_probability = test_case.loss_probability,
                                       .bits_per_second = kBitsPerSecond,
                                       .queue_size = test_case.queue_size}});
      const Rates rates =
          measure_rates(testbed, testbed.establish_connection(make_endless_workload(writer)), writer);
      fmt::print("{}, from the {}: sent {:.2f} and delivered {:.2f} of the link rate\n", test_case.name,
                 to_string(writer), rates.sent, rates.delivered);
      EXPECT_GE(rates.delivered, test_case.min_delivered_rate);
      EXPECT_LE(rates.sent, 1.1);
    }
  }
}

TEST(PerformanceTest, QueueOverflowReducesTheSendRate) {
  for (const bool is_thin : {false, true}) {
    SCOPED_TRACE(is_thin ? "thin stream" : "bulk");
    Testbed testbed(
        {.access_link = {.delay = kRtt / 2, .bits_per_second = kBitsPerSecond, .queue_size = 16'000}});
    const ConnectionHistory& history = testbed.establish_connection(
        is_thin ? make_order_workload(1'000'000, 1ms) : make_endless_workload(Side::kClient));
    const Rates before = measure_rates(testbed, history, Side::kClient);
    const std::uint64_t overflow_count = testbed.get_network().get_statistics().overflow_count;
    const double reduced_rate = before.delivered / 2;
    LinkConditions& link = testbed.get_network().get_access_link(testbed.client.get_index());
    link.bits_per_second = reduced_rate * kBitsPerSecond;
    link.queue_size = 4000;
    const Rates after = measure_rates(testbed, history, Side::kClient);
    EXPECT_GT(testbed.get_network().get_statistics().overflow_count, overflow_count);
    EXPECT_LE(after.sent, 1.2 * reduced_rate);
    EXPECT_GE(after.delivered, 0.5 * reduced_rate);
  }
}

TEST(PerformanceTest, RecoversALossPromptlyAfterSecondsOfQueueingDelay) {
  Testbed testbed;
  const ConnectionHistory& history = testbed.establish_connection(make_order_workload(20, 19s));
  LinkConditions& link = testbed.get_network().get_access_link(testbed.client.get_index());
  link.delay = 3s;
  testbed.wait_until([&] { return history.get_stream(Side::kServer).consumed_offset >= 10 * kOrderSize; });
  link.delay = kRtt / 2;
  testbed.run_for(TimePoint{10 * 19s - 1ms} - testbed.get_time());
  link.loss_probability = 1;
  testbed.run_for(100ms);
  link.loss_probability = 0;
  testbed.run_for(1100ms);
  EXPECT_EQ(history.get_stream(Side::kServer).consumed_offset, 11 * kOrderSize);
}

TEST(PerformanceTest, DelayFromOtherTrafficDoesNotStarveABusyConnection) {
  constexpr Duration kOrderInterval = 100us;
  Testbed testbed({.access_link = {.delay = 1ms}});
  const ConnectionHistory& history =
      testbed.establish_connection(make_order_workload(1'000'000, kOrderInterval));
  LinkConditions& link = testbed.get_network().get_access_link(testbed.client.get_index());
  Duration next_delay{};
  Duration max_lag{};
  for (int step = 0; step < 10'000; ++step) {
    if (step % 40 == 0) next_delay = 1ms + testbed.get_scheduler().get_random().draw_duration(25ms);
    link.delay = std::max(next_delay, link.delay - 500us);
    testbed.run_for(1ms);
    const auto answered_count =
        static_cast<std::int64_t>(history.get_stream(Side::kServer).consumed_offset / kOrderSize);
    max_lag =
        std::max(max_lag, testbed.get_time() - history.get_start_time() - answered_count * kOrderInterval);
  }
  fmt::print("the largest lag is {:.3f} s\n", to_seconds(max_lag));
  EXPECT_LT(to_seconds(max_lag), 0.15);
}

TEST(PerformanceTest, BulkTransferRecoversAfterThePathDelayGrows) {
  Testbed testbed({.access_link = {.delay = 2ms, .bits_per_second = kBitsPerSecond, .queue_size = 200'000}});
  const ConnectionHistory& history = testbed.establish_connection(make_endless_workload(Side::kClient));
  testbed.run_for(1s);
  testbed.get_network().get_access_link(testbed.client.get_index()).delay = kRtt / 2;
  EXPECT_GE(measure_rates(testbed, history, Side::kClient).delivered, 0.85);
}

// New orders fit the lower MTU and keep being SACKed. Only the retransmission, which joins many, does not.
TEST(PerformanceTest, BusyConnectionRecoversAfterThePathMtuFalls) {
  constexpr std::size_t kLowerMtu = 1300;
  Testbed testbed;
  const ConnectionHistory& history = testbed.establish_connection(make_order_workload(1'000'000, 3ms));
  LinkConditions& link = testbed.get_network().get_access_link(testbed.client.get_index());
  const auto cut_link = [&](Duration duration) {
    link.loss_probability = 1;
    testbed.run_for(duration);
    link.loss_probability = 0;
  };
  testbed.start_capture();
  cut_link(4s);  // The backlog starts the MTU search.
  testbed.run_for(3s);
  ASSERT_TRUE(std::ranges::any_of(testbed.captured_datagrams, [&](const Datagram& datagram) {
    return datagram.bytes.size() > kLowerMtu;
  }));
  link.mtu = kLowerMtu;
  cut_link(100ms);
  const std::uint64_t written_offset = history.get_stream(Side::kClient).written_offset;
  testbed.run_for(1s);
  EXPECT_GE(history.get_stream(Side::kServer).consumed_offset, written_offset);
}

TEST(PerformanceTest, PartialMessagesThatFillTheBufferBudgetStillComplete) {
  constexpr std::size_t kMessageSize = 500'000;
  TestbedConfig config;
  config.server.endpoint.max_buffered_bytes = kMessageSize;
  Testbed bed(config);
  Workload workload = make_bulk_workload(2 * kMessageSize, 0);
  workload.server.message_size = kMessageSize;
  std::vector<const ConnectionHistory*> histories(8);
  for (auto& history : histories) history = &bed.open_connection(bed.client, bed.source, workload);
  for (const auto* history : histories) bed.expect_exact_streams(*history);
}

TEST(PerformanceTest, OneWayTrafficWithLossStaysBoundedForADay) {
  Testbed testbed({.server = {}, .access_link = {.delay = kRtt / 2, .loss_probability = 0.3}});
  Workload workload = make_order_workload(24h / 1s, 1s);
  workload.server = {.ending = Ending::kFinishAfterPeer};
  const ConnectionHistory& history = testbed.establish_connection(workload);
  testbed.run_for(1h);
  std::size_t max_acknowledgement_size = 0;
  testbed.get_network().set_filter([&](const Datagram& datagram) {
    if (datagram.sender == testbed.source.get_index())
      max_acknowledgement_size = std::max(max_acknowledgement_size, datagram.bytes.size());
    return true;
  });
  const std::int64_t heap_size = get_heap_size();
  testbed.run_for(23h - 1min);
  EXPECT_LT(get_heap_size() - heap_size, 64 << 10);
  EXPECT_LT(max_acknowledgement_size, 200U);
  testbed.expect_exact_streams(history);
}

TEST(PerformanceTest, IdleConnectionsCostOnlyTheirKeepalives) {
  constexpr std::uint64_t kConnectionCount = 100'000;
  Testbed testbed({.access_link = {}});
  for (std::uint64_t index = 0; index < kConnectionCount; ++index) {
    testbed.open_connection(testbed.client, testbed.source,
                            {.client = {.end_time = kNever}, .server = {.end_time = kNever}});
    testbed.run_for(50us);
  }
  testbed.run_for(1s);
  Endpoint& endpoint = testbed.source.get_endpoint();
  ASSERT_EQ(endpoint.get_statistics().connection_count, kConnectionCount);
  EXPECT_EQ(endpoint.get_statistics().buffered_bytes, 0U);

  // If a poll visited every connection, these would be 5e10 visits, and the test would time out.
  const std::uint64_t datagram_count = testbed.get_network().get_statistics().datagram_count;
  const TimePoint end_time = testbed.get_time() + EndpointConfig{}.liveness_timeout / 6;
  while (testbed.get_time() < end_time) {
    testbed.source.schedule_task(testbed.get_time(), [] {});
    testbed.run_for(10us);
  }
  EXPECT_NEAR(testbed.get_network().get_statistics().datagram_count - datagram_count, 2 * kConnectionCount,
              0.3 * kConnectionCount);
}

}  // namespace
}  // namespace hst::sim
