// The counterparts of crash_test.cpp with three copies of each log.
#include "sim/simulator/replica_checks.h"
#include "tests/simulation/scripted_testbed.h"
#include "wire/cleartext_packets.h"

namespace hst::sim {
namespace {

constexpr Duration kFailoverTimeout = 100ms;

TestbedConfig make_replicated_config(std::optional<Duration> failover_timeout = kFailoverTimeout) {
  return {.server = {.store = StoreKind::kReplicated}, .failover_timeout = failover_timeout};
}

struct OwnerFault {
  const char* name;
  std::function<void(Host&)> inject;
};

std::vector<OwnerFault> list_owner_faults() {
  return {{"destroyed", [](Host& host) { host.kill_process(); }},
          {"restarted", [](Host& host) { host.crash_process(10ms, DiskFault::kPowerLoss); }},
          {"empty disk", [](Host& host) { host.crash_process(10ms, DiskFault::kErased); }},
          {"old copy", [](Host& host) { host.crash_process(10ms, DiskFault::kStaleCopy); }},
          {"old image", [](Host& host) { host.crash_process(10ms, DiskFault::kStaleImage); }},
          {"cloned", [](Host& host) { host.clone_process(15s); }}};
}

// Returns the largest excess latency of an order, once the workload is complete.
Duration measure_max_delay(Testbed& testbed, const ConnectionHistory& history) {
  Duration max_delay{};
  testbed.get_observers().on_delivery = [&](const ConnectionHistory&, Side reader) {
    if (reader == Side::kServer) return;
    const std::int64_t order_index = history.get_stream(Side::kServer).consumed_offset / kOrderSize - 1;
    const TimePoint send_time =
        history.get_start_time() + order_index * history.get_workload(Side::kClient).write_interval;
    max_delay = std::max(max_delay, testbed.get_time() - send_time - kRtt);
  };
  testbed.expect_exact_streams(history);
  testbed.get_observers().on_delivery = nullptr;
  return max_delay;
}

TEST(FailoverTest, FinalOffsetIncludesCommittedOrdersWhoseAcknowledgementsWereLost) {
  for (const OwnerFault& fault : list_owner_faults()) {
    SCOPED_TRACE(fault.name);
    Testbed testbed(make_replicated_config(std::nullopt));
    const ConnectionHistory& history = testbed.establish_connection(make_order_workload(100, 100ms));
    const StreamHistory& orders = history.get_stream(Side::kClient);
    testbed.wait_until([&] { return history.get_stream(Side::kServer).consumed_offset == 5 * kOrderSize; });
    testbed.source.get_storage()->take_snapshot();
    testbed.get_network().cut_link(testbed.source.get_index(), testbed.client.get_index(), 1s);
    testbed.wait_until([&] { return orders.committed_offset == 10 * kOrderSize; });
    fault.inject(testbed.source);
    testbed.run_to_completion();
    EXPECT_EQ(orders.closed.value().saved_offset, StreamOffset{5 * kOrderSize});
    EXPECT_EQ(history.get_resolution().value().final_offset, StreamOffset{10 * kOrderSize});
    testbed.source.kill_process();
    verify_surviving_logs(testbed, 0);
  }
}

TEST(FailoverTest, ClientTradesAgainWithinTheTimeoutAndFourRtts) {
  std::vector<OwnerFault> faults = list_owner_faults();
  faults.push_back({"paused", [](Host& host) { host.pause_process(15s); }});
  for (const OwnerFault& fault : faults) {
    SCOPED_TRACE(fault.name);
    Testbed testbed(make_replicated_config());
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 2ms));
    testbed.run_for(500ms);
    testbed.source.get_storage()->take_snapshot();
    testbed.run_for(500ms);
    history.allow_failure();
    fault.inject(testbed.source);
    const double delay_seconds = to_seconds(measure_max_delay(testbed, history));
    fmt::print("{}: failover delay {:.3f} s\n", fault.name, delay_seconds);
    EXPECT_LE(delay_seconds, to_seconds(kFailoverTimeout + 4 * kRtt + 5ms));
    EXPECT_EQ(history.get_resume_count(), 1U);
  }
}

