#include "connection/suspicion.h"

#include <gmock/gmock.h>

namespace hst::core {
namespace {

using testing::ElementsAre;
using enum Suspicion::Verdict;

constexpr Duration kTimeout = 400ms;
constexpr Duration kLongQueue = 50ms;

class SuspicionTest : public testing::Test {
 protected:
  // Returns each query's time in ms since the start of the silence, and its receivers. The members
  // answer each at once with `verdicts`.
  std::vector<std::string> run_silence(Duration duration, Duration queue_delay,
                                       const std::vector<Suspicion::Verdict>& verdicts = {}) {
    suspicion_.handle_answering_owner();
    const Suspicion::Silence silence{now_, kTimeout, queue_delay, /*member_count=*/2};
    std::vector<std::string> queries;
    for (; now_ < silence.start_time + duration; now_ += 1ms) {
      const auto query = suspicion_.poll_query(now_, silence);
      if (!query) continue;
      queries.push_back(std::to_string((now_ - silence.start_time) / 1ms) +
                        (query->rotation ? " one" : " all"));
      for (const Suspicion::Verdict verdict : verdicts) suspicion_.handle_verdict(now_, verdict);
    }
    return queries;
  }

  Suspicion suspicion_;
  TimePoint now_;
};

TEST_F(SuspicionTest, FirstSuspicionProbesAllMembersEvenBehindAQueue) {
  EXPECT_THAT(run_silence(450ms, kLongQueue), ElementsAre("200 all", "300 all", "400 all"));
}

TEST_F(SuspicionTest, ActiveOwnerDoublesTheInterval) {
  EXPECT_THAT(run_silence(4s, 0s, {kActive}),
              ElementsAre("200 all", "400 one", "600 one", "1000 one", "1800 one", "2800 one", "3800 one"));
  EXPECT_FALSE(suspicion_.is_confirmed());
}

TEST_F(SuspicionTest, UnansweredQueriesCauseABackoff) {
  EXPECT_THAT(run_silence(3s, 0s),
              ElementsAre("200 all", "300 all", "400 all", "500 all", "800 one", "1400 one", "2400 one"));
}

TEST_F(SuspicionTest, FalseSuspicionBehindAQueueCausesABackoffThatExpires) {
  run_silence(250ms, kLongQueue);
  EXPECT_THAT(run_silence(650ms, kLongQueue), ElementsAre("400 one", "600 one"));
  now_ += 5s;
  EXPECT_THAT(run_silence(250ms, kLongQueue), ElementsAre("200 all"));
}

TEST_F(SuspicionTest, FalseSuspicionWithoutAQueueDoesNotDelayTheNext) {
  run_silence(250ms, 0s, {kActive});
  EXPECT_THAT(run_silence(450ms, 0s), ElementsAre("200 all", "300 all", "400 all"));
}

TEST_F(SuspicionTest, MemberThatMissesTheOwnerEndsTheBackoff) {
  run_silence(250ms, kLongQueue);
  EXPECT_THAT(run_silence(550ms, kLongQueue, {kSilent}), ElementsAre("400 one", "500 all"));
}

TEST_F(SuspicionTest, ConfirmationNeedsTheTimeoutAndAVerdict) {
  run_silence(1s, 0s);
  EXPECT_FALSE(suspicion_.is_confirmed());
  run_silence(399ms, 0s, {kSilent});
  EXPECT_FALSE(suspicion_.is_confirmed());
  run_silence(401ms, 0s, {kSilent});
  EXPECT_TRUE(suspicion_.is_confirmed());
}

TEST_F(SuspicionTest, FenceFollowsTheProbeIfAllMembersHaveLostTheOwner) {
  EXPECT_THAT(run_silence(250ms, 0s, {kLost, kLost}), ElementsAre("200 all", "201 all"));
  EXPECT_TRUE(suspicion_.is_confirmed());
}

TEST_F(SuspicionTest, FenceWaitsForTheTimeoutUnlessAllMembersHaveLostTheOwner) {
  EXPECT_THAT(run_silence(401ms, 0s, {kLost, kSilent}), ElementsAre("200 all", "400 all"));
}

TEST_F(SuspicionTest, ProbeIsRepeatedUntilAllMembersHaveAnswered) {
  EXPECT_THAT(run_silence(401ms, 0s, {kLost}), ElementsAre("200 all", "300 all", "400 all"));
}

}  // namespace
}  // namespace hst::core
