#include "tests/simulation/testbed.h"

namespace hst::sim {
namespace {

TEST(HandoffTest, ContinuesAtTheSourcesOffsetWhenStartedAtAnyStep) {
  for (int step_count = 0; step_count < 400; ++step_count) {
    SCOPED_TRACE(step_count);
    Testbed bed;
    Workload workload = make_order_workload(150, 2ms);
    workload.server.message_size = 3 * kOrderSize / 2;
    ConnectionHistory& history = bed.establish_connection(workload);
    for (int step = 0; step < step_count; ++step) bed.get_scheduler().run_step(kNever);
    bed.complete_handoff(history, bed.target);
    const std::vector<Ownership>& ownerships = history.get_ownerships();
    EXPECT_EQ(bed.target.get_endpoint().get_info(ownerships[1].handle)->epoch, Epoch{2});
    bed.expect_exact_streams(history);
    EXPECT_GT(ownerships[0].end_offset, 0U);
    EXPECT_GT(ownerships[1].end_offset, ownerships[0].end_offset);
  }
}

TEST(HandoffTest, SurvivesAPauseOfAnyPartyAtEveryStep) {
  for (const HostIndex party : {0, 1, 3}) {
    SCOPED_TRACE(party);
    test_each_handoff_step([&](Testbed& bed, ConnectionHistory& history) {
      std::size_t transition_count = 0;
      bed.get_observers().on_transition = [&](HostIndex, const TraceRecord&) { ++transition_count; };
      bed.get_host(party).pause_process(15s);
      bed.expect_exact_streams(history);
      EXPECT_LT(transition_count, 60U);
    });
  }
}

TEST(HandoffTest, KeepsTradingWhileTheSourceIsPausedAfterSendingState) {
  Testbed bed;
  ConnectionHistory& history = bed.establish_connection(make_order_workload(100, 10ms));
  bed.freeze_connection(history);
  bed.source.pause_process(15s);
  bed.run_for(1s + 2 * kRtt);
  EXPECT_EQ(history.get_stream(Side::kServer).consumed_offset, 100 * kOrderSize);
  bed.expect_exact_streams(history);
}

TEST(HandoffTest, AbortsThroughTheClientWhileTheTargetIsPaused) {
  Testbed bed;
  ConnectionHistory& history = bed.establish_connection(make_order_workload(200, 100ms));
  bed.freeze_connection(history);
  bed.target.pause_process(15s);
  bed.run_for(EndpointConfig{}.vote_timeout + 2 * kRtt);
  EXPECT_EQ(history.get_attempts()[0].source_outcome, HandoffOutcome::kAborted);
  bed.expect_exact_streams(history);
}

TEST(HandoffTest, SurvivesClientPacketsBeforeStateAndAfterCleanup) {
  Testbed bed({.server_link = {.delay = 100ms}});
  bed.start_capture();
  ConnectionHistory& history = bed.establish_connection(make_order_workload(1500, 100ms));
  bed.complete_handoff(history, bed.target);
  const EndpointStatistics& statistics = bed.source.get_endpoint().get_statistics();
  bed.wait_until(
      [&] { return bed.source.get_endpoint().get_statistics().record_count == statistics.peer_link_count; });
  bed.replay_capture();
  bed.expect_exact_streams(history);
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
    Testbed bed(config);
    Workload workload = make_bulk_workload(4 * kBufferSize, 4 * kBufferSize);
    (finisher == Side::kClient ? workload.client : workload.server).total_size = kBufferSize;
    workload.client.read_start_time = workload.server.read_start_time = TimePoint{10s};
    ConnectionHistory& history = bed.establish_connection(workload);
    bed.run_for(2s);
    ASSERT_TRUE(history.get_stream(finisher).is_finished);
    ASSERT_GE(bed.source.get_endpoint().get_statistics().buffered_bytes, 2 * kBufferSize);
    bed.complete_handoff(history, bed.target);
    bed.complete_handoff(history, bed.third_server);
    EXPECT_EQ(history.get_ownerships().back().begin_offset, 0U);
    bed.expect_exact_streams(history);
  }
}

TEST(HandoffTest, ResendsDroppedBytesWithinOneRttOfTheRedirect) {
  Testbed bed;
  ConnectionHistory& history = bed.establish_connection(make_order_workload(300, 1ms));
  bed.run_for(2 * kRtt);
  bed.freeze_connection(history);
  bed.get_network().cut_link(bed.client.get_index(), bed.source.get_index(), 1s);
  bool is_redirected = false;
  bed.get_observers().on_event = [&](HostIndex host, ConnectionHistory&, const Event::Details& details) {
    is_redirected |= host == bed.client.get_index() && std::holds_alternative<HandoffFinished>(details);
  };
  bed.wait_until([&] { return is_redirected; });
  const StreamHistory& stream = history.get_stream(Side::kClient);
  const std::uint64_t written_offset = stream.written_offset;
  ASSERT_LT(stream.consumed_offset, written_offset);
  bed.run_for(kRtt);
  EXPECT_GE(stream.consumed_offset, written_offset);
  bed.expect_exact_streams(history);
}

// Bytes in flight are private. Too many would slow the transfer, and too few would overflow the queue.
TEST(HandoffTest, AcknowledgementsOfEarlierEpochsDoNotChangeTheSendRate) {
  const auto run_transfer = [](bool delays_acknowledgements) {
    Testbed bed({.access_link = {.delay = kRtt / 2, .bits_per_second = 20'000'000, .queue_size = 200'000}});
    ConnectionHistory& history = bed.establish_connection(make_bulk_workload(10'000'000, 0));
    bed.run_for(500ms);
    std::size_t datagram_count = 0;
    bed.get_network().set_filter([&](const Datagram& datagram) {
      const bool is_withheld = datagram.receiver == bed.client.get_index() && ++datagram_count % 4 == 0;
      if (is_withheld) bed.captured_datagrams.push_back(datagram);
      return !is_withheld;
    });
    for (const Host* next_owner : {&bed.target, &bed.source}) {
      bed.complete_handoff(history, *next_owner);
      bed.run_for(200ms);
    }
    bed.get_network().heal_links();
    if (delays_acknowledgements) bed.replay_capture();
    bed.wait_until([&] { return history.get_stream(Side::kClient).closed.has_value(); });
    const std::pair result(to_seconds(bed.get_time().time_since_epoch()),
                           bed.client.get_endpoint().get_statistics().bytes_sent);
    bed.expect_exact_streams(history);
    return result;
  };
  const auto [expected_seconds, expected_bytes] = run_transfer(false);
  const auto [actual_seconds, actual_bytes] = run_transfer(true);
  EXPECT_NEAR(actual_seconds, expected_seconds, 0.03 * expected_seconds);
  EXPECT_NEAR(actual_bytes, expected_bytes, 0.03 * expected_bytes);
}

TEST(HandoffTest, AppliesBackpressureWhileStalledAtOneGigabitPerSecond) {
  Testbed bed;
  Workload workload = make_bulk_workload(std::uint64_t{1} << 40, 0);
  workload.client.write_size = 125'000;
  workload.client.write_interval = 1ms;
  ConnectionHistory& history = bed.establish_connection(workload);
  bed.freeze_connection(history);
  bed.source.pause_process(15s);
  bed.target.pause_process(15s);
  bed.run_for(15s - 1ms);
  const StreamHistory& stream = history.get_stream(Side::kClient);
  const std::size_t buffer_size = EndpointConfig{}.send_buffer_size;
  EXPECT_GE(stream.written_offset, buffer_size);
  EXPECT_LE(stream.written_offset, stream.acknowledged_offset + buffer_size);
  for (Host* host : {&bed.client, &bed.source, &bed.target}) {
    EXPECT_LE(host->get_endpoint().get_statistics().buffered_bytes, buffer_size) << host->get_name();
  }
  bed.wait_until([&] { return stream.acknowledged_offset > 2 * buffer_size; });
  bed.abort_connection(history, bed.client);
  bed.run_to_completion();
}

TEST(HandoffTest, SourceSettlesAfterALostConfirmationAndARebinding) {
  Testbed bed;
  ConnectionHistory& history = bed.establish_connection(make_order_workload(100, 100ms));
  bed.freeze_connection(history);
  bed.get_network().cut_link(bed.client.get_index(), bed.source.get_index(), 1s);
  bed.run_for(1s);
  bed.get_network().rebind_port(bed.client.get_index());
  bed.run_for(1s);
  EXPECT_EQ(bed.source.get_endpoint().get_statistics().connection_count, 0U);
  bed.expect_exact_streams(history);
}

TEST(HandoffTest, DeliversAFinThatOnlyTheFrozenSourceReceived) {
  for (Duration fin_time = 200ms; fin_time < 1s; fin_time += 20ms) {
    SCOPED_TRACE(fin_time / 1ms);
    Testbed bed({.server_link = {.delay = 50ms}});
    const TimePoint now = bed.get_time();
    ConnectionHistory& history =
        bed.establish_connection({.client = {.end_time = now + fin_time},
                                  .server = {.ending = Ending::kFinishAfterPeer, .end_time = now + 5s}});
    bed.freeze_connection(history);
    // The forwarded FIN is lost, and the client learns the commit from the source.
    bed.get_network().cut_link(bed.source.get_index(), bed.target.get_index(), 1s);
    bed.get_network().cut_link(bed.target.get_index(), bed.client.get_index(), 1s);
    bed.expect_exact_streams(history);
  }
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

TEST(HandoffTest, FollowsARebindingAtEveryStep) {
  test_each_handoff_step([](Testbed& bed, ConnectionHistory& history) {
    bed.get_network().rebind_port(bed.client.get_index());
    bed.expect_exact_streams(history);
    EXPECT_EQ(history.get_attempts()[0].source_outcome, HandoffOutcome::kCommitted);
  });
}

}  // namespace
}  // namespace hst::sim
