#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

TEST(HandoffTest, ContinuesAtTheSourcesOffsetWhenStartedAtAnyStep) {
  for (int step_count = 0; step_count < 400; ++step_count) {
    SCOPED_TRACE(step_count);
    Testbed testbed;
    Workload workload = make_order_workload(150, 2ms);
    workload.server.message_size = 3 * kOrderSize / 2;
    ConnectionHistory& history = testbed.establish_connection(workload);
    for (int step = 0; step < step_count; ++step) testbed.get_scheduler().run_step(kNever);
    testbed.complete_handoff(history, testbed.target);
    const std::vector<Ownership>& ownerships = history.get_ownerships();
    EXPECT_EQ(testbed.target.get_endpoint().get_info(ownerships[1].handle)->epoch, Epoch{2});
    testbed.expect_exact_streams(history);
    EXPECT_GT(ownerships[0].end_offset, 0U);
    EXPECT_GT(ownerships[1].end_offset, ownerships[0].end_offset);
  }
}

TEST(HandoffTest, SurvivesAPauseOfAnyPartyAtEveryStep) {
  for (const HostIndex party : {0, 1, 3}) {
    SCOPED_TRACE(party);
    test_each_handoff_step([&](Testbed& testbed, ConnectionHistory& history) {
      std::size_t transition_count = 0;
      testbed.get_observers().on_transition = [&](HostIndex, const TraceRecord&) { ++transition_count; };
      testbed.get_host(party).pause_process(15s);
      testbed.expect_exact_streams(history);
      EXPECT_LT(transition_count, 60U);
    });
  }
}

TEST(HandoffTest, KeepsTradingWhileTheSourceIsPausedAfterSendingState) {
  Testbed testbed;
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(100, 10ms));
  testbed.freeze_connection(history);
  testbed.source.pause_process(15s);
  testbed.run_for(1s + 2 * kRtt);
  EXPECT_EQ(history.get_stream(Side::kServer).consumed_offset, 100 * kOrderSize);
  testbed.expect_exact_streams(history);
}

// The target pauses before STATE, so the source stays frozen. The first transmissions of its replies are
// lost.
TEST(HandoffTest, FrozenSourceDeliversTheRepliesThatItHasCommitted) {
  Testbed testbed({.server = {.store = StoreKind::kReplicated, .min_sync_delay = 20ms}, .server_count = 4});
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 5ms));
  bool is_frozen = false;
  testbed.get_observers().on_transition = [&](HostIndex, const TraceRecord& record) {
    is_frozen |= record.to_state == "transferring";
  };
  testbed.start_handoff(history, testbed.target);
  testbed.wait_until([&] { return is_frozen; });
  testbed.target.pause_process(2s);
  testbed.get_network().cut_link(testbed.source.get_index(), testbed.client.get_index(), 50ms);
  const auto& replies = history.get_stream(Side::kServer);
  EXPECT_LT(replies.consumed_offset, replies.written_offset);
  testbed.run_for(300ms);
  EXPECT_EQ(history.get_attempts().at(0).is_committed, std::nullopt);
  EXPECT_EQ(replies.consumed_offset, replies.written_offset);
  testbed.expect_exact_streams(history);
}

TEST(HandoffTest, AbortsThroughTheClientWhileTheTargetIsPaused) {
  Testbed testbed;
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(200, 100ms));
  testbed.freeze_connection(history);
  testbed.target.pause_process(15s);
  testbed.run_for(EndpointConfig{}.vote_timeout + 2 * kRtt);
  EXPECT_EQ(history.get_attempts()[0].source_outcome, HandoffOutcome::kAborted);
  testbed.expect_exact_streams(history);
}

TEST(HandoffTest, SurvivesClientPacketsBeforeStateAndAfterCleanup) {
  Testbed testbed({.server_link = {.delay = 100ms}});
  testbed.start_capture();
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(1500, 100ms));
  testbed.complete_handoff(history, testbed.target);
  const EndpointStatistics& statistics = testbed.source.get_endpoint().get_statistics();
  testbed.wait_until([&] {
    return testbed.source.get_endpoint().get_statistics().record_count == statistics.peer_link_count;
  });
  testbed.replay_capture();
  testbed.expect_exact_streams(history);
  EXPECT_GT(statistics.get_drop_count(DropReason::kUnknownRoute), 0U);
}

