// Connections that share a queue with other traffic. The benchmark tcp_fairness uses the kernel's own TCP.
#include "tests/simulation/tcp_flows.h"

namespace hst::sim {
namespace {

constexpr std::uint64_t kSharedBitsPerSecond = 30'000'000;

TestbedConfig make_bottleneck_config(std::uint64_t bits_per_second, Duration max_queue_delay) {
  return {.server = {},
          .access_link = {
              .delay = kRtt / 2,
              .bits_per_second = bits_per_second,
              .queue_size = static_cast<std::size_t>(to_seconds(max_queue_delay) * bits_per_second / 8)}};
}

TEST(FairnessTest, BulkTransferSharesAQueueWithCubic) {
  for (const Duration max_queue_delay : {kRtt / 6, kRtt, 4 * kRtt}) {
    Testbed testbed(make_bottleneck_config(kSharedBitsPerSecond, max_queue_delay));
    const ConnectionHistory& history = testbed.establish_connection(make_bulk_workload(1ULL << 40, 0));
    CubicFlow cubic_flow(testbed);
    testbed.run_for(40s);
    const double ratio =
        1.0 * history.get_stream(Side::kClient).consumed_offset / cubic_flow.get_delivered_size();
    fmt::print("max_queue_delay={} s: {:.2f} times CUBIC's throughput\n", to_seconds(max_queue_delay), ratio);
    EXPECT_GE(ratio, 0.5);
    EXPECT_LE(ratio, 2);
  }
}

struct SharedLink {
  std::uint64_t bits_per_second;
  Duration max_queue_delay;
};

constexpr SharedLink kSharedLinks[] = {{50'000'000, kRtt / 6},
                                       {50'000'000, kRtt},
                                       {50'000'000, 4 * kRtt},
                                       {10'000'000, kRtt / 3},
                                       {10'000'000, 8 * kRtt}};

// The bulk transfer starts `head_start` before the TCP flows, or after them if that is negative.
template <typename Flow>
void expect_fair_shares(std::size_t flow_count, Duration head_start, double max_ratio = 2) {
  for (const SharedLink& link : kSharedLinks) {
    Testbed testbed(make_bottleneck_config(link.bits_per_second, link.max_queue_delay));
    std::deque<Flow> flows;
    testbed.get_scheduler().schedule_after(std::max<Duration>(head_start, 0s), [&] {
      while (flows.size() < flow_count) flows.emplace_back(testbed);
    });
    testbed.run_for(std::max<Duration>(-head_start, 0s));
    const ConnectionHistory& history = testbed.establish_connection(make_bulk_workload(1ULL << 40, 0));
    const auto measure_delivered_sizes = [&](Duration duration) {
      testbed.run_for(duration);
      double tcp_size = 0;
      for (const Flow& flow : flows) tcp_size += 1.0 * flow.get_delivered_size() / flow_count;
      return std::pair(history.get_stream(Side::kClient).consumed_offset, tcp_size);
    };
    const auto [earlier_size, earlier_tcp_size] = measure_delivered_sizes(10s);
    const auto [size, tcp_size] = measure_delivered_sizes(40s);
    const double ratio = (size - earlier_size) / (tcp_size - earlier_tcp_size);
    fmt::print(
        "flow_count={} head_start={} s, {} Mbit/s, max_queue_delay={} s: {:.2f} times one flow's "
        "throughput\n",
        flow_count, to_seconds(head_start), link.bits_per_second / 1'000'000,
        to_seconds(link.max_queue_delay), ratio);
    EXPECT_GE(ratio, 1 / max_ratio);
    EXPECT_LE(ratio, max_ratio);
  }
}

TEST(FairnessTest, SharesQueuesWithBbrWhicheverStartsFirst) {
  for (const Duration head_start : {2s, -2s}) expect_fair_shares<BbrFlow>(1, head_start);
}

TEST(FairnessTest, SharesQueuesWithCubicWhicheverStartsFirst) {
  // In a deep queue, CUBIC takes minutes to even out different starts.
  for (const Duration head_start : {2s, 0s, -2s})
    expect_fair_shares<CubicFlow>(1, head_start, /*max_ratio=*/3);
}

// Together they displace a sender as one BBR flow does, so each trial of loss tolerance takes some of their
// shares.
TEST(FairnessTest, SharesQueuesWithSeveralCubicFlows) {
  expect_fair_shares<CubicFlow>(4, 2s, /*max_ratio=*/3);
}

TEST(FairnessTest, BulkTransferAloneKeepsADeepQueueShortAtAnyRandomLoss) {
  for (const double loss_probability : {0.0, 0.001, 0.01, 0.1}) {
    TestbedConfig config = make_bottleneck_config(kSharedBitsPerSecond, 8 * kRtt);
    config.access_link.loss_probability = loss_probability;
    Testbed testbed(config);
    const ConnectionHistory& history = testbed.establish_connection(make_bulk_workload(1ULL << 40, 0));
    testbed.run_for(10s);
    const double share = 0.8 * history.get_stream(Side::kClient).consumed_offset / kSharedBitsPerSecond;
    fmt::print("loss_probability={}: {:.2f} of the link rate\n", loss_probability, share);
    EXPECT_GE(share, 0.8 * (1 - loss_probability));
    EXPECT_EQ(testbed.get_network().get_statistics().overflow_count, 0U);
  }
}

// The orders fill two thirds of the link, and the queue is too short to reach the queue threshold.
TEST(FairnessTest, RedundancyDoesNotSustainAFullQueue) {
  for (const Duration order_interval : {200us, 500us}) {
    Testbed testbed(make_bottleneck_config(1s / order_interval * 8 * (kOrderSize + 60) * 3 / 2, kRtt / 8));
    const ConnectionHistory& history =
        testbed.establish_connection(make_order_workload(1'000'000, order_interval));
    LinkConditions& link = testbed.get_network().get_access_link(testbed.client.get_index());
    link.loss_probability = 0.2;
    testbed.run_for(2s);
    link.loss_probability = 0;
    testbed.run_for(3s);
    const NetworkStatistics& statistics = testbed.get_network().get_statistics();
    const std::uint64_t earlier_overflow_count = statistics.overflow_count;
    testbed.run_for(3s);
    EXPECT_LT(statistics.overflow_count - earlier_overflow_count, 0.01 * (3s / order_interval));
    EXPECT_LT(
        history.get_stream(Side::kClient).written_offset - history.get_stream(Side::kServer).consumed_offset,
        3 * kRtt / order_interval * kOrderSize);
  }
}

}  // namespace
}  // namespace hst::sim
