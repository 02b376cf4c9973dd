#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class SessionTest : public ServerFixture {
 protected:
  void start_cluster_with_small_buffers() {
    server_endpoint_config_.send_buffer_size = 4096;
    settings_.max_queued_output_size = 100'000;
    start_cluster(2);
  }

  // Writes numbered lines during a move of alice, until one is held. Returns the accepted ones.
  std::string write_until_frozen() {
    Session& session = get_gateway(0).get_session("alice");
    get_gateway(0).server->move_sessions({session.get_id()}, {.timeout = 2s});
    std::string accepted_output;
    run_until([&] {
      if (session.write("") == WriteStatus::kHeld) return true;
      const std::string line = std::to_string(accepted_output.size()) + '\n';
      EXPECT_EQ(session.write(line), WriteStatus::kAccepted);
      accepted_output += line;
      return false;
    });
    return accepted_output;
  }
};

TEST_F(SessionTest, StateAndTimersMoveWithTheConnection) {
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  terminal.write_text("add a\ntimer 20\ntimer 10\ntimer 15\ncancel 15\nget\nadd ");
  expect_output(terminal, "a\n");
  run_for(8s);
  EXPECT_EQ(run_move(get_gateway(0)).moved_count, 1);
  terminal.write_text("b\nget\n");
  expect_output(terminal, "ab\n");
  run_for(2s);
  EXPECT_EQ(terminal.output, "timer 10\n");
  expect_output(terminal, "timer 10\ntimer 20\n");
  EXPECT_THAT(get_gateway(0).probe.activations, ElementsAre(ActivationCause::kLogon));
  EXPECT_THAT(get_gateway(1).probe.activations, ElementsAre(ActivationCause::kHandoff));
  EXPECT_EQ(get_gateway(0).probe.ends.at(0).successor, "gateway-1");
}

TEST_F(SessionTest, CallsOnAFrozenSessionAreReturnedIfItLeaves) {
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  const std::string accepted_output = write_until_frozen();
  Session& session = get_gateway(0).get_session("alice");
  const SessionId id = session.get_id();
  EXPECT_EQ(session.write("held\n"), WriteStatus::kHeld);
  session.finish();
  expect_output(terminal, accepted_output);
  EXPECT_EQ(get_gateway(0).probe.undelivered_output, "held\n");
  EXPECT_EQ(get_gateway(0).server->find_session(id), nullptr);
  EXPECT_EQ(get_gateway(1).get_session("alice").write("held\n"), WriteStatus::kAccepted);
  expect_output(terminal, "held\n");
}

TEST_F(SessionTest, CallsOnAFrozenSessionApplyIfItStays) {
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  const std::string accepted_output = write_until_frozen();
  get_gateway(1).is_cut_off = true;
  get_gateway(0).get_session("alice").write("held\n");
  get_gateway(0).get_session("alice").finish();
  expect_output(terminal, accepted_output + "held\n");
  EXPECT_TRUE(terminal.endpoint->is_peer_finished(terminal.handle));
  EXPECT_EQ(get_gateway(0).get_session("alice").write("late\n"), WriteStatus::kRejected);
  EXPECT_EQ(get_gateway(0).probe.undelivered_output, "late\n");
}

TEST_F(SessionTest, CloseOfAFrozenSessionThatStaysFollowsItsOutput) {
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  get_gateway(1).probe.undecodable_account = "alice";
  const std::string accepted_output = write_until_frozen();
  get_gateway(0).get_session("alice").write("held\n");
  get_gateway(0).get_session("alice").close("goodbye");
  run_until([&] { return terminal.closed.has_value(); });
  EXPECT_EQ(terminal.output, accepted_output + "held\n");
}

TEST_F(SessionTest, CloseBehindHeldBytesAbortsAnUndecidedHandoff) {
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  const std::string accepted_output = write_until_frozen();
  get_gateway(0).get_session("alice").write("held\n");
  get_gateway(0).get_session("alice").close("goodbye");
  run_for(1s);
  EXPECT_EQ(terminal.output, accepted_output + "held\n");
  EXPECT_EQ(terminal.closed.value().reason, "goodbye");
}

TEST_F(SessionTest, CloseOfAFrozenSessionThatLeavesAppliesAtTheTarget) {
  start_cluster(2);
  TestTerminal& terminal = log_on("alice");
  write_until_frozen();
  get_gateway(0).is_cut_off = true;  // The target and the terminal commit without it.
  run_for(100ms);
  Session& session = get_gateway(0).get_session("alice");
  session.write("held\n");
  session.close("goodbye");
  get_gateway(0).is_cut_off = false;
  run_for(1s);
  EXPECT_EQ(get_gateway(0).probe.undelivered_output, "held\n");
  EXPECT_EQ(terminal.closed.value().reason, "goodbye");
}

TEST_F(SessionTest, FinishOfAFrozenConnectionPrecedesItsClose) {
  start_cluster(2);
  for (const char* undecodable_account : {"", "alice"}) {
    TestTerminal& terminal = log_on("alice");
    get_gateway(1).probe.undecodable_account = undecodable_account;
    get_gateway(0).get_session("alice").pause_input();
    terminal.endpoint->finish(terminal.handle);
    write_until_frozen();
    const ConnectionHandle handle = get_gateway(0).get_session("alice").get_id();
    EXPECT_EQ(get_gateway(0).server->get_endpoint().finish(handle), Status::kFrozen);
    EXPECT_EQ(get_gateway(0).server->get_endpoint().close(handle, "goodbye"), Status::kFrozen);
    run_for(5s);
    EXPECT_EQ(terminal.closed.value().cause, CloseCause::kCompleted) << undecodable_account;
  }
}