// The dead owner's log gets a new member during these pauses.
TEST(FailoverTest, ClientThatWritesLateWaitsForHalfOfTheTimeout) {
  constexpr Duration kTimeout = 500ms;
  for (Duration pause = 1500ms; pause < 3s; pause += 100ms) {
    SCOPED_TRACE(pause / 1ms);
    TestbedConfig config = make_replicated_config(kTimeout);
    config.server_count = 5;
    Testbed testbed(config);
    Host& other_client = testbed.add_client({}, {.delay = kRtt / 2});
    testbed.open_connection(other_client, testbed.source, make_order_workload(200, 2ms)).allow_failure();
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(2, pause));
    testbed.run_for(100ms);
    history.allow_failure();
    testbed.source.kill_process();
    testbed.run_for(1s);
    EXPECT_LE(to_seconds(measure_max_delay(testbed, history)), to_seconds(kTimeout / 2 + 3 * kRtt + 10ms));
    EXPECT_EQ(history.get_resume_count(), 1U);
  }
}

TEST(FailoverTest, SlowHandshakesBetweenServersDoNotDelayALaterFailover) {
  TestbedConfig config = make_replicated_config();
  config.server_link.delay = 200ms;
  Testbed testbed(config);
  testbed.get_network().get_server_link() = {};
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(2000, 2ms));
  testbed.run_for(3s);
  history.allow_failure();
  testbed.source.kill_process();
  EXPECT_LE(to_seconds(measure_max_delay(testbed, history)), to_seconds(kFailoverTimeout + 4 * kRtt + 5ms));
}

TEST(FailoverTest, HandshakeBesideTheFenceSavesARoundTrip) {
  // The cut hides the last ACKs, so the handshake starts with an offset below the final one.
  for (const Duration cut_time : {0ms, 10ms}) {
    Testbed testbed(make_replicated_config());
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 2ms));
    testbed.run_for(1s);
    history.allow_failure();
    testbed.get_network().cut_link(testbed.source.get_index(), testbed.client.get_index(), 1s);
    testbed.run_for(cut_time);
    testbed.source.kill_process();
    EXPECT_LE(to_seconds(measure_max_delay(testbed, history)),
              to_seconds(kFailoverTimeout + 2 * kRtt + 10ms));
  }
}

// Counts the client's cleartext packets of one type, by their receiver.
void count_client_packets(Testbed& testbed, std::uint8_t type, std::map<HostIndex, int>& counts) {
  testbed.get_network().set_filter([&, type](const Datagram& datagram) {
    if (datagram.sender == testbed.client.get_index() && datagram.bytes.at(0) == type)
      ++counts[datagram.receiver];
    return true;
  });
}

TEST(FailoverTest, ConfirmedFenceGoesToOneMember) {
  Testbed testbed(make_replicated_config(1s));
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(200, 20ms));
  testbed.run_for(1s);
  history.allow_failure();
  testbed.source.kill_process();
  testbed.run_for(950ms);
  std::map<HostIndex, int> counts;
  count_client_packets(testbed, core::GroupQueryPacket::kType, counts);
  testbed.expect_exact_streams(history);
  EXPECT_EQ(history.get_resume_count(), 1U);
  EXPECT_EQ(counts.size(), 1U);
}

TEST(FailoverTest, IdleClientRepeatsItsResumeWithinAFewRtts) {
  for (const int lost_count : {0, 1, 2}) {
    SCOPED_TRACE(lost_count);
    Testbed testbed(make_replicated_config());
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(2, 20s));
    testbed.run_for(1s);
    history.allow_failure();
    testbed.source.kill_process();
    TimePoint start_time = kNever;
    TimePoint end_time = kNever;
    int count = 0;
    testbed.get_network().set_filter([&](const Datagram& datagram) {
      if (datagram.sender != testbed.client.get_index() || datagram.receiver == testbed.source.get_index())
        return true;
      if (datagram.bytes.at(0) == core::HandshakePacket::kType)
        start_time = std::min(start_time, testbed.get_time());
      if (!core::is_protected_packet(datagram.bytes)) return true;
      if (count == lost_count) end_time = testbed.get_time();
      return count++ >= lost_count;
    });
    testbed.expect_exact_streams(history);
    testbed.get_network().set_filter(nullptr);
    EXPECT_EQ(history.get_resume_count(), 1U);
    EXPECT_LE(end_time - start_time, (2 + 2 * lost_count) * kRtt);
  }
}

