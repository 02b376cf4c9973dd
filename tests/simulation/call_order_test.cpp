// Sequences of calls that compile, and that must not give a wrong result.
#include "tests/simulation/scripted_testbed.h"
#include "wire/cleartext_packets.h"

namespace hst::sim {
namespace {

TEST(CallOrderTest, ConsumeAloneMakesTheFinalOffsetExact) {
  ScriptedTestbed testbed;
  const HandlePair handles = testbed.connect_client();
  testbed.send_order(handles, "order");
  testbed.get_network().cut_link(testbed.source.get_index(), kAnyHost, 1s);
  testbed.source.get_endpoint().consume(handles.source, 5);
  testbed.run_for(10ms);
  testbed.source.crash_process(1s, DiskFault::kPowerLoss);
  EXPECT_EQ(testbed.wait_for_event<Closed>(testbed.client).saved_offset, StreamOffset{0});
  EXPECT_EQ(testbed.wait_for_event<FinalOffsetResolved>(testbed.client).final_offset, StreamOffset{5});
}

TEST(CallOrderTest, FinalOffsetIncludesEachOrderWhoseReplyWasRead) {
  std::size_t reply_count = 0;
  for (const bool is_written_first : {false, true}) {
    for (Duration crash_delay = 1ms; crash_delay < 10ms; crash_delay += 1ms) {
      SCOPED_TRACE(fmt::format("is_written_first={} crash_delay={} ms", is_written_first, crash_delay / 1ms));
      TestbedConfig config;
      config.server.endpoint.defer_acknowledgement = true;
      config.server.min_sync_delay = 5ms;
      ScriptedTestbed testbed(config);
      const HandlePair handles = testbed.connect_client();
      testbed.send_order(handles, "order");
      if (is_written_first) write_text(testbed.source, handles.source, "reply");
      testbed.source.get_endpoint().consume(handles.source, 5);
      if (!is_written_first) write_text(testbed.source, handles.source, "reply");
      testbed.run_for(crash_delay);
      testbed.source.crash_process(1s, DiskFault::kPowerLoss);
      testbed.run_for(kRtt);
      if (peek_text(testbed.client, handles.client).empty()) continue;
      ++reply_count;
      EXPECT_EQ(testbed.wait_for_event<FinalOffsetResolved>(testbed.client).final_offset, StreamOffset{5});
    }
  }
  EXPECT_EQ(reply_count, 8U);  // Those of the crashes after 6 to 9 ms.
}

TEST(CallOrderTest, FreezeOfAnAbortedAttemptDoesNotApplyToTheNext) {
  ScriptedTestbed testbed;
  Endpoint& source = testbed.source.get_endpoint();
  const ConnectionHandle handle = testbed.connect_client().source;
  const PreparedHandoff aborted = testbed.prepare_handoff(handle);
  source.cancel_handoff(handle);
  ASSERT_EQ(testbed.wait_for_event<HandoffFinished>(testbed.source).outcome, HandoffOutcome::kAborted);
  const PreparedHandoff current = testbed.prepare_handoff(handle);
  EXPECT_EQ(source.freeze(handle, aborted.epoch, to_bytes("stale")), Status::kInvalidState);
  EXPECT_EQ(source.freeze(handle, current.epoch, to_bytes("current")), Status::kOk);
  EXPECT_EQ(to_text(testbed.wait_for_event<HandoffActivated>(testbed.target).application_state), "current");
}

struct FrozenCallCase {
  const char* name;
  Duration call_delay;  // From freeze() to the call.
  bool is_target_paused;
};
constexpr FrozenCallCase kFrozenCallCases[] = {
    {"before STATE leaves", 0us, false},
    {"before the vote", 100us, false},
    {"after the vote", 250us, false},
    {"before an abort", 100us, true},
};

// Freezes a connection, and runs until the case's call is due.
HandlePair freeze_for_call(ScriptedTestbed& testbed, const FrozenCallCase& test_case) {
  const HandlePair handles = testbed.connect_client();
  const PreparedHandoff handoff = testbed.prepare_handoff(handles.source);
  if (test_case.is_target_paused) testbed.target.pause_process(10s);
  write_text(testbed.source, handles.source, "reply");
  EXPECT_EQ(testbed.source.get_endpoint().freeze(handles.source, handoff.epoch, {}), Status::kOk);
  if (test_case.call_delay > 0us) testbed.run_for(test_case.call_delay);
  return handles;
}

TEST(CallOrderTest, AbortAndCloseEndAFrozenConnection) {
  for (const FrozenCallCase& test_case : kFrozenCallCases) {
    for (const bool is_abort : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, is_abort={}", test_case.name, is_abort));
      ScriptedTestbed testbed;
      const HandlePair handles = freeze_for_call(testbed, test_case);
      Endpoint& source = testbed.source.get_endpoint();
      EXPECT_EQ(is_abort ? source.abort(handles.source, "revoked") : source.close(handles.source, "revoked"),
                Status::kFrozen);
      write_text(testbed.client, handles.client, "order");
      ConnectionHandle target_handle;
      std::optional<TakenEvent<Closed>> closed;
      const auto is_closed = [&] {
        if (const auto event = testbed.take_event<HandoffActivated>(testbed.target))
          target_handle = event->handle;
        EXPECT_EQ(peek_text(testbed.source, handles.source), "");
        EXPECT_EQ(peek_text(testbed.target, target_handle), "");
        if (peek_text(testbed.client, handles.client) == "reply")
          testbed.client.get_endpoint().consume(handles.client, 5);
        closed = testbed.take_event<Closed>(testbed.client);
        return closed || HasFailure();
      };
      ASSERT_TRUE(testbed.run_until(is_closed, 2s) && closed);
      EXPECT_EQ(closed->cause, CloseCause::kClosedByPeer);
      EXPECT_EQ(closed->reason, "revoked");
      EXPECT_EQ(testbed.wait_for_event<FinalOffsetResolved>(testbed.client).final_offset, StreamOffset{0});
    }
  }
}

TEST(CallOrderTest, FinishEndsTheStreamOfAFrozenConnection) {
  for (const FrozenCallCase& test_case : kFrozenCallCases) {
    SCOPED_TRACE(test_case.name);
    ScriptedTestbed testbed;
    const HandlePair handles = freeze_for_call(testbed, test_case);
    EXPECT_EQ(testbed.source.get_endpoint().finish(handles.source), Status::kFrozen);
    testbed.run_for(2s);
    EXPECT_EQ(peek_text(testbed.client, handles.client), "reply");
    EXPECT_TRUE(testbed.client.get_endpoint().is_peer_finished(handles.client));
  }
}

TEST(CallOrderTest, FinishThatOnlyACrashLosesDoesNotReturnOk) {
  for (const bool is_crash : {false, true}) {
    SCOPED_TRACE(is_crash ? "the source crashes" : "the peer link fails");
    ScriptedTestbed testbed;
    const HandlePair handles = freeze_for_call(testbed, {"before the vote", 100us, false});
    testbed.get_network().cut_link(testbed.source.get_index(), testbed.target.get_index(), 60s);
    const Status status = testbed.source.get_endpoint().finish(handles.source);
    if (is_crash) testbed.source.crash_process(1s);
    testbed.wait_for_event<HandoffActivated>(testbed.target);
    testbed.run_for(90s);
    EXPECT_EQ(peek_text(testbed.client, handles.client), "reply");
    EXPECT_EQ(status, Status::kFrozen);
    EXPECT_EQ(testbed.client.get_endpoint().is_peer_finished(handles.client), !is_crash);
  }
}

// Returns the handle at `target`, once it is active.
ConnectionHandle move_connection(ScriptedTestbed& testbed, const Host& source, ConnectionHandle handle,
                                 const Host& target) {
  source.get_endpoint().start_handoff(handle, target.get_target());
  target.get_endpoint().accept_handoff(testbed.wait_for_event<HandoffOffered>(target).handle);
  source.get_endpoint().freeze(handle, testbed.wait_for_event<FreezeRequested>(source).epoch, {});
  return testbed.wait_for_event<HandoffActivated>(target).handle;
}

TEST(CallOrderTest, DelayedAbortFollowsAFurtherHandoff) {
  ScriptedTestbed testbed;
  const HandlePair handles = testbed.connect_client();
  const PreparedHandoff handoff = testbed.prepare_handoff(handles.source);
  testbed.get_network().cut_link(testbed.target.get_index(), testbed.source.get_index(), 1s);
  testbed.source.get_endpoint().freeze(handles.source, handoff.epoch, {});
  testbed.run_for(kRtt / 2);
  testbed.get_network().cut_link(testbed.source.get_index(), testbed.target.get_index(), 1s);
  ASSERT_EQ(testbed.source.get_endpoint().abort(handles.source, "revoked"), Status::kFrozen);

  testbed.wait_for_event<HandoffActivated>(testbed.target);
  move_connection(testbed, testbed.target, handoff.target, testbed.third_server);
  EXPECT_EQ(testbed.wait_for_event<Closed>(testbed.client).reason, "revoked");
}

TEST(CallOrderTest, FinishAfterALongPartitionFollowsAChainOfHandoffs) {
  ScriptedTestbed testbed;
  const HandlePair handles = testbed.connect_client();
  const PreparedHandoff handoff = testbed.prepare_handoff(handles.source);
  testbed.get_network().cut_link(kAnyHost, testbed.source.get_index(), 15s);
  testbed.source.get_endpoint().freeze(handles.source, handoff.epoch, {});
  testbed.wait_for_event<HandoffActivated>(testbed.target);
  testbed.get_network().cut_link(testbed.source.get_index(), kAnyHost, 15s);
  ASSERT_EQ(testbed.source.get_endpoint().finish(handles.source), Status::kFrozen);

  const ConnectionHandle handle =
      move_connection(testbed, testbed.target, handoff.target, testbed.third_server);
  move_connection(testbed, testbed.third_server, handle, testbed.target);
  const auto is_finished = [&] { return testbed.client.get_endpoint().is_peer_finished(handles.client); };
  EXPECT_FALSE(testbed.run_until(is_finished, 10s));
  EXPECT_TRUE(testbed.run_until(is_finished, 10s));
}

TEST(RecordLifetimeTest, RecordThatCanReceiveNoEndRequestExpiresSoonAfterItsHandoff) {
  ScriptedTestbed testbed;
  const ConnectionHandle handle =
      move_connection(testbed, testbed.source, testbed.connect_client().source, testbed.target);
  move_connection(testbed, testbed.target, handle, testbed.third_server);
  testbed.run_for(4s);
  const EndpointStatistics& statistics = testbed.target.get_endpoint().get_statistics();
  EXPECT_EQ(statistics.record_count, statistics.peer_link_count);
}

TEST(CallOrderTest, ViewSurvivesConsumeAndWrite) {
  ScriptedTestbed testbed;
  const HandlePair handles = testbed.connect_client();
  testbed.send_order(handles, "order");
  const std::string_view view = peek_text(testbed.source, handles.source);
  testbed.source.get_endpoint().consume(handles.source, view.size());
  write_text(testbed.source, handles.source, "reply");
  testbed.source.get_endpoint().abort(handles.source);
  EXPECT_EQ(view, "order");
}

TEST(CallOrderTest, HandleOfAnotherEndpointIsInvalid) {
  ScriptedTestbed testbed;
  const HandlePair handles = testbed.connect_client();
  Endpoint& source = testbed.source.get_endpoint();
  EXPECT_FALSE(source.get_info(handles.client));
  EXPECT_EQ(source.abort(handles.client), Status::kClosed);
  testbed.source.crash_process(0s);
  testbed.run_for(1ms);
  const HandlePair restarted_handles = testbed.connect_client();
  EXPECT_EQ(testbed.source.get_endpoint().abort(handles.source), Status::kClosed);
  testbed.send_order(restarted_handles, "order");
}

TEST(EventDataTest, ClosedHasTheSentOffsetAfterAHandoff) {
  ScriptedTestbed testbed;
  const HandlePair handles = testbed.connect_client();
  const PreparedHandoff handoff = testbed.prepare_handoff(handles.source);
  write_text(testbed.source, handles.source, "reply");
  testbed.source.get_endpoint().freeze(handles.source, handoff.epoch, {});
  const Closed closed = testbed.wait_for_event<Closed>(testbed.source);
  ASSERT_EQ(peek_text(testbed.client, handles.client), "reply");
  EXPECT_EQ(closed.cause, CloseCause::kHandedOff);
  EXPECT_EQ(closed.saved_offset, StreamOffset{0});
  EXPECT_EQ(closed.sent_offset, StreamOffset{5});
}

TEST(RecordLifetimeTest, FailedPeerLinkWaitsForNoFinalOffsetQuery) {
  ScriptedTestbed testbed({.server = {}});
  Endpoint& source = testbed.source.get_endpoint();
  source.open_peer_link(testbed.target.get_target());
  testbed.run_for(1s);
  ASSERT_EQ(source.get_statistics().record_count, 1U);
  testbed.target.kill_process();
  testbed.run_for(2 * EndpointConfig{}.liveness_timeout);
  EXPECT_EQ(source.get_statistics().record_count, 0U);
}

TEST(WakeupTest, IdleConnectionBecomesWritableWhenTheSharedBudgetReturns) {
  constexpr std::size_t kMessageSize = 100'000;
  for (const bool is_aborted : {false, true}) {
    SCOPED_TRACE(is_aborted ? "the full connection is aborted" : "its client reads");
    TestbedConfig config;
    config.server.endpoint.max_buffered_bytes = 1 << 20;
    ScriptedTestbed testbed(config);
    Endpoint& source = testbed.source.get_endpoint();
    const HandlePair full = testbed.connect_client();
    const HandlePair idle = testbed.connect_client();
    const std::string backlog(source.get_send_capacity(full.source), 'x');
    write_text(testbed.source, full.source, backlog);
    testbed.wait_until([&] { return peek_text(testbed.client, full.client).size() == backlog.size(); });
    ASSERT_LT(source.get_send_capacity(idle.source), kMessageSize);
    source.request_writable(idle.source);
    testbed.run_for(100ms);
    ASSERT_FALSE(testbed.take_event<Writable>(testbed.source, idle.source));
    if (is_aborted) {
      source.abort(full.source);
    } else {
      testbed.client.get_endpoint().consume(full.client, backlog.size());
    }
    testbed.run_for(2 * kRtt);
    EXPECT_TRUE(testbed.take_event<Writable>(testbed.source, idle.source));
    EXPECT_GE(source.get_send_capacity(idle.source), kMessageSize);
  }
}

TEST(PeerLinkTest, PauseOfTheTargetDuringTheSecondLinksHandshakeFailsNoLink) {
  ScriptedTestbed testbed;
  const HandlePair handles = testbed.connect_client();
  const PreparedHandoff handoff = testbed.prepare_handoff(handles.source);
  bool is_handshake_answered = false;
  testbed.get_network().set_filter([&](const Datagram& datagram) {
    is_handshake_answered |= datagram.sender == testbed.target.get_index() &&
                             datagram.bytes.front() == core::HandshakePacket::kType;
    return true;
  });
  Endpoint& source = testbed.source.get_endpoint();
  ASSERT_EQ(source.freeze(handles.source, handoff.epoch, Bytes(100'000, 's')), Status::kOk);
  testbed.wait_until([&] { return is_handshake_answered; });
  testbed.target.pause_process(15s);
  testbed.run_for(14s);
  EXPECT_EQ(source.get_statistics().peer_link_count, 2U);
  testbed.run_for(2s);
  EXPECT_EQ(source.get_statistics().peer_link_count, 2U);
}

TEST(StateBackpressureTest, SimultaneousHandoffsWithTheLargestStateAllCommit) {
  constexpr std::size_t kConnectionCount = 64;
  ScriptedTestbed testbed({.access_link = {.delay = 1ms},
                           .server_link = {.bits_per_second = 10'000'000'000, .queue_size = 1 << 20}});
  std::map<ConnectionHandle, PreparedHandoff> handoffs;
  while (handoffs.size() < kConnectionCount) handoffs[testbed.connect_client().source];
  for (auto& [handle, handoff] : handoffs) handoff = testbed.prepare_handoff(handle);
  const Bytes state(EndpointConfig{}.max_application_state_size, 's');
  for (const auto& [handle, handoff] : handoffs) {
    ASSERT_EQ(testbed.source.get_endpoint().freeze(handle, handoff.epoch, state), Status::kOk);
  }
  for (const auto& [handle, handoff] : handoffs) {
    ASSERT_EQ(testbed.wait_for_event<HandoffFinished>(testbed.source, handle).reason, "");
    EXPECT_TRUE(testbed.wait_for_event<HandoffActivated>(testbed.target, handoff.target).application_state ==
                state);
  }
}

}  // namespace
}  // namespace hst::sim
