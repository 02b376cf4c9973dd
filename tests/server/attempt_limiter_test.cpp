#include "server/attempt_limiter.h"

#include <gtest/gtest.h>

#include <deque>

namespace hst::server {
namespace {

using namespace std::chrono_literals;

class AttemptLimiterTest : public testing::Test {
 protected:
  // Starts all attempts that the limiter allows within 30 ms.
  std::vector<ConnectionHandle> start_attempts(Duration client_rtt = 30ms, bool is_unpaced_drain = false) {
    std::vector<ConnectionHandle> handles;
    for (const TimePoint end_time = now_ + 30ms; now_ < end_time; now_ += AttemptLimiter::kNewPeriod) {
      limiter_.advance_time(now_);
      while (limiter_.allows_attempt())
        limiter_.add_attempt(handles.emplace_back(++handle_count_), now_, client_rtt, is_unpaced_drain);
    }
    return handles;
  }

  // Starts attempts whenever allowed, for 1 s, and returns how many completed.
  std::size_t count_completions(Duration handoff_duration) {
    std::deque<std::pair<TimePoint, ConnectionHandle>> attempts;
    for (const TimePoint end_time = now_ + 1s; now_ < end_time; now_ += 1ms) {
      limiter_.advance_time(now_);
      for (; !attempts.empty() && attempts.front().first <= now_; attempts.pop_front())
        limiter_.complete_attempt(attempts.front().second, now_);
      while (limiter_.allows_attempt()) {
        limiter_.add_attempt(attempts.emplace_back(now_ + handoff_duration, ++handle_count_).second, now_,
                             30ms);
      }
    }
    return handle_count_ - attempts.size();
  }

  AttemptLimiter limiter_;
  TimePoint now_;
  std::uint64_t handle_count_ = 0;
};

TEST_F(AttemptLimiterTest, WindowGrowsWhileHandoffsAreOnTime) {
  EXPECT_GT(count_completions(95ms), 50 * AttemptLimiter::kInitialWindow);
}

TEST_F(AttemptLimiterTest, WindowShrinksWhileHandoffsAreLate) {
  count_completions(500ms);
  for (std::uint64_t handle = 1; handle <= handle_count_; ++handle)
    limiter_.remove_attempt(ConnectionHandle{handle});
  EXPECT_EQ(start_attempts().size(), AttemptLimiter::kMinWindow);
}

TEST_F(AttemptLimiterTest, DistantClientsLeaveTheWindowBeforeTheyComplete) {
  EXPECT_EQ(start_attempts(230ms).size(), AttemptLimiter::kInitialWindow);
  now_ += AttemptLimiter::kYoungPeriod;
  EXPECT_EQ(start_attempts(230ms).size(), AttemptLimiter::kInitialWindow);
}

TEST_F(AttemptLimiterTest, OnlyAnUnpacedDrainYieldsToAShortQueue) {
  start_attempts();
  now_ += 250ms;
  EXPECT_EQ(start_attempts(1ms, /*is_unpaced_drain=*/true).size(), AttemptLimiter::kInitialWindow);
  now_ += AttemptLimiter::kDrainDelayLimit;
  EXPECT_EQ(start_attempts().size(), 0);
}

TEST_F(AttemptLimiterTest, SilentClientsFillTheWindowOnlyForTheOverduePeriod) {
  start_attempts();
  now_ += 500ms;
  EXPECT_EQ(start_attempts().size(), 0);
  now_ += AttemptLimiter::kOverduePeriod;
  EXPECT_EQ(start_attempts().size(), AttemptLimiter::kInitialWindow);
}

}  // namespace
}  // namespace hst::server