TEST(FailoverTest, ResumeWaitsForBusyMembersInsteadOfTheDeadOwner) {
  Testbed testbed(make_replicated_config());
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(300, 20ms));
  testbed.run_for(1s);
  history.allow_failure();
  std::map<HostIndex, int> counts;
  count_client_packets(testbed, core::HandshakePacket::kType, counts);
  testbed.source.kill_process();
  for (const bool is_busy : {true, false}) {
    for (Host* host : {&testbed.target, &testbed.third_server}) host->get_endpoint().set_busy(is_busy);
    if (is_busy) testbed.run_for(4s);
  }
  testbed.expect_exact_streams(history);
  EXPECT_FALSE(counts.contains(testbed.source.get_index()));
}

TEST(FailoverTest, ClientThatOnlyReceivesNoticesADeadOwnerBeforeItsKeepalive) {
  ScriptedTestbed testbed(make_replicated_config());
  const ConnectionHandle handle = testbed.client.get_endpoint().connect(
      testbed.source.get_target().public_address, {}, {kFailoverTimeout});
  const ConnectionHandle owner_handle = testbed.wait_for_event<Accepted>(testbed.source).handle;
  for (int count = 0; count < 20; ++count) {
    write_text(testbed.source, owner_handle, "report");
    testbed.run_for(50ms);
  }
  testbed.source.kill_process();
  testbed.run_for(3 * 50ms + kFailoverTimeout + 2 * kRtt);
  EXPECT_TRUE(testbed.take_event<FinalOffsetResolved>(testbed.client, handle));
}

TEST(FailoverTest, ResumeFailsPromptlyIfItsMemberHasForgottenTheHandshake) {
  TestbedConfig config = make_replicated_config();
  config.server.endpoint.liveness_timeout = 6s;
  ScriptedTestbed testbed(config);
  Endpoint& client = testbed.client.get_endpoint();
  const ConnectionHandle handle =
      client.connect(testbed.source.get_target().public_address, {}, {kFailoverTimeout});
  testbed.run_for(1s);
  testbed.source.kill_process();
  write_text(testbed.client, handle, "order");
  const auto state = testbed.wait_for_event<FinalOffsetResolved>(testbed.client).resume_state;
  ASSERT_NE(state, nullptr);
  for (const Host* member : {&testbed.target, &testbed.third_server})
    testbed.get_network().cut_link(testbed.client.get_index(), member->get_index(), 7s);
  const ConnectionHandle resumed_handle = client.resume(*state);
  testbed.run_for(9s);
  EXPECT_TRUE(testbed.take_event<Closed>(testbed.client, resumed_handle));
}

TEST(FailoverTest, ResumeFailsPromptlyIfItsRestartedMemberAnswersADuplicateClientHello) {
  ScriptedTestbed testbed(make_replicated_config());
  Endpoint& client = testbed.client.get_endpoint();
  const ConnectionHandle handle =
      client.connect(testbed.source.get_target().public_address, {}, {kFailoverTimeout});
  testbed.run_for(1s);
  testbed.source.kill_process();
  testbed.start_capture();
  write_text(testbed.client, handle, "order");
  const auto state = testbed.wait_for_event<FinalOffsetResolved>(testbed.client).resume_state;
  ASSERT_NE(state, nullptr);
  testbed.run_for(kRtt);
  for (Host* member : {&testbed.target, &testbed.third_server})
    member->crash_process(10ms, DiskFault::kPowerLoss);
  testbed.run_for(200ms);
  testbed.replay_capture();
  testbed.run_for(kRtt);
  const ConnectionHandle resumed_handle = client.resume(*state);
  testbed.run_for(2s);
  EXPECT_TRUE(testbed.take_event<Closed>(testbed.client, resumed_handle));
}