TEST(HandoffTest, ChainsWithFullBuffersAndAHalfClosedStream) {
  constexpr std::size_t kBufferSize = 256 << 10;
  for (const Side finisher : {Side::kClient, Side::kServer}) {
    SCOPED_TRACE(to_string(finisher));
    TestbedConfig config;
    for (EndpointConfig* endpoint : {&config.server.endpoint, &config.client.endpoint}) {
      endpoint->send_buffer_size = endpoint->receive_buffer_size = kBufferSize;
    }
    Testbed testbed(config);
    Workload workload = make_bulk_workload(4 * kBufferSize, 4 * kBufferSize);
    (finisher == Side::kClient ? workload.client : workload.server).total_size = kBufferSize;
    workload.client.read_start_time = workload.server.read_start_time = TimePoint{10s};
    ConnectionHistory& history = testbed.establish_connection(workload);
    testbed.run_for(2s);
    ASSERT_TRUE(history.get_stream(finisher).is_finished);
    ASSERT_GE(testbed.source.get_endpoint().get_statistics().buffered_bytes, 2 * kBufferSize);
    testbed.complete_handoff(history, testbed.target);
    testbed.complete_handoff(history, testbed.third_server);
    EXPECT_EQ(history.get_ownerships().back().begin_offset, 0U);
    testbed.expect_exact_streams(history);
  }
}

TEST(HandoffTest, ResendsDroppedBytesWithinOneRttOfTheRedirect) {
  Testbed testbed;
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(300, 1ms));
  testbed.run_for(2 * kRtt);
  testbed.freeze_connection(history);
  testbed.get_network().cut_link(testbed.client.get_index(), testbed.source.get_index(), 1s);
  bool is_redirected = false;
  testbed.get_observers().on_event = [&](HostIndex host, ConnectionHistory&, const Event::Details& details) {
    is_redirected |= host == testbed.client.get_index() && std::holds_alternative<HandoffFinished>(details);
  };
  testbed.wait_until([&] { return is_redirected; });
  const StreamHistory& stream = history.get_stream(Side::kClient);
  const std::uint64_t written_offset = stream.written_offset;
  ASSERT_LT(stream.consumed_offset, written_offset);
  testbed.run_for(kRtt);
  EXPECT_GE(stream.consumed_offset, written_offset);
  testbed.expect_exact_streams(history);
}

