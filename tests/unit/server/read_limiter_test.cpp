#include "server/read_limiter.h"

#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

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

using ReadRateLimitTest = ServerFixture;

TEST_F(ReadRateLimitTest, PausedSessionReadsNothingAndThenOneBurstAndTheRate) {
  settings_.read_rate_limit = 500;
  start_cluster(1);
  TestTerminal& terminal = log_on("alice");
  Session& session = get_gateway(0).get_session("alice");
  const auto count_orders = [&] { return std::ssize(session.save_state()); };
  terminal.write_text("pause\n");
  for (int index = 0; index < 5000; ++index) terminal.write_text("add x\n");
  run_for(300ms);
  EXPECT_EQ(count_orders(), 0);

  session.resume_input();
  run_until([&] { return count_orders() > 0; });
  for (const TimePoint start_time = now_; now_ <= start_time + 200ms; run_for(1ms))
    ASSERT_EQ(count_orders(), 11 + (now_ - start_time) / 2ms);
}

}  // namespace
}  // namespace hst::server
