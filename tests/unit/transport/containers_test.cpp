#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <bitset>

#include "base/range_set.h"
#include "base/vector_queue.h"
#include "connection/scheduler.h"

namespace hst::core {
namespace {

using Operations = std::vector<std::array<std::uint8_t, 3>>;

TEST(RangeSetTest, MatchesABitset) {
  EXPECT_TRUE(rc::check([](const Operations& operations) {
    RangeSet<unsigned> actual;
    std::bitset<80> expected;
    for (const auto& [kind, begin, size] : operations) {
      const Range<unsigned> range{begin % 64U, begin % 64U + size % 16U};
      if (kind % 2 == 0) {
        actual.insert(range);
      } else {
        actual.erase(range);
      }
      for (unsigned value = range.begin; value < range.end; ++value) expected[value] = kind % 2 == 0;
      for (unsigned value = 0; value < expected.size(); ++value)
        RC_ASSERT(actual.contains(value) == expected.test(value));
      RC_ASSERT(actual.size() == (expected & ~(expected << 1)).count());
    }
  }));
}

TEST(SchedulerTest, ExpiresEachRouteAtItsCurrentDeadline) {
  EXPECT_TRUE(rc::check([](const Operations& operations) {
    constexpr Route kCount = 32;
    Scheduler scheduler;
    for (Route route = 0; route < kCount; ++route) scheduler.add_route();
    std::vector<TimePoint> expected(kCount, kNever);
    for (const auto& [kind, index, time] : operations) {
      const Route route = index % kCount;
      expected[route] = kind % 4 == 0 ? kNever : TimePoint{Duration{time}};
      scheduler.set_deadline(route, expected[route]);
      RC_ASSERT(scheduler.get_next_deadline() == std::ranges::min(expected));
    }
    for (TimePoint next; (next = *std::min_element(expected.begin(), expected.end())) != kNever;) {
      RC_ASSERT(scheduler.get_next_deadline() == next);
      RC_ASSERT(std::exchange(expected[scheduler.pop_next_timer()], kNever) == next);
    }
    RC_ASSERT(scheduler.get_next_deadline() == kNever);
  }));
}

using LargeValue = std::array<std::size_t, 64>;
constexpr std::size_t kRetainedCount = VectorQueue<LargeValue>::kMaxRetainedSize / sizeof(LargeValue);

TEST(VectorQueueTest, QueueThatNeverEmptiesKeepsItsOrderInBoundedStorage) {
  VectorQueue<LargeValue> queue;
  queue.push_back({0});
  for (std::size_t index = 0; index < 20 * kRetainedCount; ++index) {
    queue.push_back({index + 1});
    ASSERT_EQ(queue.size(), 2);
    ASSERT_EQ(queue[1].front(), index + 1);
    ASSERT_EQ(queue.take_front().front(), index);
  }
  EXPECT_LE(queue.capacity(), 4 * kRetainedCount);
}

TEST(VectorQueueTest, FreesOnlyTheStorageOfALargeBurst) {
  VectorQueue<LargeValue> queue;
  for (const std::size_t count : {kRetainedCount / 2, 4 * kRetainedCount}) {
    for (std::size_t index = 0; index < count; ++index) queue.push_back({index});
    for (std::size_t index = 0; index < count; ++index) ASSERT_EQ(queue.take_front().front(), index);
    EXPECT_TRUE(queue.empty());
    EXPECT_EQ(queue.capacity() == 0, count > kRetainedCount);
  }
}

}  // namespace
}  // namespace hst::core