// Bytes in flight are private. Too many would slow the transfer, and too few would overflow the queue.
TEST(HandoffTest, AcknowledgementsOfEarlierEpochsDoNotChangeTheSendRate) {
  const auto run_transfer = [](bool delays_acknowledgements) {
    Testbed testbed(
        {.access_link = {.delay = kRtt / 2, .bits_per_second = 20'000'000, .queue_size = 200'000}});
    ConnectionHistory& history = testbed.establish_connection(make_bulk_workload(10'000'000, 0));
    testbed.run_for(500ms);
    std::size_t datagram_count = 0;
    testbed.get_network().set_filter([&](const Datagram& datagram) {
      const bool is_withheld = datagram.receiver == testbed.client.get_index() && ++datagram_count % 4 == 0;
      if (is_withheld) testbed.captured_datagrams.push_back(datagram);
      return !is_withheld;
    });
    for (const Host* next_owner : {&testbed.target, &testbed.source}) {
      testbed.complete_handoff(history, *next_owner);
      testbed.run_for(200ms);
    }
    testbed.get_network().heal_links();
    if (delays_acknowledgements) testbed.replay_capture();
    testbed.wait_until([&] { return history.get_stream(Side::kClient).closed.has_value(); });
    const std::pair result(to_seconds(testbed.get_time().time_since_epoch()),
                           testbed.client.get_endpoint().get_statistics().bytes_sent);
    testbed.expect_exact_streams(history);
    return result;
  };
  const auto [expected_seconds, expected_bytes] = run_transfer(false);
  const auto [actual_seconds, actual_bytes] = run_transfer(true);
  EXPECT_NEAR(actual_seconds, expected_seconds, 0.03 * expected_seconds);
  EXPECT_NEAR(actual_bytes, expected_bytes, 0.03 * expected_bytes);
}

TEST(HandoffTest, AppliesBackpressureWhileStalledAtOneGigabitPerSecond) {
  Testbed testbed;
  Workload workload = make_bulk_workload(std::uint64_t{1} << 40, 0);
  workload.client.write_size = 125'000;
  workload.client.write_interval = 1ms;
  ConnectionHistory& history = testbed.establish_connection(workload);
  testbed.freeze_connection(history);
  testbed.source.pause_process(15s);
  testbed.target.pause_process(15s);
  testbed.run_for(15s - 1ms);
  const StreamHistory& stream = history.get_stream(Side::kClient);
  const std::size_t buffer_size = EndpointConfig{}.send_buffer_size;
  EXPECT_GE(stream.written_offset, buffer_size);
  EXPECT_LE(stream.written_offset, stream.acknowledged_offset + buffer_size);
  for (Host* host : {&testbed.client, &testbed.source, &testbed.target}) {
    EXPECT_LE(host->get_endpoint().get_statistics().buffered_bytes, buffer_size) << host->get_name();
  }
  testbed.wait_until([&] { return stream.acknowledged_offset > 2 * buffer_size; });
  testbed.abort_connection(history, testbed.client);
  testbed.run_to_completion();
}

TEST(HandoffTest, SourceSettlesAfterALostConfirmationAndARebinding) {
  Testbed testbed;
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(100, 100ms));
  testbed.freeze_connection(history);
  testbed.get_network().cut_link(testbed.client.get_index(), testbed.source.get_index(), 1s);
  testbed.run_for(1s);
  testbed.get_network().rebind_port(testbed.client.get_index());
  testbed.run_for(1s);
  EXPECT_EQ(testbed.source.get_endpoint().get_statistics().connection_count, 0U);
  testbed.expect_exact_streams(history);
}

void expect_delivery_of_a_late_fin(bool does_source_crash) {
  for (Duration fin_time = 200ms; fin_time < 1s; fin_time += 20ms) {
    SCOPED_TRACE(fin_time / 1ms);
    Testbed testbed({.server_link = {.delay = 50ms}});
    const TimePoint now = testbed.get_time();
    ConnectionHistory& history =
        testbed.establish_connection({.client = {.end_time = now + fin_time},
                                      .server = {.ending = Ending::kFinishAfterPeer, .end_time = now + 5s}});
    testbed.freeze_connection(history);
    // The forwarded FIN is lost, and the client learns the commit from the source.
    testbed.get_network().cut_link(testbed.source.get_index(), testbed.target.get_index(), 1s);
    testbed.get_network().cut_link(testbed.target.get_index(), testbed.client.get_index(), 1s);
    if (does_source_crash) {
      testbed.run_for(900ms);
      testbed.source.crash_process(1s);
    }
    testbed.expect_exact_streams(history);
  }
}

TEST(HandoffTest, DeliversAFinThatOnlyTheFrozenSourceReceived) {
  expect_delivery_of_a_late_fin(/*does_source_crash=*/false);
}

// The peer link cannot repeat the forwarded FIN, so only the client still has it.
TEST(HandoffTest, DeliversAFinThatOnlyACrashedSourceReceived) {
  expect_delivery_of_a_late_fin(/*does_source_crash=*/true);
}

TEST(HandoffTest, OwnerCompletesAfterALostCloseAndARebinding) {
  Testbed bed;
  ConnectionHistory& history = bed.establish_connection({.server = {.end_time = TimePoint{1s}}});
  bed.complete_handoff(history, bed.target);
  bed.run_for(500ms);
  bed.get_network().cut_link(bed.client.get_index(), bed.target.get_index(), 10s);
  bed.wait_until([&] { return history.get_stream(Side::kClient).closed.has_value(); });
  bed.get_network().rebind_port(bed.client.get_index());
  bed.expect_exact_streams(history);
  EXPECT_EQ(history.get_stream(Side::kServer).closed->cause, CloseCause::kCompleted);
}

TEST(HandoffTest, ExpiryAtTheTargetDoesNotSecondTheSourcesAbortVote) {
  Testbed bed;
  ConnectionHistory& history = bed.establish_connection(make_order_workload(2, 1s));
  bed.freeze_connection(history);
  history.allow_failure();
  // The source votes to abort, and neither server hears that the client has committed.
  bed.get_network().cut_link(bed.target.get_index(), bed.source.get_index(), 1s);
  bed.get_network().cut_link(bed.client.get_index(), kAnyHost, 40s);
  bed.run_for(35s);
  EXPECT_EQ(history.get_attempts().back().source_outcome, HandoffOutcome::kUnknown);
}

TEST(PathValidationTest, OneChallengeSufficesIfEitherResponseIsLost) {
  // The client's datagrams are a keepalive and the two responses.
  for (const int lost_index : {1, 2}) {
    SCOPED_TRACE(lost_index);
    Testbed testbed;
    const ConnectionHistory& history = testbed.establish_connection({.server = {.end_time = TimePoint{20s}}});
    testbed.run_for(1s);
    testbed.get_network().rebind_port(testbed.client.get_index());
    int datagram_count = 0;
    SocketAddress new_address;
    testbed.get_network().set_filter([&](const Datagram& datagram) {
      if (datagram.sender != testbed.client.get_index()) return true;
      new_address = datagram.source;
      return datagram_count++ != lost_index;
    });
    testbed.wait_until([&] { return datagram_count > 0; });
    testbed.run_for(5 * kRtt);  // Less than the time to the next keepalive.
    const ConnectionHandle handle = history.get_ownerships().back().handle;
    EXPECT_EQ(testbed.source.get_endpoint().get_info(handle).value().peer_address, new_address);
    EXPECT_EQ(datagram_count, 3);
    testbed.expect_exact_streams(history);
  }
}

TEST(HandoffTest, FollowsARebindingAtEveryStep) {
  test_each_handoff_step([](Testbed& testbed, ConnectionHistory& history) {
    testbed.get_network().rebind_port(testbed.client.get_index());
    testbed.expect_exact_streams(history);
    EXPECT_EQ(history.get_attempts()[0].source_outcome, HandoffOutcome::kCommitted);
  });
}

}  // namespace
}  // namespace hst::sim