TEST(FailoverTest, FinishBeforeTheEventOfAnAbortedHandoffKeepsTheStateResumable) {
  ScriptedTestbed testbed(make_replicated_config());
  Endpoint& client = testbed.client.get_endpoint();
  Endpoint& source = testbed.source.get_endpoint();
  const ConnectionHandle handle =
      client.connect(testbed.source.get_target().public_address, {}, {kFailoverTimeout});
  const ConnectionHandle source_handle = testbed.wait_for_event<Accepted>(testbed.source).handle;
  testbed.run_for(1s);
  ASSERT_EQ(source.freeze(source_handle, testbed.prepare_handoff(source_handle).epoch, {}), Status::kOk);
  ASSERT_EQ(source.cancel_handoff(source_handle), Status::kOk);
  ASSERT_EQ(source.finish(source_handle), Status::kOk);
  testbed.run_for(1s);
  testbed.source.kill_process();
  write_text(testbed.client, handle, "order");
  client.resume(*testbed.wait_for_event<FinalOffsetResolved>(testbed.client).resume_state);
  testbed.run_for(3 * kRtt);
  EXPECT_TRUE(testbed.take_event<HandoffOffered>(testbed.target) ||
              testbed.take_event<HandoffOffered>(testbed.third_server));
}

TEST(FailoverTest, LateResumeFollowsTheLogToItsNewMembers) {
  for (const std::size_t killed_slot : {1, 2}) {
    TestbedConfig config = make_replicated_config();
    config.server_count = 16;
    ScriptedTestbed testbed(config);
    Endpoint& client = testbed.client.get_endpoint();
    const ConnectionHandle handle =
        client.connect(testbed.source.get_target().public_address, {}, {kFailoverTimeout});
    testbed.run_for(1s);
    const auto members = testbed.source.get_process().get_log().replicated->get_status().members;
    testbed.source.kill_process();
    write_text(testbed.client, handle, "order");
    testbed.run_for(6s);
    (*std::ranges::find(testbed.get_servers(), members.at(killed_slot).name, &Host::get_name))
        ->kill_process();

    const auto is_offered = [&] {
      if (const auto resolved = testbed.take_event<FinalOffsetResolved>(testbed.client))
        client.resume(*resolved->resume_state);
      return std::ranges::any_of(testbed.get_servers(), [&](const Host* server) {
        return server->is_running() && testbed.take_event<HandoffOffered>(*server);
      });
    };
    bool has_offer = false;
    EXPECT_TRUE(testbed.run_until([&] { return has_offer |= is_offered(); }, 10s)) << killed_slot;
  }
}

// The members of an owner that still commits orders vouch for it at once.
TEST(FailoverTest, RepeatedFalseSuspicionsCostAtMostOneHandshake) {
  for (const bool is_owner_idle : {false, true}) {
    Testbed testbed(make_replicated_config());
    const ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 10ms));
    testbed.run_for(1s);
    const auto count_member_records = [&] {
      return testbed.target.get_endpoint().get_statistics().record_count +
             testbed.third_server.get_endpoint().get_statistics().record_count;
    };
    const std::uint64_t initial_count = count_member_records();
    for (int count = 0; count < 4; ++count) {
      testbed.get_network().cut_link(testbed.source.get_index(), testbed.client.get_index(), 300ms);
      if (is_owner_idle)
        testbed.get_network().cut_link(testbed.client.get_index(), testbed.source.get_index(), 300ms);
      testbed.run_for(2s);
    }
    EXPECT_EQ(count_member_records(), initial_count + (is_owner_idle ? 1 : 0));
    testbed.expect_exact_streams(history);
    EXPECT_EQ(history.get_resume_count(), 0U);
  }
}

