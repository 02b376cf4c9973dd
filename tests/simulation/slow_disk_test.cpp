#include "tests/simulation/scripted_testbed.h"

namespace hst::sim {
namespace {

// The longer stall exceeds the liveness timeout, so only keepalives can preserve the connection.
TEST(SlowDiskTest, ConnectionSurvivesAStalledSync) {
  for (const Duration stall_duration : {20s, 100s}) {
    SCOPED_TRACE(to_seconds(stall_duration));
    Testbed testbed;
    const ConnectionHistory& history = testbed.establish_connection(make_order_workload(200, 100ms));
    testbed.run_for(1s);
    const StreamHistory& orders = history.get_stream(Side::kClient);
    const std::uint64_t committed_offset = orders.consumed_offset;
    testbed.source.get_storage()->stall_syncs(stall_duration);
    testbed.run_for(stall_duration - 1ms);
    EXPECT_EQ(orders.consumed_offset, 200 * kOrderSize);
    EXPECT_EQ(history.get_stream(Side::kServer).consumed_offset, committed_offset);
    testbed.run_for(2 * kRtt);
    EXPECT_EQ(history.get_stream(Side::kServer).consumed_offset, 200 * kOrderSize);
    testbed.expect_exact_streams(history);
  }
}

TEST(SlowDiskTest, SegmentRotationKeepsUpWithSlowSyncs) {
  for (const auto& [sync_delay, bytes_per_second] : {std::pair{100ms, 2'000'000}, {300ms, 500'000}}) {
    for (const StoreKind store : {StoreKind::kLocal, StoreKind::kReplicated}) {
      Testbed testbed(
          {.server = {.store = store, .min_sync_delay = sync_delay, .log = {.segment_size = 2 << 20}}});
      Workload workload = make_bulk_workload(std::uint64_t{20} * bytes_per_second, 0);
      workload.client.write_size = bytes_per_second / 100;
      workload.client.write_interval = 10ms;
      const StreamHistory& orders = testbed.establish_connection(workload).get_stream(Side::kClient);
      std::uint64_t max_unsaved_size = 0;
      for (int step = 0; step < 200; ++step) {
        testbed.run_for(100ms);
        max_unsaved_size =
            std::max(max_unsaved_size, testbed.client.get_endpoint().get_statistics().buffered_bytes);
      }
      EXPECT_GT(orders.consumed_offset, 19 * bytes_per_second);
      EXPECT_LT(1.0 * max_unsaved_size / bytes_per_second, 5 * to_seconds(sync_delay));
    }
  }
}

TEST(SlowDiskTest, EachHandoffCommitsAlthoughEverySyncTakesASecond) {
  TestbedConfig config;
  config.server.min_sync_delay = 1s;
  Testbed testbed(config);
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(3000, 10ms));
  for (const Host* next_owner : {&testbed.target, &testbed.third_server, &testbed.source}) {
    testbed.run_for(1500ms);
    testbed.complete_handoff(history, *next_owner);
  }
  testbed.expect_exact_streams(history);
  EXPECT_EQ(history.get_attempts().size(), 3U);
}

TEST(SlowDiskTest, TargetVotesDuringAStalledSync) {
  Testbed testbed;
  testbed.target.get_storage()->stall_syncs(20s);
  testbed.open_connection(testbed.client, testbed.target, make_order_workload(10, 10ms));
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(100, 10ms));
  testbed.start_handoff(history, testbed.target);
  testbed.run_for(5 * kRtt);
  EXPECT_EQ(history.get_attempts().at(0).source_outcome, HandoffOutcome::kCommitted);
  testbed.expect_exact_streams(history);
}

TEST(SlowDiskTest, DeliveryStallsAtMaxUncommittedBytes) {
  TestbedConfig config;
  config.server.endpoint.max_uncommitted_bytes = 10'000;
  ScriptedTestbed testbed(config);
  Endpoint& source = testbed.source.get_endpoint();
  const HandlePair busy = testbed.connect_client();
  const HandlePair other = testbed.connect_client();
  testbed.send_order(busy, std::string(50'000, 'x'));
  testbed.send_order(other, "order");
  testbed.source.get_storage()->stall_syncs(5s);
  std::size_t consumed_size = 0;
  for (; !source.peek(busy.source).empty(); consumed_size += 1000) {
    source.consume(busy.source, 1000, source.peek(busy.source).first(1000));
    testbed.run_for(1us);
  }
  EXPECT_NEAR(consumed_size, 10'000, 1000);
  testbed.run_for(4s);
  EXPECT_TRUE(source.is_delivery_stalled());
  EXPECT_NE(source.consume(other.source, 5), Status::kOk);

  testbed.source.get_program<EventRecorder>().events.clear();
  testbed.run_for(1s + kRtt);
  EXPECT_FALSE(source.is_delivery_stalled());
  EXPECT_TRUE(testbed.take_event<Readable>(testbed.source, busy.source));
  EXPECT_TRUE(testbed.take_event<Readable>(testbed.source, other.source));
  EXPECT_EQ(source.peek(busy.source).size(), 50'000 - consumed_size);
  EXPECT_EQ(get_saved_offset(testbed.client, busy.client), consumed_size);
}

TEST(SlowDiskTest, OutputWaitsForTheRecordOfAnotherConnection) {
  ScriptedTestbed testbed;
  const HandlePair buyer = testbed.connect_client();
  const HandlePair seller = testbed.connect_client();
  testbed.send_order(buyer, "order");
  testbed.source.get_storage()->stall_syncs(5s);
  write_text(testbed.source, seller.source, "fill");
  testbed.source.get_endpoint().consume(buyer.source, 5);
  testbed.run_for(5s);
  EXPECT_EQ(peek_text(testbed.client, seller.client), "");
  testbed.run_for(kRtt);
  EXPECT_EQ(peek_text(testbed.client, seller.client), "fill");
}

TEST(SlowDiskTest, StateWaitsForASyncOnlyIfARecordIsUncommitted) {
  for (const bool has_uncommitted_record : {false, true}) {
    SCOPED_TRACE(has_uncommitted_record);
    ScriptedTestbed testbed;
    Endpoint& source = testbed.source.get_endpoint();
    const HandlePair handles = testbed.connect_client();
    testbed.send_order(handles, "order");
    testbed.source.get_storage()->stall_syncs(5s);
    if (has_uncommitted_record) {
      ASSERT_EQ(source.consume(handles.source, 5), Status::kOk);
    }
    const PreparedHandoff handoff = testbed.prepare_handoff(handles.source);
    ASSERT_EQ(source.freeze(handles.source, handoff.epoch, {}), Status::kOk);
    testbed.run_for(5 * kRtt);
    EXPECT_EQ(testbed.take_event<HandoffActivated>(testbed.target).has_value(), !has_uncommitted_record);
  }
}

TEST(SlowDiskTest, UnrecordedConnectionIsAnsweredDuringAStall) {
  TestbedConfig config;
  bool is_recorded = true;
  config.server.endpoint.max_uncommitted_bytes = 1;
  config.server.endpoint.recording_filter = [&](const PeerIdentity&) { return is_recorded; };
  ScriptedTestbed testbed(config);
  Endpoint& source = testbed.source.get_endpoint();
  const HandlePair trader = testbed.connect_client();
  testbed.send_order(trader, "order");
  testbed.source.get_storage()->stall_syncs(20s);
  source.consume(trader.source, 5, to_bytes("order"));
  testbed.run_for(1us);
  ASSERT_TRUE(source.is_delivery_stalled());

  is_recorded = false;
  const HandlePair control = testbed.connect_client();
  testbed.send_order(control, "status");
  source.consume(control.source, 6);
  write_text(testbed.source, control.source, "serving");
  testbed.run_for(kRtt);
  EXPECT_EQ(peek_text(testbed.client, control.client), "serving");
  EXPECT_EQ(get_saved_offset(testbed.client, control.client), 6U);
  EXPECT_EQ(get_saved_offset(testbed.client, trader.client), 0U);
  EXPECT_EQ(source.start_handoff(control.source, testbed.target.get_target()), Status::kInvalidState);
}

TEST(RecordingFilterTest, UnrecordedConnectionHasNoFinalOffsetAfterACrash) {
  TestbedConfig config;
  config.server.endpoint.recording_filter = [](const PeerIdentity&) { return false; };
  ScriptedTestbed testbed(config);
  const HandlePair handles = testbed.connect_client();
  testbed.send_order(handles, "drain");
  testbed.source.get_endpoint().consume(handles.source, 5);
  testbed.source.crash_process(1s);
  EXPECT_EQ(testbed.wait_for_event<FinalOffsetResolved>(testbed.client).final_offset, std::nullopt);
}

}  // namespace
}  // namespace hst::sim