TEST_F(SessionTest, FrozenSessionHoldsWhatItsSendBufferCouldTake) {
  settings_.max_queued_output_size = 1000;
  start_cluster(2);
  log_on("alice");
  write_until_frozen();
  EXPECT_EQ(get_gateway(0).get_session("alice").write(std::string(2000, 'x')), WriteStatus::kHeld);
}

TEST_F(SessionTest, QueuedOutputAndTheCloseBehindItMoveWithTheConnection) {
  start_cluster_with_small_buffers();
  TestTerminal& terminal = log_on("alice");
  terminal.is_reading = false;
  std::string expected_output;
  for (int index = 0; index < 10'000; ++index) expected_output += std::to_string(index) + ' ';
  get_gateway(0).get_session("alice").write(expected_output);
  get_gateway(0).get_session("alice").close({ReasonCode::kOverloaded, "goodbye"});
  EXPECT_EQ(run_move(get_gateway(0)).moved_count, 1);
  terminal.is_reading = true;
  expect_output(terminal, expected_output);
  EXPECT_EQ(terminal.closed.value().reason_code, ReasonCode::kOverloaded);
  EXPECT_EQ(get_gateway(0).probe.undelivered_output, "");
}

TEST_F(SessionTest, TerminalThatDoesNotReadGetsBackpressure) {
  start_cluster_with_small_buffers();
  TestTerminal& terminal = log_on("alice");
  terminal.is_reading = false;
  for (int index = 0; index < 5; ++index) terminal.write_text("fill 60000\n");
  run_for(1s);
  terminal.is_reading = true;
  expect_output(terminal, std::string(300'000, 'x'));
}

TEST_F(SessionTest, OutputBeyondTheLimitIsReturnedAndEndsTheSession) {
  start_cluster_with_small_buffers();
  TestTerminal& terminal = log_on("alice");
  run_for(1s);
  terminal.is_reading = false;
  Session& session = get_gateway(0).get_session("alice");
  EXPECT_EQ(session.write(std::string(104'096, 'x')), WriteStatus::kAccepted);
  EXPECT_EQ(session.write("y"), WriteStatus::kRejected);
  run_until([&] { return terminal.closed && !get_gateway(0).probe.ends.empty(); });
  EXPECT_EQ(terminal.closed->reason_code, ReasonCode::kBufferLimit);
  EXPECT_EQ(get_gateway(0).probe.undelivered_output, "y");
  EXPECT_EQ(get_gateway(0).probe.ends.at(0).unsaved_size, 104'096);
}

TEST_F(SessionTest, StoppingNodeReturnsHeldOutput) {
  start_cluster(2);
  log_on("alice");
  write_until_frozen();
  TestNode& node = get_gateway(0);
  node.is_cut_off = true;
  node.get_session("alice").write("held\n");
  node.server->close_connections();
  run_until([&] { return node.server->get_shutdown_result().has_value(); });
  EXPECT_EQ(node.probe.undelivered_output, "held\n");
  EXPECT_EQ(node.probe.ends.at(0).cause, CloseCause::kOutcomeUnknown);
}

TEST_F(SessionTest, ExceptionClosesOnlyItsConnectionAfterTheEarlierReplies) {
  start_cluster(1);
  TestTerminal& other_terminal = log_on("bob");
  TestTerminal& terminal = log_on("alice");
  const StreamOffset offset = terminal.endpoint->get_info(terminal.handle)->written_offset;
  terminal.write_text("add a\nget\nthrow\nget\n");
  expect_output(terminal, "a\n");
  EXPECT_EQ(terminal.closed.value().reason, "the application failed");
  EXPECT_EQ(terminal.closed->saved_offset, offset + 10);
  other_terminal.write_text("get\n");
  expect_output(other_terminal, "\n");
}

TEST_F(SessionTest, AuthenticatorMayAnswerLaterOrNever) {
  std::map<std::string, hst::Authenticator::Callback> callbacks;
  authenticate_ = [&](const auto& request, auto callback) { callbacks[request.token] = std::move(callback); };
  start_cluster(1);
  TestTerminal& accepted = start_logon({"accepted"});
  const TestTerminal& rejected = start_logon({"rejected"});
  const TestTerminal& unanswered = start_logon({"unanswered"});
  accepted.write_text("get\n");
  run_for(5s);
  callbacks.at("accepted")(Authenticated{"alice"});
  callbacks.at("accepted")(Authenticated{"bob"});
  callbacks.at("rejected")(Reason{});
  expect_output(accepted, "\n");
  EXPECT_FALSE(rejected.is_logged_on);
  EXPECT_EQ(rejected.closed.value().reason_code, ReasonCode::kUnauthorized);

  run_until([&] { return unanswered.closed.has_value(); });
  EXPECT_EQ(unanswered.closed->reason_code, ReasonCode::kTimeout);
  callbacks.at("unanswered")(Authenticated{"carol"});
  run_for(1s);
  ASSERT_EQ(get_gateway(0).server->get_sessions().size(), 1);
  EXPECT_EQ(get_gateway(0).server->get_sessions()[0]->get_account(), "alice");
  get_admission().server.reset();
  callbacks.at("unanswered")(Authenticated{"carol"});
}

}  // namespace
}  // namespace hst::server