TEST(FailoverTest, ClientBacksOffWhileTheMembersHearItsOwner) {
  Testbed testbed(make_replicated_config());
  Host& other_client = testbed.add_client({}, {.delay = kRtt / 2});
  testbed.open_connection(other_client, testbed.source, make_order_workload(2000, 2ms));
  const ConnectionHistory& history = testbed.establish_connection(make_order_workload(400, 10ms));
  testbed.run_for(500ms);
  testbed.get_network().cut_link(testbed.source.get_index(), testbed.client.get_index(), 2s);
  testbed.start_capture();
  testbed.run_for(2s);
  const auto member_datagram_count =
      std::ranges::count_if(testbed.captured_datagrams, [&](const Datagram& datagram) {
        return datagram.sender == testbed.client.get_index() &&
               datagram.receiver != testbed.source.get_index();
      });
  // Both members get a query after 50, 75, 100, 200, 400, 800 and 1,600 ms, and neither gets a handshake.
  EXPECT_LE(member_datagram_count, 2 * 7);
  testbed.expect_exact_streams(history);
  EXPECT_EQ(history.get_resume_count(), 0U);
}

TEST(FailoverTest, LateClientDoesNotFenceAnOwnerThatPausesForLessThanTheTimeout) {
  constexpr Duration kTimeout = 500ms;
  // The client's queries are up to 500 ms apart.
  for (Duration pause_delay = 1s; pause_delay < 1500ms; pause_delay += 50ms) {
    SCOPED_TRACE(pause_delay / 1ms);
    Testbed testbed(make_replicated_config(kTimeout));
    Host& other_client = testbed.add_client({}, {.delay = kRtt / 2});
    testbed.open_connection(other_client, testbed.source, make_order_workload(2000, 2ms));
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(400, 10ms));
    history.allow_failure();
    testbed.run_for(500ms);
    testbed.get_network().cut_link(kAnyHost, testbed.client.get_index(), 3s);
    testbed.run_for(pause_delay);
    testbed.source.pause_process(kTimeout * 4 / 5);
    testbed.expect_exact_streams(history);
    EXPECT_EQ(history.get_resume_count(), 0U);
  }
}

TEST(FailoverTest, OwnerThatSendsButReceivesNothingIsFenced) {
  Testbed testbed(make_replicated_config());
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 2ms));
  testbed.run_for(1s);
  history.allow_failure();
  testbed.get_network().cut_link(kAnyHost, testbed.source.get_index(), 15s);
  EXPECT_LE(to_seconds(measure_max_delay(testbed, history)), to_seconds(kFailoverTimeout + 4 * kRtt + 5ms));
  EXPECT_EQ(history.get_resume_count(), 1U);
}

TEST(FailoverTest, PingsOfAnOwnerThatReceivesNothingDoNotOutlastALongTimeout) {
  constexpr Duration kTimeout = 3s;
  Testbed testbed(make_replicated_config(kTimeout));
  ConnectionHistory& history = testbed.establish_connection(make_order_workload(2, 5s));
  testbed.run_for(1s);
  history.allow_failure();
  testbed.get_network().cut_link(kAnyHost, testbed.source.get_index(), 25s);
  EXPECT_LE(to_seconds(measure_max_delay(testbed, history)), to_seconds(kTimeout + 2s));
}

TEST(FailoverTest, LossBetweenServersAddsLessThanOneRtt) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestbedConfig config = make_replicated_config();
    config.seed = seed;
    config.server_link.loss_probability = 0.3;
    Testbed testbed(config);
    ConnectionHistory& history = testbed.establish_connection(make_order_workload(500, 2ms));
    testbed.run_for(400ms);
    history.allow_failure();
    testbed.source.kill_process();
    EXPECT_LE(to_seconds(measure_max_delay(testbed, history)), to_seconds(kFailoverTimeout + 5 * kRtt))
        << seed;
  }
}

TEST(FailoverTest, OwnerIsNotSilentWhileItSendsALargeEntry) {
  TestbedConfig config = make_replicated_config();
  config.server_link.bits_per_second = 2'000'000;
  config.server_link.queue_size = 40'000;
  Testbed testbed(config);
  Workload workload = make_order_workload(1, 1ms);
  for (SideWorkload* side : {&workload.client, &workload.server})
    side->total_size = side->write_size = 130'000;
  const ConnectionHistory& history = testbed.establish_connection(workload);
  testbed.expect_exact_streams(history);
  EXPECT_EQ(history.get_resume_count(), 0U);
}

