#include "base/failure_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace hst::core {
namespace {

struct FailureDetectorTest : testing::Test {
  static constexpr Duration kTimeout = 2ms;

  Duration get_silence(Duration wait) const { return detector.get_silence(now + wait, wait, kTimeout); }
  void answer_after(Duration wait) { detector.record_answer(now += wait, wait); }

  TimePoint now{1h};
  FailureDetector detector;
};

TEST_F(FailureDetectorTest, SilenceCountsFromTheTimeoutAfterTheRequestOrTheLastActivity) {
  answer_after(300us);
  now += 1s;
  EXPECT_EQ(get_silence(kTimeout), 0s);
  EXPECT_EQ(get_silence(35ms), 33ms);
  detector.record_activity(now + 25ms);
  EXPECT_EQ(get_silence(35ms), 8ms);
}

TEST_F(FailureDetectorTest, DataWithoutAnAnswerCountsAsActivityForOneSecond) {
  detector.record_data(now + 900ms, /*request_age=*/900ms);
  EXPECT_EQ(get_silence(901ms), 0s);
  detector.record_data(now + 1900ms, /*request_age=*/0s);
  EXPECT_EQ(get_silence(1902ms), 1s);
  detector.record_activity(now + 2s);
  detector.record_data(now + 5s, /*request_age=*/0s);
  EXPECT_EQ(get_silence(5001ms), 0s);
}

TEST_F(FailureDetectorTest, OneLostPacketOnASlowPathIsNoSilence) {
  EXPECT_EQ(detector.get_silence(now, 799ms, /*timeout=*/200ms), 0s);
  EXPECT_EQ(detector.get_silence(now, 800ms, /*timeout=*/200ms), 600ms);
  EXPECT_EQ(detector.get_silence(now, 233ms, /*timeout=*/200ms, /*queue_delay=*/198ms), 33ms);
}

TEST_F(FailureDetectorTest, OnePauseDelaysTheNextDetectionByAtMostATenthOfASecond) {
  answer_after(15s);
  EXPECT_EQ(get_silence(99ms), 0s);
  EXPECT_EQ(get_silence(100ms), 98ms);
  now += 1s;
  EXPECT_EQ(get_silence(35ms), 33ms);
}

TEST_F(FailureDetectorTest, SlowestPeerIsSilentWithinTenSeconds) {
  for (int count = 0; count < 10; ++count) answer_after(20s);
  EXPECT_EQ(get_silence(9s), 0s);
  EXPECT_GT(get_silence(10s), 9s);
}

TEST_F(FailureDetectorTest, ActivityWithoutAnswersJustifiesNoWait) {
  for (int count = 0; count < 10; ++count) detector.record_activity(now += 1s);
  EXPECT_EQ(get_silence(35ms), 33ms);
}

TEST_F(FailureDetectorTest, ExponentialWaitsOfAnyMeanAreRarelySilence) {
  constexpr int kWaitCount = 100'000;
  std::mt19937_64 random(1);
  for (const Duration mean : {10ms, 100ms, 500ms}) {
    int silence_count = 0;
    for (int count = 0; count < kWaitCount; ++count) {
      const auto wait = std::chrono::round<Duration>(std::exponential_distribution()(random) * mean);
      silence_count += get_silence(wait) > 0s;
      answer_after(wait);
    }
    EXPECT_LT(silence_count, kWaitCount / 10'000) << mean.count() << " ns";
  }
}

}  // namespace
}  // namespace hst::core
