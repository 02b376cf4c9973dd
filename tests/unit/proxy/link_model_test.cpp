#include "loadtest/proxy/link_model.h"

#include <gmock/gmock.h>

namespace hst::proxy {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimePoint kLinkStart{1h};
constexpr int kPacketCount = 100'000;

class LinkModelTest : public testing::Test {
 protected:
  DeliveryTimes send_packet(TimePoint now = kLinkStart, std::size_t size = 1000) {
    return transmit_packet({link, 20ms, burst_process, bottleneck}, size, now, random);
  }

  // The one-way delay of each delivery of kPacketCount packets.
  std::vector<Duration> collect_delays() {
    std::vector<Duration> delays;
    for (int index = 0; index < kPacketCount; ++index) {
      for (const TimePoint time : send_packet()) delays.push_back(time - kLinkStart);
    }
    return delays;
  }

  scenario::Link link;
  BurstProcess burst_process;
  Bottleneck bottleneck;
  RandomGenerator random{1};
};

TEST_F(LinkModelTest, DelaysByHalfTheRtt) { EXPECT_THAT(send_packet(), ElementsAre(kLinkStart + 10ms)); }

TEST_F(LinkModelTest, DropsTheConfiguredFraction) {
  for (const double loss : {0.0, 0.3, 1.0}) {
    link.loss = loss;
    EXPECT_NEAR(collect_delays().size(), (1 - loss) * kPacketCount, 2500 * loss * (1 - loss));
  }
}

TEST_F(LinkModelTest, SeedDeterminesTheResult) {
  link = {.jitter = 1ms, .loss = 0.3};
  const auto collect_with_seed = [&](int seed) {
    random.seed(seed);
    return collect_delays();
  };
  EXPECT_TRUE(collect_with_seed(7) == collect_with_seed(7));
  EXPECT_FALSE(collect_with_seed(7) == collect_with_seed(8));
}

TEST_F(LinkModelTest, JitterCoversItsRange) {
  link.jitter = 4ms;
  const auto [min, max] = std::ranges::minmax(collect_delays());
  EXPECT_TRUE(min >= 10ms && min < 10.01ms);
  EXPECT_TRUE(max > 13.99ms && max <= 14ms);
}

TEST_F(LinkModelTest, DuplicateFollowsTheOriginal) {
  link = {.duplication = 0.1, .duplicate_delay = {5ms, 5ms}};
  const std::vector<Duration> delays = collect_delays();
  EXPECT_EQ(std::ranges::count(delays, 10ms), kPacketCount);
  EXPECT_NEAR(std::ranges::count(delays, 15ms), 0.1 * kPacketCount, 400);
}

TEST_F(LinkModelTest, ReorderingDelaysAFraction) {
  link = {.reordering = 0.2, .reorder_delay = {3ms, 3ms}};
  const std::vector<Duration> delays = collect_delays();
  EXPECT_EQ(delays.size(), kPacketCount);
  EXPECT_NEAR(std::ranges::count(delays, 13ms), 0.2 * kPacketCount, 500);
}

TEST_F(LinkModelTest, DropsPacketsAboveTheMtu) {
  link.mtu = 1280;
  EXPECT_EQ(send_packet(kLinkStart, 1280).size(), 1);
  EXPECT_THAT(send_packet(kLinkStart, 1281), IsEmpty());
}

TEST_F(LinkModelTest, BottleneckSerializesAndDropsTheTail) {
  link = {.bandwidth = 8e6, .queue_size = 3000};
  for (const Duration delay : {11ms, 12ms, 13ms}) EXPECT_THAT(send_packet(), ElementsAre(kLinkStart + delay));
  EXPECT_THAT(send_packet(), IsEmpty());
  EXPECT_THAT(send_packet(kLinkStart + 1ms), ElementsAre(kLinkStart + 14ms));
  EXPECT_THAT(send_packet(kLinkStart + 1s, 5000), ElementsAre(kLinkStart + 1s + 15ms));
}

TEST_F(LinkModelTest, BurstsHaveTheConfiguredMeans) {
  link.burst_loss = {.loss = 1, .duration = 20ms, .interval = 80ms};
  Duration lost_time{};
  int burst_count = 0;
  bool was_lost = false;
  for (TimePoint now = kLinkStart; now < kLinkStart + 400s; now += 200us) {
    const bool is_lost = send_packet(now).empty();
    if (is_lost) lost_time += 200us;
    if (is_lost && !was_lost) ++burst_count;
    was_lost = is_lost;
  }
  EXPECT_NEAR(burst_count, 4000, 200);
  EXPECT_NEAR(lost_time / burst_count / 1.0ms, 20, 1);
}

}  // namespace
}  // namespace hst::proxy
