// The cause and the time of the end that the logs record for a session.
#include "tests/support/session_ends.h"
#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class SessionEndTest : public ServerFixture {
 protected:
  SessionEndTest() {
    is_replicated_ = true;
    connect_options_.failover_timeout = 200ms;
    start_cluster(2);
    run_for(2s);
  }

  // Of the committed ends of all sessions. The admission node is a member of every log.
  std::vector<CloseCause> list_end_causes() {
    std::vector<CloseCause> causes;
    visit_session_ends(
        get_admission().log->get_source(), [&](const auto& is_done) { run_until(is_done); },
        [&](Incarnation, std::uint64_t, const SessionRecord& end) { causes.push_back(end.cause); });
    return causes;
  }
};

TEST_F(SessionEndTest, AbortAtEachStepOfAHandoffEndsAtOnceAsClosedByPeer) {
  std::vector<CloseCause> expected_causes;
  for (const Duration failover_timeout : {0ms, 200ms}) {
    connect_options_.failover_timeout = failover_timeout;
    if (failover_timeout == 0ms) connect_options_ = {};
    for (Duration delay = 0ms; delay < 16ms; delay += 1ms) {
      SCOPED_TRACE(testing::Message() << failover_timeout.count() << " ns, " << delay.count() << " ns");
      TestTerminal& terminal = log_on(choose_account(0));
      run_for(100ms);
      Server& server = *get_gateway(0).server;
      server.move_sessions({server.get_sessions().at(0)->get_id()}, {}, [](const MoveProgress&) {});
      run_for(delay);
      terminal.endpoint->abort(terminal.handle);
      run_for(3s);
      expected_causes.push_back(CloseCause::kClosedByPeer);
      ASSERT_EQ(list_end_causes(), expected_causes);
    }
  }
}

TEST_F(SessionEndTest, RestartOfTheOwnerDoesNotRestartTheResumeTimeout) {
  TestTerminal& terminal = log_on("alice");
  run_for(1s);
  terminal.is_cut_off = true;
  run_for(80s);
  start_node(get_gateway(0));
  run_for(5s);
  EXPECT_THAT(list_end_causes(), ElementsAre());
  run_for(7s);
  EXPECT_THAT(list_end_causes(), ElementsAre(CloseCause::kTimedOut));
}

TEST_F(SessionEndTest, EndByTheServerDoesNotWaitForADeadTerminal) {
  struct TestCase {
    const char* name;
    std::function<void(TestTerminal&, Session&)> end_session;
  };
  const auto send_last_input = [this](TestTerminal& terminal, std::string_view text) {
    terminal.write_text(text);
    terminal.is_cut_off = false;
    run_for(1ms);
    terminal.is_cut_off = true;
  };
  const TestCase test_cases[] = {
      {"close", [](TestTerminal&, Session& session) { session.close("no heartbeat"); }},
      {"finish and close",
       [](TestTerminal&, Session& session) {
         session.finish();
         session.close("no heartbeat");
       }},
      {"close with queued output",
       [this](TestTerminal&, Session& session) {
         session.write(std::string(server_endpoint_config_.send_buffer_size + 1000, 'x'));
         session.close("no heartbeat");
       }},
      {"close while a handoff waits for the terminal",
       [this](TestTerminal&, Session& session) {
         get_gateway(0).server->move_sessions({session.get_id()}, {});
         run_for(100ms);
         session.close("no heartbeat");
       }},
      {"output limit",
       [this](TestTerminal&, Session& session) {
         session.write(
             std::string(server_endpoint_config_.send_buffer_size + settings_.max_queued_output_size, 'x'));
       }},
      {"disconnect",
       [this](TestTerminal&, Session& session) {
         send_request(get_gateway(0), DisconnectRequest{session.get_account()});
       }},
      {"exception", [&](TestTerminal& terminal, Session&) { send_last_input(terminal, "throw\n"); }},
  };
  std::vector<CloseCause> expected_causes;
  for (const ConnectOptions& options : {ConnectOptions{connect_options_}, ConnectOptions{}}) {
    connect_options_ = options;
    for (const TestCase& test_case : test_cases) {
      SCOPED_TRACE(test_case.name);
      const std::string account = choose_account(0);
      TestTerminal& terminal = log_on(account);
      run_for(100ms);
      terminal.is_cut_off = true;
      Session& session = get_gateway(0).get_session(account);
      session.write("logout\n");
      test_case.end_session(terminal, session);
      run_for(200ms);
      terminal.endpoint->abort(terminal.handle);
      expected_causes.push_back(CloseCause::kClosedLocally);
      ASSERT_EQ(list_end_causes(), expected_causes);
      ASSERT_EQ(get_gateway(0).probe.ends.size(), expected_causes.size());
    }
  }
  run_for(95s);
  EXPECT_EQ(list_end_causes(), expected_causes);
  EXPECT_EQ(get_gateway(0).probe.ends.size(), expected_causes.size());
}

