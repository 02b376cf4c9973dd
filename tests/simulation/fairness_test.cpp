// Connections that share a queue with other traffic. The benchmark tcp_fairness uses the kernel's own TCP.
#include <cmath>
#include <cstring>

#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

// CUBIC's window on a client's access link, without retransmissions. Create it after all hosts.
class CubicFlow {
 public:
  static constexpr std::size_t kSegmentSize = 1448;

  explicit CubicFlow(Testbed& testbed)
      : testbed_(testbed),
        receiver_(
            testbed.get_network().attach_host("tcp", /*is_server=*/true, [this](const Datagram& datagram) {
              std::uint64_t number = 0;
              std::memcpy(&number, datagram.bytes.data(), sizeof number);
              // The jitter keeps the two flows from locking their phases.
              Scheduler& scheduler = testbed_.get_scheduler();
              ack_time_ = std::max(
                  ack_time_, scheduler.get_time() + kRtt / 2 + scheduler.get_random().draw_duration(1ms));
              scheduler.schedule_at(ack_time_, [this, number] { handle_ack(number); });
            })) {
    fill_window();
    restart_if_stalled();
  }

  std::uint64_t get_delivered_size() const { return delivered_count_ * kSegmentSize; }

 private:
  void fill_window() {
    for (Bytes segment(kSegmentSize); sent_end_ - acknowledged_end_ < window_; ++sent_end_) {
      std::memcpy(segment.data(), &sent_end_, sizeof sent_end_);
      Network& network = testbed_.get_network();
      network.send_datagram(testbed_.client.get_index(), network.get_public_address(receiver_), segment);
    }
  }

  void restart_if_stalled() {
    testbed_.get_scheduler().schedule_after(200ms, [this, earlier_count = delivered_count_] {
      if (delivered_count_ == earlier_count) {
        max_window_ = std::exchange(window_, 2);
        recovery_end_ = acknowledged_end_ = sent_end_;
        loss_time_ = testbed_.get_time();
        fill_window();
      }
      restart_if_stalled();
    });
  }

  void handle_ack(std::uint64_t number) {
    ++delivered_count_;
    if (std::exchange(acknowledged_end_, number + 1) != number && number > recovery_end_) {
      recovery_end_ = sent_end_;
      loss_time_ = testbed_.get_time();
      max_window_ = std::exchange(window_, std::max(0.7 * window_, 2.0));
    } else if (max_window_ == 0) {
      ++window_;
    } else {
      const double seconds = to_seconds(testbed_.get_time() - loss_time_) - std::cbrt(0.75 * max_window_);
      window_ += std::max(0.53, max_window_ + 0.4 * std::pow(seconds, 3) - window_) / window_;
    }
    fill_window();
  }

  Testbed& testbed_;
  HostIndex receiver_;
  double window_ = 10;
  double max_window_ = 0;
  TimePoint loss_time_;
  TimePoint ack_time_;
  std::uint64_t sent_end_ = 0;
  std::uint64_t acknowledged_end_ = 0;
  std::uint64_t recovery_end_ = 0;
  std::uint64_t delivered_count_ = 0;
};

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
