#include <gtest/gtest-spi.h>

#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

// Returns a connection whose first order is saved, and whose second order the client has just sent.
ConnectionHistory& send_second_order(Testbed& testbed) {
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(2, 1s));
  testbed.wait_until([&] { return history.get_stream(Side::kClient).written_offset == 2 * kOrderSize; });
  return history;
}

TEST(CrashTest, FinalOffsetEqualsTheLog) {
  struct TestCase {
    const char* name;
    std::uint64_t StreamHistory::* crash_trigger;  // The owner crashes when this covers the second order.
    std::uint64_t expected_final_offset;
  };
  const TestCase test_cases[] = {
      {"before delivery", &StreamHistory::written_offset, kOrderSize},
      {"after delivery, before the sync", &StreamHistory::consumed_offset, kOrderSize},
      {"after an ACK that is dropped", &StreamHistory::acknowledged_offset, 2 * kOrderSize},
  };
  for (const bool uses_tls : {false, true}) {
    for (const TestCase& test_case : test_cases) {
      SCOPED_TRACE(fmt::format("{}, uses_tls={}", test_case.name, uses_tls));
      TestbedConfig config;
      config.server.uses_tls = config.client.uses_tls = uses_tls;
      Testbed testbed(config);
      const ConnectionHistory& history = send_second_order(testbed);
      const StreamHistory& stream = history.get_stream(Side::kClient);
      testbed.get_network().cut_link(testbed.source.get_index(), kAnyHost, 1s);
      testbed.wait_until([&] { return stream.*test_case.crash_trigger == 2 * kOrderSize; });
      testbed.source.crash_process(1s, DiskFault::kPowerLoss);
      testbed.run_to_completion();
      EXPECT_EQ(stream.closed->cause, CloseCause::kOwnerLost);
      EXPECT_EQ(stream.closed->saved_offset, StreamOffset{kOrderSize});
      EXPECT_EQ(stream.closed->sent_offset, StreamOffset{2 * kOrderSize});
      EXPECT_EQ(history.get_resolution()->final_offset, StreamOffset{test_case.expected_final_offset});
    }
  }
}

TEST(CrashTest, RestartedOwnerCreatesNoConnectionFromMidStreamPackets) {
  Testbed testbed;
  const ConnectionHistory& history = send_second_order(testbed);
  testbed.source.crash_process(1ms);
  ASSERT_TRUE(testbed.run_until([&] { return history.get_resolution().has_value(); }, 5s));
  const EndpointStatistics& statistics = testbed.source.get_endpoint().get_statistics();
  EXPECT_GT(statistics.get_drop_count(DropReason::kUnknownRoute), 0U);
  EXPECT_EQ(statistics.record_count, 0U);
  EXPECT_EQ(history.get_resolution()->final_offset, StreamOffset{kOrderSize});
}

