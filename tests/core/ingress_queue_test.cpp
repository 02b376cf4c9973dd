#include "endpoint/ingress_queue.h"

#include <gtest/gtest.h>

namespace hst::core {
namespace {

TEST(IngressQueueTest, HeldQueryIsNotDueBeforeItsHoldEnds) {
  IngressQueue queue;
  const TimePoint now{1s};
  EXPECT_EQ(queue.get_deadline(now), kNever);
  queue.observe_socket(now - 20ms, /*is_backlogged=*/true);
  queue.observe_socket(now, /*is_backlogged=*/true);
  ASSERT_TRUE(queue.push({}, now, {TrafficClass::kQuery}));

  const TimePoint deadline = queue.get_deadline(now);
  EXPECT_GE(deadline, now + 20ms);
  EXPECT_FALSE(queue.pop_next(deadline - 1ns));
  EXPECT_TRUE(queue.pop_next(deadline));

  ASSERT_TRUE(queue.push({}, deadline, {TrafficClass::kEstablished}));
  EXPECT_EQ(queue.get_deadline(deadline), deadline);
}

}  // namespace
}  // namespace hst::core
