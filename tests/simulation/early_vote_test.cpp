// The target of a busy connection votes while the source's last batch commits.
#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

constexpr std::array kLoggingStores{StoreKind::kLocal, StoreKind::kReplicated};

TEST(EarlyVoteTest, TargetActivatesOneServerHopAfterTheLastCommit) {
  for (const StoreKind store : kLoggingStores) {
    const TestbedConfig config{.server = {.store = store, .min_sync_delay = 1ms}};
    Testbed testbed(config);
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 500us));
    testbed.freeze_connection(history);
    const TimePoint commit_time = testbed.get_time();
    testbed.expect_exact_streams(history);
    EXPECT_EQ(history.get_attempts().at(0).activation_time - commit_time, config.server_link.delay);
  }
}

// A frozen source's last commit takes kStallDuration. The stall has begun when a party entered `stall_state`.
struct StalledCutover {
  static constexpr Duration kStallDuration = 5s;

  explicit StalledCutover(const HostConfig& server, std::string_view state = "consented")
      : stall_state(state), testbed({.server = server}) {
    testbed.run_for(kRtt);
    testbed.get_observers().on_transition = [this](HostIndex, const TraceRecord& record) {
      if (record.machine == "target") target_state = record.to_state;
      if (record.to_state != stall_state) return;
      for (const Host* host : {&testbed.source, &testbed.target, &testbed.third_server})
        host->get_storage()->stall_syncs(kStallDuration);
    };
    testbed.start_handoff(history, testbed.target);
    testbed.run_for(2s);
  }

  const HandoffAttempt& get_attempt() const { return history.get_attempts().at(0); }

  std::string_view stall_state;
  std::string target_state;
  Testbed testbed;
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 10ms));
};

TEST(EarlyVoteTest, NobodyCommitsBeforeTheSourcesLastBatch) {
  for (const StoreKind store : kLoggingStores) {
    StalledCutover cutover({.store = store});
    EXPECT_EQ(cutover.target_state, "voted_commit");
    EXPECT_EQ(cutover.get_attempt().is_committed, std::nullopt);
    cutover.testbed.expect_exact_streams(cutover.history);
    EXPECT_EQ(cutover.get_attempt().source_outcome, HandoffOutcome::kCommitted);
  }
}

TEST(EarlyVoteTest, SourceWithAnOverdueCommitRequestsNone) {
  StalledCutover cutover({.store = StoreKind::kLocal}, "offering");
  EXPECT_EQ(cutover.target_state, "prepared");
  cutover.testbed.expect_exact_streams(cutover.history);
}

TEST(EarlyVoteTest, ClientSecondsTheVoteOnceTheStateIsCommitted) {
  Testbed testbed(
      {.server = {.store = StoreKind::kLocal, .min_sync_delay = 8ms}, .server_link = {.delay = 50ms}});
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(200, 5ms));
  testbed.freeze_connection(history);
  testbed.source.pause_process(15s);
  testbed.run_for(2s);
  EXPECT_EQ(history.get_stream(Side::kServer).consumed_offset, 200 * kOrderSize);
  testbed.expect_exact_streams(history);
}

TEST(EarlyVoteTest, SourceAbortsAloneAfterTheVote) {
  StalledCutover cutover({.store = StoreKind::kLocal});
  Testbed& testbed = cutover.testbed;
  testbed.target.pause_process(10s);
  testbed.client.pause_process(1s);
  testbed.cancel_handoff(cutover.history);
  testbed.run_for(1ms);
  EXPECT_EQ(cutover.get_attempt().source_outcome, HandoffOutcome::kAborted);
  testbed.expect_exact_streams(cutover.history);
}

TEST(EarlyVoteTest, RefusalEndsTheFreezeBeforeTheCommit) {
  StalledCutover cutover({.store = StoreKind::kLocal, .state_refusal_probability = 1});
  EXPECT_EQ(cutover.get_attempt().source_outcome, HandoffOutcome::kRefused);
  cutover.testbed.expect_exact_streams(cutover.history);
}

TEST(EarlyVoteTest, FinalOffsetExcludesAStateThatNeverCommitted) {
  StalledCutover cutover({.store = StoreKind::kLocal});
  const StreamHistory& orders = cutover.history.get_stream(Side::kClient);
  const StreamOffset expected_final_offset{orders.committed_offset};
  ASSERT_GT(orders.consumed_offset, orders.committed_offset);
  cutover.testbed.source.crash_process(1s, DiskFault::kPowerLoss);
  ASSERT_TRUE(cutover.testbed.run_until([&] { return cutover.history.get_resolution().has_value(); }, 5s));
  EXPECT_EQ(cutover.history.get_resolution()->final_offset, expected_final_offset);
  EXPECT_EQ(cutover.target_state, "forgotten");
}

}  // namespace
}  // namespace hst::sim