// The client asks for the owner's status once an answer is overdue by 100 ms, and repeats that within a
// quarter of the silence so far.
TEST(CrashTest, BusyClientNoticesARestartWithinOneRtt) {
  for (const Duration order_interval : {5ms, 10ms, 33ms}) {
    for (const Duration downtime : {1ms, 300ms, 2000ms}) {
      SCOPED_TRACE(fmt::format("order_interval={} ms downtime={} ms", order_interval / 1ms, downtime / 1ms));
      Testbed testbed;
      const ConnectionHistory& history =
          testbed.establish_connection(make_order_workload(10'000, order_interval));
      testbed.run_for(1s);
      const TimePoint crash_time = testbed.get_time();
      testbed.source.crash_process(downtime);
      testbed.wait_until([&] { return history.get_stream(Side::kClient).closed.has_value(); });
      const Duration expected_delay = std::max<Duration>(downtime, kRtt + 100ms) + order_interval + kRtt;
      EXPECT_LE(to_seconds(testbed.get_time() - crash_time),
                to_seconds(expected_delay + std::max(kRtt, downtime / 4)));
    }
  }
}

TEST(CrashTest, ClientFailsPromptlyAfterSourceAndTargetRestart) {
  test_each_handoff_step([](Testbed& testbed, ConnectionHistory& history) {
    testbed.source.crash_process(1s);
    testbed.target.crash_process(1s);
    ASSERT_TRUE(testbed.run_until([&] { return history.get_resolution().has_value(); }, 10s));
    EXPECT_TRUE(history.get_resolution()->final_offset.has_value());
  });
}

TEST(CrashTest, FinalOffsetIsUnknownIfTheDiskLacksAcknowledgedBytes) {
  for (const DiskFault fault : {DiskFault::kErased, DiskFault::kStaleCopy, DiskFault::kStaleImage}) {
    SCOPED_TRACE(static_cast<int>(fault));
    Testbed testbed;
    testbed.source.get_storage()->take_snapshot();
    const ConnectionHistory& history = send_second_order(testbed);
    testbed.source.crash_process(1s, fault);
    testbed.run_to_completion();
    EXPECT_EQ(history.get_resolution()->final_offset, std::nullopt);
  }
}

// With one copy, the disk and the client are then the same as after a power loss before the second order.
TEST(ExpectedFailureTest, DiskImageBeforeAnUnacknowledgedCommitGivesNoLowOffset) {
  Testbed testbed;
  const ConnectionHistory& history = send_second_order(testbed);
  testbed.source.get_storage()->take_snapshot();
  testbed.get_network().cut_link(testbed.source.get_index(), kAnyHost, 1s);
  testbed.wait_until([&] { return history.get_stream(Side::kClient).acknowledged_offset == 2 * kOrderSize; });
  testbed.source.crash_process(1s, DiskFault::kStaleImage);
  ASSERT_TRUE(testbed.run_until([&] { return history.get_resolution().has_value(); }, 10s));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(history.get_resolution()->final_offset, StreamOffset{kOrderSize}),
                          "final_offset");
}

TEST(CrashTest, ConnectionSurvivesTheSourceOnceStateHasLeft) {
  test_each_handoff_step([](Testbed& testbed, ConnectionHistory& history) {
    const bool has_state_left = history.get_ownerships().size() > 1 || is_state_released(history);
    testbed.source.crash_process(1s, DiskFault::kPowerLoss);
    if (has_state_left) return testbed.expect_exact_streams(history);
    testbed.run_to_completion();
    EXPECT_EQ(history.get_resolution().value().final_offset,
              StreamOffset{history.get_stream(Side::kClient).acknowledged_offset});
  });
}

TEST(CrashTest, ConnectionSurvivesTheTargetUntilItMayHaveVoted) {
  test_each_handoff_step([](Testbed& testbed, ConnectionHistory& history) {
    const bool has_frozen = history.get_ownerships()[0].state == Ownership::State::kFrozen;
    testbed.target.crash_process(1s, DiskFault::kPowerLoss);
    testbed.run_to_completion();
    if (!has_frozen || !history.get_resolution()) return testbed.expect_exact_streams(history);
    EXPECT_EQ(history.get_resolution()->final_offset,
              StreamOffset{history.get_stream(Side::kClient).acknowledged_offset});
  });
}

TEST(CrashTest, PeerLinkHandshakeThatARestartInterruptsIsReplaced) {
  Testbed testbed;
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(100, 100ms));
  testbed.start_handoff(history, testbed.target);
  testbed.wait_until([&] { return testbed.target.get_endpoint().get_statistics().datagrams_sent > 0; });
  testbed.target.crash_process(1ms);
  testbed.run_for(6s);
  testbed.start_handoff(history, testbed.target);
  testbed.run_for(5 * kRtt);
  EXPECT_EQ(history.get_attempts().back().source_outcome, HandoffOutcome::kCommitted);
}

TEST(CrashTest, SuspendedClientFailsAsSoonAsItResumes) {
  Testbed testbed;
  ConnectionHistory& history = send_second_order(testbed);
  history.allow_failure();
  testbed.client.pause_process(100s);
  testbed.run_for(100s);
  const Closed closed = history.get_stream(Side::kClient).closed.value();
  EXPECT_EQ(closed.cause, CloseCause::kTimedOut);
  EXPECT_EQ(closed.saved_offset, StreamOffset{kOrderSize});
  EXPECT_EQ(closed.sent_offset, StreamOffset{2 * kOrderSize});
  testbed.run_for(2 * kRtt);
  EXPECT_EQ(history.get_resolution().value().final_offset, StreamOffset{2 * kOrderSize});
}

}  // namespace
}  // namespace hst::sim