// A consumer takes kCompleted for a logoff, and would leave the orders of these terminals open.
TEST_F(SessionEndTest, TerminalThatFailsAfterItsFinDoesNotComplete) {
  std::vector<CloseCause> expected_causes;
  for (const CloseCause cause : {CloseCause::kClosedByPeer, CloseCause::kTimedOut}) {
    TestTerminal& terminal = log_on("alice");
    run_for(100ms);
    terminal.write_text("get\n");
    terminal.endpoint->finish(terminal.handle);
    run_for(1ms);
    terminal.is_cut_off = true;
    run_for(200ms);
    if (cause == CloseCause::kClosedByPeer) {
      terminal.endpoint->abort(terminal.handle);
      terminal.is_cut_off = false;
    }
    run_for(95s);
    expected_causes.push_back(cause);
    EXPECT_EQ(list_end_causes(), expected_causes);
  }
}

TEST_F(SessionEndTest, RejectionOfAStartedSessionDoesNotWaitForTheTerminal) {
  settings_.max_account_connections = 1;
  start_node(get_gateway(0));
  run_for(5s);
  log_on("alice");
  TestTerminal& terminal = start_logon({"alice", kDefaultLogonParameters});
  run_until([&] { return get_admission().probe.move_outcomes.size() == 2; });
  terminal.is_cut_off = true;
  run_for(1s);
  ASSERT_FALSE(terminal.closed);
  EXPECT_THAT(list_end_causes(), ElementsAre(CloseCause::kClosedLocally));
}

// The parameter is what happens between the session's end and the terminal's first read.
enum class Interruption : std::uint8_t {
  kNone,
  kMove,
  kCrash,
  kMoveAndCrash,
  kCrashAndMove,
  kLivenessTimeout
};

class OutputAfterEndTest : public SessionEndTest,
                           public testing::WithParamInterface<std::tuple<Interruption, bool>> {
 protected:
  TestNode& find_owner() {
    return *std::ranges::find_if(
        nodes_, [](const TestNode& node) { return node.server->get_connection_count() > 0; });
  }
  void move_session() { EXPECT_EQ(run_control_request(find_owner(), MoveRequest{}).moved_count, 1); }
  void resume_terminal(TestTerminal& terminal) {
    run_until([&] { return terminal.resume_state != nullptr; });
    terminal.handle = terminal.endpoint->resume(*std::exchange(terminal.resume_state, nullptr));
    terminal.closed.reset();
    run_for(5s);
  }
  void crash_owner(TestTerminal& terminal) {
    start_node(find_owner());
    resume_terminal(terminal);
  }
};
INSTANTIATE_TEST_SUITE_P(, OutputAfterEndTest,
                         testing::Combine(testing::Values(Interruption::kNone, Interruption::kMove,
                                                          Interruption::kCrash, Interruption::kMoveAndCrash,
                                                          Interruption::kCrashAndMove,
                                                          Interruption::kLivenessTimeout),
                                          testing::Bool()));

TEST_P(OutputAfterEndTest, LiveTerminalGetsAllOutputAndTheSessionEndsOnce) {
  using enum Interruption;
  const auto [interruption, is_closed] = GetParam();
  constexpr std::size_t kOutputSize = 60'000;
  server_endpoint_config_.send_buffer_size = 4096;
  for (TestNode& node : nodes_) {
    start_node(node);
    run_for(5s);
  }
  TestTerminal& terminal = log_on("alice");
  terminal.is_reading = false;
  // Without a close, queued output would stop the session before it reads the end of its input.
  const std::size_t output_size = is_closed ? kOutputSize : 1000;
  terminal.write_text("fill " + std::to_string(output_size) + '\n');
  run_for(100ms);
  is_closed ? get_gateway(0).get_session("alice").close("goodbye")
            : void(terminal.endpoint->finish(terminal.handle));
  run_for(100ms);
  ASSERT_THAT(list_end_causes(), testing::SizeIs(is_closed ? 1 : 0));

  if (interruption == kMove || interruption == kMoveAndCrash) move_session();
  if (interruption == kCrash || interruption == kMoveAndCrash || interruption == kCrashAndMove)
    crash_owner(terminal);
  if (interruption == kCrashAndMove) move_session();
  if (interruption == kLivenessTimeout) {
    terminal.is_cut_off = true;
    run_for(35s);
    terminal.is_cut_off = false;
    resume_terminal(terminal);
  }
  terminal.is_reading = true;
  run_for(100s);
  EXPECT_EQ(terminal.output.size(), output_size);
  EXPECT_EQ(terminal.closed.value().cause, is_closed ? CloseCause::kClosedByPeer : CloseCause::kCompleted);
  EXPECT_THAT(list_end_causes(),
              ElementsAre(is_closed ? CloseCause::kClosedLocally : CloseCause::kCompleted));
}

}  // namespace
}  // namespace hst::server