TEST(FailoverTest, StreamsContinueAfterEitherServerIsDestroyedAtEveryHandoffStep) {
  for (const HostIndex party : {0, 1}) {
    SCOPED_TRACE(party);
    const auto destroy_party = [&](Testbed& testbed, ConnectionHistory& history) {
      testbed.get_host(party).kill_process();
      testbed.expect_exact_streams(history);
      verify_surviving_logs(testbed, 0);
    };
    test_each_handoff_step(destroy_party, make_replicated_config());
  }
}

TEST(FailoverTest, StreamsContinueAfterAPowerLossOfAllServersWithOneEmptyDisk) {
  for (const HostIndex erased_host : {0, 1, 2}) {
    SCOPED_TRACE(erased_host);
    Testbed testbed(make_replicated_config());
    const ConnectionHistory& history = testbed.establish_connection(make_order_workload(200, 10ms));
    testbed.run_for(1s);
    for (Host* server : testbed.get_servers()) {
      server->crash_process(1s,
                            server->get_index() == erased_host ? DiskFault::kErased : DiskFault::kPowerLoss);
    }
    testbed.expect_exact_streams(history);
    wait_for_repair(testbed);
    verify_surviving_logs(testbed, 2);
  }
}

// Entries arrive during each of the replicas' syncs, and only the replicas' disks survive.
TEST(FailoverTest, ReplicasConfirmOnlyWhatTheyHaveSynced) {
  Testbed testbed(make_replicated_config());
  const ConnectionHistory& history = testbed.establish_connection(make_order_workload(500, 2ms));
  for (Host* replica : {&testbed.target, &testbed.third_server}) replica->get_config().min_sync_delay = 20ms;
  testbed.wait_until([&] { return history.get_stream(Side::kClient).committed_offset >= 100 * kOrderSize; });
  for (Host* server : testbed.get_servers())
    server->crash_process(1s, server == &testbed.source ? DiskFault::kErased : DiskFault::kPowerLoss);
  testbed.expect_exact_streams(history);
}

TEST(FailoverTest, SecondResumeReplacesOneWhoseServerIsPausedAtAnyTime) {
  for (Duration delay = 0ms; delay < 2 * kRtt; delay += 500us) {
    SCOPED_TRACE(fmt::format("{} us after the final offset", delay / 1us));
    Testbed testbed(make_replicated_config());
    const ConnectionHistory& history = testbed.establish_connection(make_order_workload(50, 10ms));
    testbed.run_for(2 * kRtt);
    testbed.source.crash_process(10ms);
    testbed.wait_until([&] { return history.is_superseded(Epoch{1}); });
    testbed.run_for(delay);
    testbed.get_host(history.get_resume_count() > 0 ? history.get_ownerships().back().host : 1)
        .pause_process(5s);
    ASSERT_NO_THROW(testbed.expect_exact_streams(history));
  }
}

TEST(FailoverTest, LateCloseOfAFencedOwnerDoesNotPreventTheResume) {
  for (Duration delay = 0ms; delay < 300ms; delay += 10ms) {
    SCOPED_TRACE(fmt::format("the client pauses {} ms after its FIN", delay / 1ms));
    Testbed testbed(make_replicated_config());
    Workload workload = make_order_workload(2, 10ms);
    workload.client.end_time = testbed.get_time() + 1s;
    ConnectionHistory& history = testbed.establish_connection(workload);
    testbed.run_for(workload.client.end_time - testbed.get_time());
    history.allow_failure();
    testbed.source.pause_process(500ms);
    for (const Host* member : {&testbed.target, &testbed.third_server})
      testbed.get_network().cut_link(member->get_index(), testbed.source.get_index(), 1s);
    testbed.run_for(delay);
    testbed.client.pause_process(1s);
    ASSERT_NO_THROW(testbed.expect_exact_streams(history));
    EXPECT_EQ(history.get_stream(Side::kClient).closed.value().cause, CloseCause::kCompleted);
  }
}

