#include "hst/log_payload.h"
#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class FailoverTest : public ServerFixture {
 protected:
  FailoverTest() {
    is_replicated_ = true;
    connect_options_.failover_timeout = 200ms;
    server_endpoint_config_.send_buffer_size = 4096;
    start_cluster(2);
    run_for(1s);
  }

  // Returns the node that has resumed the session.
  TestNode& crash_and_resume(TestNode& owner, TestTerminal& terminal) {
    run_for(100ms);
    owner.server.reset();
    for (TestNode& node : nodes_) node.probe.activations.clear();
    terminal.write_text("\n");
    run_until([&] { return terminal.resume_state != nullptr; });
    terminal.handle = terminal.endpoint->resume(*std::exchange(terminal.resume_state, nullptr));
    terminal.closed.reset();
    const auto has_resumed = [](const TestNode& node) {
      return std::ranges::count(node.probe.activations, ActivationCause::kResume) > 0;
    };
    run_until([&] { return std::ranges::any_of(nodes_, has_resumed); });
    return *std::ranges::find_if(nodes_, has_resumed);
  }
};

TEST_F(FailoverTest, StateTimersAndQueuedOutputSurviveAndTheSessionReturns) {
  for (const char* account : {"plain", "incremental"}) {
    TestTerminal& terminal = log_on(account);
    terminal.is_reading = false;
    for (const char* line :
         {"add a\n", "timer 30\n", "timer 20\n", "cancel 20\n", "add b\n", "fill 10000\n"}) {
      terminal.write_text(line);
      run_for(20ms);
    }
    get_gateway(0).get_session(account).write("outside a handler\n");
    crash_and_resume(get_gateway(0), terminal);
    terminal.write_text("add c\nget\n");
    terminal.is_reading = true;
    expect_output(terminal, std::string(10'000, 'x') + "outside a handler\nabc\n");
    run_until([&] { return !get_gateway(1).server->find_sessions(account).empty(); });

    start_node(get_gateway(0));
    run_for(6s);
    EXPECT_EQ(get_gateway(0).server->find_sessions(account).size(), 1);
    expect_output(terminal, "timer 30\n");
  }
}

class LivenessTimeoutTest : public ServerFixture {
 protected:
  LivenessTimeoutTest() {
    is_replicated_ = true;
    connect_options_.failover_timeout = 200ms;
    server_endpoint_config_.liveness_timeout = terminal_config_.liveness_timeout = 6s;
    start_cluster(2);
    run_for(1s);
  }

  // Holds `fault` on gateway-0 for `duration`, during which its terminal resumes elsewhere.
  void resume_during_fault(bool TestNode::* fault, Duration duration) {
    TestTerminal& terminal = log_on("alice");
    run_for(100ms);
    get_gateway(0).*fault = true;
    terminal.write_text("get\n");
    run_until([&] { return terminal.resume_state != nullptr; });
    terminal.handle = terminal.endpoint->resume(*terminal.resume_state);
    expect_output(terminal, "\n");
    run_for(duration);
    get_gateway(0).*fault = false;
  }

  CloseCause wait_for_end_cause() {
    run_until([&] { return !get_gateway(0).probe.ends.empty(); });
    return get_gateway(0).probe.ends.front().cause;
  }
};

TEST_F(LivenessTimeoutTest, PausedGatewayReportsAResumedSessionAsFenced) {
  resume_during_fault(&TestNode::is_paused, 9s);
  EXPECT_EQ(wait_for_end_cause(), CloseCause::kFenced);
}

TEST_F(LivenessTimeoutTest, PartitionedGatewayReportsAResumedSessionAsFenced) {
  resume_during_fault(&TestNode::is_cut_off, 9s);
  EXPECT_EQ(wait_for_end_cause(), CloseCause::kFenced);
}

TEST_F(LivenessTimeoutTest, GatewayWhoseLogWasSealedReportsItsSessionsAsFenced) {
  resume_during_fault(&TestNode::is_paused, 60s);
  EXPECT_THROW(run_for(10s), Error);
  ASSERT_TRUE(get_gateway(0).log->needs_restart());
  get_gateway(0).server->abandon_sessions();
  EXPECT_EQ(wait_for_end_cause(), CloseCause::kFenced);
}

TEST_F(LivenessTimeoutTest, SilentTerminalTimesOut) {
  log_on("alice").is_cut_off = true;
  run_for(6100ms);
  EXPECT_EQ(get_gateway(0).server->get_connection_count(), 0);
  EXPECT_THAT(std::exchange(get_gateway(0).probe.ends, {}),
              ElementsAre(testing::Field(&SessionEnd::is_final, false)));
  const TimePoint start_time = now_;
  EXPECT_EQ(wait_for_end_cause(), CloseCause::kTimedOut);
  EXPECT_TRUE(get_gateway(0).probe.ends.front().is_final);
  EXPECT_GT(now_ - start_time, ReplicatedLogConfig{}.resume_timeout - 1s);
  EXPECT_LT(now_ - start_time, ReplicatedLogConfig{}.resume_timeout + 1s);
}

TEST_F(LivenessTimeoutTest, SilentTerminalThatCannotResumeTimesOutAtOnce) {
  connect_options_ = {};
  log_on("alice").is_cut_off = true;
  const TimePoint start_time = now_;
  EXPECT_EQ(wait_for_end_cause(), CloseCause::kTimedOut);
  EXPECT_LT(now_ - start_time, 6100ms);
}

TEST_F(FailoverTest, AdmissionNodeAndDrainingGatewayServeResumesUntilAGatewayIsAvailable) {
  std::set<std::string> resuming_nodes;
  get_gateway(1).server->start_drain();
  // The client's choice of a member is random.
  for (int count = 0; count < 30 && resuming_nodes.size() < 2; ++count) {
    TestTerminal& terminal = log_on("alice");
    terminal.write_text("add a\n");
    resuming_nodes.insert(crash_and_resume(get_gateway(0), terminal).member.name);
    terminal.write_text("get\n");
    expect_output(terminal, "a\n");
    start_node(get_gateway(0));
    run_for(3s);
    EXPECT_EQ(get_gateway(0).server->get_connection_count(), 1);
    terminal.write_text("close\n");
    run_until([&] { return terminal.closed.has_value(); });
  }
  EXPECT_THAT(resuming_nodes, ElementsAre("admission-0", "gateway-1"));
}

TEST_F(FailoverTest, OrdersOfAnIncrementalSessionDoNotSaveItsState) {
  constexpr std::size_t kStateSize = 10'000;
  constexpr std::size_t kOrderCount = 100;
  const auto measure_saved_size = [&](const std::string& account) {
    TestTerminal& terminal = log_on(account);
    terminal.write_text("add " + std::string(kStateSize, 'a') + '\n');
    get_gateway(0).probe.saved_size = 0;
    for (std::size_t count = 0; count <= kOrderCount; ++count) {
      run_for(20ms);
      terminal.write_text("add b\n");
    }
    return get_gateway(0).probe.saved_size;
  };
  EXPECT_LT(measure_saved_size("incremental"), 3 * kStateSize);
  EXPECT_GT(measure_saved_size("plain"), kOrderCount * kStateSize);
}

TEST_F(FailoverTest, NoHandlerRunsWhileTheLogCannotCommit) {
  connect_options_ = {};
  TestTerminal& terminal = log_on("alice");
  get_admission().is_cut_off = get_gateway(1).is_cut_off = true;
  terminal.write_text("timer 10\n");
  run_until([&] { return get_gateway(0).server->get_endpoint().is_delivery_stalled(); });
  terminal.write_text("add a\n");
  run_for(12s);
  get_gateway(0).get_session("alice").write("before the timer\n");
  EXPECT_EQ(get_gateway(0).get_session("alice").save_state(), Bytes{});
  get_admission().is_cut_off = get_gateway(1).is_cut_off = false;
  terminal.write_text("get\n");
  expect_output(terminal, "before the timer\ntimer 10\na\n");
}

TEST_F(FailoverTest, LogHasTheReplacedRecords) {
  TestTerminal& terminal = log_on("alice");
  for (const char* lines : {"add a\nrecord x\nrecord \nget\n", "record \n", "add b\nthrow\n"}) {
    terminal.write_text(lines);
    run_for(2s);
  }
  std::vector<std::string> records;
  replay_delivery_log(*get_gateway(0).disk, [&](const ReplayedRecord& record) {
    if (const auto payload = parse_log_payload(record.payload))
      records.emplace_back(to_text(payload->stream_bytes));
  });
  EXPECT_THAT(records, ElementsAre("add a\nxget\n", "add b\n"));
}

TEST_F(FailoverTest, LogonOutlastsAStallOfTheAdmissionNodesLog) {
  hst::Authenticator::Callback pending_callback;
  authenticate_ = [&](const AuthenticationRequest&, auto callback) {
    pending_callback = std::move(callback);
  };
  connect_options_ = {};
  const TestTerminal& terminal = start_logon({"alice", kDefaultLogonParameters});
  run_until([&] { return pending_callback != nullptr; });
  get_gateway(0).is_cut_off = get_gateway(1).is_cut_off = true;
  run_until([&] { return get_admission().server->get_endpoint().is_delivery_stalled(); });
  pending_callback(Authenticated{"alice"});
  run_for(settings_.logon_timeout + 1s);
  get_gateway(0).is_cut_off = get_gateway(1).is_cut_off = false;
  run_until([&] { return terminal.is_logged_on || terminal.closed; });
  EXPECT_TRUE(terminal.is_logged_on);
}

TEST_F(FailoverTest, ResumeNamesTheLostOwnerAndIsNotOfferedToIt) {
  // The client's choice of a member is random.
  for (const TestNode* node = nullptr; node != &get_admission();) {
    const std::string account = choose_account(0);
    node = &crash_and_resume(get_gateway(0), log_on(account));
    run_for(100ms);
    EXPECT_EQ(get_gateway(1).server->find_sessions(account).size(), 1);
    const auto attempts = std::get<AccountLocation>(send_request(*node, LocateRequest{account})).attempts;
    const auto resume = std::ranges::find(attempts, "resumed", &PastAttempt::outcome);
    ASSERT_NE(resume, attempts.end());
    EXPECT_EQ(resume->source, "gateway-0");
    EXPECT_GE(resume->freeze_duration, connect_options_.failover_timeout);
    start_node(get_gateway(0));
    run_for(3s);
  }
}

TEST_F(FailoverTest, ListingSessionsLogsNothing) {
  log_on(choose_account(0));
  run_for(1s);
  const TestNode& gateway = get_gateway(0);
  const std::uint64_t position = gateway.log->poll_committed_position();
  const SessionId id = gateway.server->get_sessions().at(0)->get_id();
  run_for(100ms);
  EXPECT_EQ(gateway.log->poll_committed_position(), position);
  ASSERT_NE(gateway.server->find_session(id), nullptr);
  run_for(100ms);
  EXPECT_GT(gateway.log->poll_committed_position(), position);
}

class LogCopyTest : public ServerFixture {
 protected:
  static constexpr Duration kTimeout = 200ms;

  LogCopyTest() {
    is_replicated_ = true;
    start_cluster(3);
    run_for(1s);
    TestTerminal& terminal = log_on("alice");
    for (int count = 0; count < 72; ++count) {
      terminal.write_text(std::string(1'000'000, 'x') + "\nget\n");
      expect_output(terminal, "\n");
    }
    directory_.drain_marks = {"gateway-0"};
    publish_directory();
  }
};

TEST_F(LogCopyTest, DrainOutlastsItsTimeoutWhileTheCopyMakesProgress) {
  const TimePoint start_time = now_;
  EXPECT_EQ(run_control_request(get_gateway(0), DrainRequest{{.timeout = kTimeout}}).moved_count, 1);
  EXPECT_GT(now_ - start_time, 2 * kTimeout);
  EXPECT_EQ(get_gateway(0).server->get_state(), NodeState::kDrained);
}

TEST_F(LogCopyTest, DrainIncludingTheCopyEndsWithinTwoSeconds) {
  const TimePoint start_time = now_;
  EXPECT_EQ(run_control_request(get_gateway(0), DrainRequest{}).moved_count, 1);
  EXPECT_LE(now_ - start_time, 2s);
}

TEST_F(LogCopyTest, DrainFailsIfTheCopyStalls) {
  run_until([&] { return get_gateway(0).server->get_connection_count() == 0; });
  run_for(20ms);
  for (TestNode& node : nodes_) node.is_cut_off = &node != &get_gateway(0);
  const auto reply = send_request(get_gateway(0), DrainRequest{{.timeout = kTimeout}});
  EXPECT_THAT(std::get<RequestFailed>(reply).reason, HasSubstr("made no progress"));
}

}  // namespace
}  // namespace hst::server
