// The last handlers of sessions that end away from their account, or without their connection's owner.
#include "tests/unit/server/account_fixture.h"

namespace hst::server {
namespace {

class EndedSessionTest : public AccountTest {
 protected:
  void wait_for_timeouts() {
    run_until([&] { return get_gateway(0).server->get_connection_count() == 0; });
    run_for(1s);
  }

  // The terminal is cut off until its connection has timed out, and can then still resume.
  TestTerminal& make_timed_out_session() {
    TestTerminal& terminal = log_on(account_);
    place_order(terminal, 1);
    terminal.is_cut_off = true;
    wait_for_timeouts();
    return terminal;
  }

  Reason expect_failed_resume(TestTerminal& terminal) {
    terminal.is_cut_off = false;
    resume_terminal(terminal);
    run_for(3s);
    const Closed closed = terminal.closed.value_or(Closed{});
    EXPECT_TRUE(terminal.closed);
    return {closed.reason_code, closed.reason};
  }

  std::uint64_t disconnect_account() {
    std::uint64_t connection_count = 0;
    for (const TestNode& node : nodes_)
      connection_count +=
          std::get<Disconnected>(send_request(node, DisconnectRequest{account_})).connection_count;
    return connection_count;
  }
};

TEST_F(EndedSessionTest, CloseBehindAMovedAccountEndsAtItsOwner) {
  charge_ends(CloseCause::kClosedByPeer);
  TestTerminal& moving = log_on(account_);
  TestTerminal& closing = log_on(account_);
  TestTerminal& paused = log_on(account_);
  place_order(moving, 1);
  closing.is_cut_off = paused.is_cut_off = true;
  run_move(get_gateway(0), {.targets = {"gateway-1"}, .timeout = 1s});
  ASSERT_THAT(list_owners(), ElementsAre("gateway-1"));
  closing.endpoint->abort(closing.handle, "logoff");
  closing.is_cut_off = false;
  run_for(3s);
  EXPECT_THAT(list_owners(), ElementsAre("gateway-1"));
  EXPECT_THAT(get_credit_account().end_causes, ElementsAre(CloseCause::kClosedByPeer));
  place_order(moving, 1002);
}

TEST_F(EndedSessionTest, CloseOfAFrozenSessionEndsItAlthoughItsTargetLacksTheAccount) {
  charge_ends(CloseCause::kClosedLocally);
  TestTerminal& other = log_on(account_);
  const SessionId other_id = get_source_session().get_id();
  place_order(other, 1);
  TestTerminal& closing = log_on(account_);
  run_for(100ms);
  Server& source = *get_gateway(0).server;
  const std::vector<Session*> sessions = source.find_sessions(account_);
  Session& session = *sessions.at(sessions.at(0)->get_id() == other_id ? 1 : 0);
  source.move_sessions({other_id}, {.targets = {"gateway-1"}});
  source.move_sessions({session.get_id()}, {.targets = {"gateway-2"}});
  closing.is_cut_off = true;
  run_until([&] { return list_owners() == std::vector<std::string>{"gateway-1"}; });
  closing.is_cut_off = false;
  run_until([&] { return session.write("") == WriteStatus::kHeld; });
  session.close("risk limit");
  run_for(3s);
  EXPECT_THAT(get_gateway(1).probe.ends,
              ElementsAre(testing::Field(&SessionEnd::cause, CloseCause::kClosedLocally)));
  place_order(other, 1002);
}

TEST_F(EndedSessionTest, TimeoutReachesAnAccountThatHasLeftWithAnotherSession) {
  charge_ends(CloseCause::kTimedOut);
  make_timed_out_session();
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 2);
  const MoveProgress result = run_control_request(get_gateway(0), DrainRequest{});
  EXPECT_EQ(result.moved_count, 1);
  EXPECT_EQ(get_gateway(0).server->get_state(), NodeState::kDrained);
  stop_node(get_gateway(0));
  run_for(65s);
  place_order(terminal, 1003);
}

TEST_F(EndedSessionTest, ShutdownDoesNotWaitForTheResumeTimeoutAndDoesNotProlongIt) {
  charge_ends(CloseCause::kTimedOut);
  make_timed_out_session();
  get_gateway(0).server->start_shutdown();
  run_for(5s);
  EXPECT_EQ(get_gateway(0).server->get_shutdown_result(), 0);
  stop_node(get_gateway(0));
  run_for(50s);
  EXPECT_THAT(get_credit_account().end_causes, testing::IsEmpty());
  run_for(7s);
  expect_next_total(1002);
}

TEST_F(EndedSessionTest, CloseRunsBothHandlersAtOnceAlthoughTheTerminalIsDead) {
  charge_ends(CloseCause::kClosedLocally);
  log_on(account_).is_cut_off = true;
  run_for(100ms);
  get_source_session().write("logout\n");
  get_source_session().close({ReasonCode::kTimeout, "no heartbeat"});
  run_for(10ms);
  EXPECT_EQ(get_gateway(0).probe.ends.at(0).reason_code, ReasonCode::kTimeout);
  EXPECT_THAT(get_gateway(0).server->get_sessions(), testing::IsEmpty());
  for (const Duration delay : {0s, 100s}) {
    run_for(delay);
    EXPECT_EQ(get_credit_account().spent, 1000);
    EXPECT_THAT(get_credit_account().end_causes, ElementsAre(CloseCause::kClosedLocally));
  }
}

TEST_F(EndedSessionTest, CrashOfTheGatewayAndItsTerminalsEndsEachSessionOnce) {
  charge_ends(CloseCause::kOwnerLost);
  place_order(log_on(account_), 1);
  connect_options_ = {};
  place_order(log_on(account_), 2);
  terminals_.clear();
  stop_node(get_gateway(0));
  run_for(35s);
  // The log has no state of a session that cannot resume.
  EXPECT_THAT(get_credit_account().end_causes, ElementsAre(CloseCause::kOwnerLost));
  EXPECT_EQ(get_credit_account().spent, 2);
  run_for(60s);
  start_node(get_gateway(0));
  run_for(10s);
  EXPECT_THAT(get_credit_account().end_causes, ElementsAre(CloseCause::kOwnerLost, CloseCause::kOwnerLost));
  expect_next_total(1003);
}

TEST_F(EndedSessionTest, SessionsWithLargeStatesEndAfterTheCrashOfTheirGateway) {
  constexpr std::size_t kSessionCount = 8;
  server_endpoint_config_.send_buffer_size = 4096;
  start_node(get_gateway(0));
  run_for(5s);
  charge_ends(CloseCause::kOwnerLost);
  for (std::size_t index = 0; index < kSessionCount; ++index) log_on(account_).is_cut_off = true;
  for (Session* session : get_gateway(0).server->find_sessions(account_))
    session->write(
        std::string(server_endpoint_config_.send_buffer_size + settings_.max_queued_output_size / 2, 'x'));
  run_for(2s);
  terminals_.clear();
  start_node(get_gateway(0));
  run_for(75s);
  EXPECT_EQ(get_credit_account().end_causes, std::vector(kSessionCount, CloseCause::kOwnerLost));
  EXPECT_EQ(get_credit_account().spent, 1000 * kSessionCount);
}

TEST_F(EndedSessionTest, ExceptionOfTheAccountDiscardsOnlyItsOwnChanges) {
  charge_ends(CloseCause::kClosedByPeer);
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  terminal.endpoint->abort(terminal.handle, {ReasonCode::kFirstApplicationCode, "logoff"});
  run_for(5s);
  EXPECT_THAT(get_credit_account().end_causes, testing::IsEmpty());
  expect_next_total(1002);
}

// The parameters are whether the terminal can resume, and whether the account is on another node.
class InterruptedEndTest : public EndedSessionTest,
                           public testing::WithParamInterface<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(, InterruptedEndTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(InterruptedEndTest, CrashAtEachStepOfAnEndRunsItsHandlersOnce) {
  const auto [is_resumable, is_separated] = GetParam();
  set_final_callback([](std::uint64_t& spent) { spent += 1000; });
  for (const Duration delay : {0us, 1500us, 2500us, 3500us, 6000us, 100'000us, 255'000us, 600'000us}) {
    SCOPED_TRACE(delay.count());
    account_ = choose_account(0);
    connect_options_.failover_timeout = 200ms;
    TestTerminal* other = is_separated ? &log_on(account_) : nullptr;
    if (!is_resumable) connect_options_ = {};
    TestTerminal& terminal = log_on(account_);
    place_order(terminal, 1);
    terminal.is_cut_off = is_separated;
    if (is_separated) run_move(get_gateway(0), {.targets = {"gateway-1"}, .timeout = 1s});
    terminal.is_cut_off = false;
    terminal.endpoint->abort(terminal.handle, "logoff");
    run_for(delay);
    terminal.is_cut_off = true;
    start_node(get_gateway(0));
    run_for(70s);
    EXPECT_THAT(get_credit_account().end_causes, testing::SizeIs(1));
    // Without a resume, the session's state is lost unless the log has it.
    const std::uint64_t spent = get_credit_account().spent;
    EXPECT_TRUE(spent == 1001 || (spent == 1 && !is_resumable && delay < 6ms)) << spent;
    if (other != nullptr) log_off(*other);
    terminals_.clear();
  }
}

TEST_F(EndedSessionTest, ExceptionDoesNotCostOtherPlainSessionsTheirAccount) {
  connect_options_ = {};
  charge_ends(CloseCause::kTimedOut);
  for (int index = 0; index < 4; ++index) log_on(account_);
  // The connections time out together, as they do after a cut of the terminals' network.
  for (TestTerminal& terminal : terminals_) terminal.write_text("order\n");
  run_for(500ms);
  int call_count = 0;
  set_final_callback([&](std::uint64_t&) {
    if (++call_count == 1) throw std::runtime_error("internal detail");
  });
  terminals_.clear();
  wait_for_timeouts();
  run_for(5s);
  expect_next_total(3005);
}

TEST_F(EndedSessionTest, DisconnectEndsATimedOutSession) {
  charge_ends(CloseCause::kTimedOut);
  TestTerminal& terminal = make_timed_out_session();
  EXPECT_EQ(disconnect_account(), 1);
  EXPECT_EQ(disconnect_account(), 0);
  EXPECT_EQ(expect_failed_resume(terminal).code, ReasonCode::kNotResumable);
  expect_next_total(1002);
}

TEST_F(EndedSessionTest, DisconnectEndsASessionThatItsClientHasFenced) {
  TestTerminal& terminal = make_timed_out_session();
  terminal.is_cut_off = false;
  run_until([&] { return terminal.resume_state != nullptr; });
  EXPECT_EQ(disconnect_account(), 1);
  EXPECT_EQ(expect_failed_resume(terminal).code, ReasonCode::kNotResumable);
}

TEST_F(EndedSessionTest, DisconnectEndsASessionOfARestartedOwner) {
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  terminal.is_cut_off = true;
  start_node(get_gateway(0));
  run_for(5s);
  EXPECT_EQ(disconnect_account(), 1);
  terminal.write_text("order\n");
  EXPECT_EQ(expect_failed_resume(terminal).code, ReasonCode::kNotResumable);
  expect_next_total(2);
}

TEST_F(EndedSessionTest, DisconnectSparesTheSessionOfAnotherAccount) {
  TestTerminal& terminal = make_timed_out_session();
  send_request(get_gateway(0), DisconnectRequest{"other"});
  run_for(1s);
  terminal.is_cut_off = false;
  resume_terminal(terminal);
  place_order(terminal, 2);
}

TEST_F(EndedSessionTest, RevocationRejectsTheResumeOfATimedOutSession) {
  TestTerminal& terminal = make_timed_out_session();
  directory_.revocations = {make_account_revocation(account_)};
  publish_directory();
  EXPECT_THAT(expect_failed_resume(terminal).text, HasSubstr("the account is revoked"));
}

TEST_F(EndedSessionTest, EndReportsTheUnsavedSize) {
  TestTerminal& terminal = log_on(account_);
  place_order(terminal, 1);
  run_move(get_gateway(0), {.targets = {"gateway-1"}});
  place_order(terminal, 2);
  terminal.is_reading = false;
  terminal.write_text("order\n");
  run_for(100ms);
  terminal.endpoint->abort(terminal.handle, "logoff");
  run_for(1s);
  EXPECT_EQ(get_gateway(0).probe.ends.at(0).unsaved_size, std::nullopt);
  EXPECT_EQ(get_gateway(1).probe.ends.at(0).unsaved_size, 2);
}

}  // namespace
}  // namespace hst::server