TEST(FailoverTest, ConnectionSurvivesWithoutAResumeUnlessItsOwnerIsSilent) {
  struct TestCase {
    const char* name;
    std::optional<Duration> failover_timeout;
    std::function<void(Testbed&)> inject_fault;
  };
  const TestCase test_cases[] = {
      {"the client's network is down", kFailoverTimeout,
       [](Testbed& testbed) {
         testbed.get_network().cut_link(testbed.client.get_index(), kAnyHost, 15s);
         testbed.get_network().cut_link(kAnyHost, testbed.client.get_index(), 15s);
       }},
      {"the client receives nothing", kFailoverTimeout,
       [](Testbed& testbed) { testbed.get_network().cut_link(kAnyHost, testbed.client.get_index(), 15s); }},
      {"the client is suspended", kFailoverTimeout,
       [](Testbed& testbed) { testbed.client.pause_process(15s); }},
      {"the client waits for its paused owner", std::nullopt,
       [](Testbed& testbed) { testbed.source.pause_process(15s); }},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    Testbed testbed(make_replicated_config(test_case.failover_timeout));
    const ConnectionHistory& history = testbed.establish_connection(make_order_workload(200, 10ms));
    testbed.run_for(1s);
    test_case.inject_fault(testbed);
    testbed.expect_exact_streams(history);
    EXPECT_EQ(history.get_resume_count(), 0U);
  }
}

TEST(FailoverTest, IdleClientDoesNotSuspectAnOwnerWithSlowCommits) {
  TestbedConfig config = make_replicated_config(500ms);
  config.server.min_sync_delay = 30ms;
  Testbed testbed(config);
  testbed.establish_connection(make_order_workload(2000, 2ms));
  testbed.establish_connection(make_order_workload(4, 1s));
  testbed.start_capture();
  testbed.run_for(3s);
  for (const Datagram& datagram : testbed.captured_datagrams) {
    if (datagram.sender != testbed.client.get_index()) continue;
    ASSERT_EQ(datagram.receiver, testbed.source.get_index());
  }
}

TEST(FailoverTest, PausedOwnerKeepsTheConnectionWhoseClientDidNotFenceIt) {
  Testbed testbed(make_replicated_config());
  const ConnectionHistory& waiting =
      testbed.open_connection(testbed.client, testbed.source, make_order_workload(200, 10ms));
  ConnectionHistory& resuming = testbed.establish_connection(make_order_workload(200, 10ms));
  testbed.run_for(1s);
  resuming.allow_failure();
  testbed.source.pause_process(15s);
  testbed.expect_exact_streams(waiting);
  testbed.expect_exact_streams(resuming);
  EXPECT_EQ(resuming.get_resume_count(), 1U);
  verify_surviving_logs(testbed, 1);
}

TEST(FailoverTest, NoOrderWaitsForOneSlowFailedOrLostMember) {
  struct TestCase {
    const char* name;
    std::function<void(Testbed&)> inject_fault;
  };
  const TestCase test_cases[] = {
      {"the owner's syncs take 1 s",
       [](Testbed& testbed) { testbed.source.get_config().min_sync_delay = 1s; }},
      {"the owner's sync hangs", [](Testbed& testbed) { testbed.source.get_storage()->stall_syncs(20s); }},
      {"the owner's sync fails",
       [](Testbed& testbed) { testbed.source.get_storage()->get_disk().fail_next_sync(); }},
      {"the owner's disk is full",
       [](Testbed& testbed) { testbed.source.get_storage()->get_disk().set_full(true); }},
      {"a replica's sync hangs", [](Testbed& testbed) { testbed.target.get_storage()->stall_syncs(20s); }},
      {"a replica is destroyed", [](Testbed& testbed) { testbed.target.kill_process(); }},
  };
  for (const std::size_t server_count : {3, 4}) {
    for (const TestCase& test_case : test_cases) {
      SCOPED_TRACE(fmt::format("{}, server_count={}", test_case.name, server_count));
      TestbedConfig config = make_replicated_config();
      config.server_count = server_count;
      Testbed testbed(config);
      const ConnectionHistory& history = testbed.establish_connection(make_order_workload(1000, 10ms));
      testbed.run_for(1s);
      test_case.inject_fault(testbed);
      EXPECT_LE(to_seconds(measure_max_delay(testbed, history)), 0.003);
    }
  }
}

}  // namespace
}  // namespace hst::sim
