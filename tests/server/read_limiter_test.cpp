#include "server/read_limiter.h"

#include <gtest/gtest.h>

namespace hst::server {
namespace {

using namespace std::chrono_literals;

TEST(ReadLimiterTest, AllowsTheRateAndABoundedBurst) {
  ReadLimiter limiter{1000};
  const TimePoint start_time{100s};
  std::uint64_t order_count = 0;
  for (TimePoint now = start_time; now <= start_time + 1s; now += 5ms) {
    const std::uint64_t allowance = limiter.get_allowance(now);
    limiter.record_orders(now, allowance);
    order_count += allowance;
  }
  EXPECT_EQ(order_count, 1021);
}

}  // namespace
}  // namespace hst::server
