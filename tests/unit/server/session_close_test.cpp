// Closes and requests that cross a handoff or a resume, and end causes that exclude a resume.
#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

// Its state is the number of bytes that handle_writable() has yet to write. It echoes its input.
class BulkSession final : public Session {
 public:
  BulkSession(ApplicationProbe& probe, ByteView state) : probe_(probe) {
    if (!state.empty()) decode_state(state, pending_size_);
  }

  void start_output(std::uint64_t size) {
    pending_size_ = size;
    request_writable();
  }

  Bytes save_state() const override { return encode_state(pending_size_); }
  void handle_activation(ActivationCause cause) override { probe_.activations.push_back(cause); }
  void handle_deactivation(const SessionEnd& end) override { probe_.ends.push_back(end); }
  void handle_undelivered_output(ByteView output) override { probe_.undelivered_output += to_text(output); }
  std::size_t handle_input(ByteView input) override {
    write(input);
    return input.size();
  }
  void handle_writable() override {
    EXPECT_GT(pending_size_, 0) << "handle_writable() ran without a request";
    const std::size_t size = std::min<std::uint64_t>(pending_size_, get_send_capacity());
    write(std::string(size, 'x'));
    pending_size_ -= size;
    if (pending_size_ > 0) request_writable();
  }

 private:
  ApplicationProbe& probe_;
  std::uint64_t pending_size_ = 0;
};

class BulkApplication final : public Application {
 public:
  struct EmptyAccount final : Account {
    Bytes save_state() const override { return {}; }
  };

  BulkApplication(ApplicationProbe& probe, bool has_accounts) : probe_(probe), has_accounts_(has_accounts) {}

  ApplicationProtocol get_protocol() const override {
    return {.name = "bulk", .has_accounts = has_accounts_};
  }
  std::unique_ptr<Session> create_session(const Logon& logon) override {
    return restore_session({logon.account});
  }
  std::unique_ptr<Session> restore_session(const SavedSession& saved) override {
    if (saved.account == probe_.undecodable_account) throw std::runtime_error("undecodable");
    return std::make_unique<BulkSession>(probe_, saved.state);
  }
  std::unique_ptr<Account> create_account(const std::string&) override {
    return std::make_unique<EmptyAccount>();
  }
  std::unique_ptr<Account> restore_account(const SavedAccount&) override { return create_account({}); }

 private:
  ApplicationProbe& probe_;
  const bool has_accounts_;
};

// The parameter is ApplicationProtocol::has_accounts.
class SessionCloseTest : public ServerFixture, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::size_t kBulkSize = 60'000;

  SessionCloseTest() {
    is_replicated_ = true;
    connect_options_.failover_timeout = 200ms;
    server_endpoint_config_.send_buffer_size = 4096;
    make_application_ = [](ApplicationProbe& probe) {
      return std::make_unique<BulkApplication>(probe, GetParam());
    };
    start_cluster(2);
    run_for(2s);
  }

  BulkSession& get_session() { return static_cast<BulkSession&>(get_gateway(0).get_session("alice")); }

  TestTerminal& start_bulk_output() {
    TestTerminal& terminal = log_on("alice");
    terminal.is_reading = false;
    get_session().start_output(kBulkSize);
    run_for(100ms);
    return terminal;
  }

  void run_until_frozen() {
    get_gateway(0).server->move_sessions({get_session().get_id()}, {.timeout = 2s});
    run_until([&] { return get_session().write("") == WriteStatus::kHeld; });
  }

  void revoke_at_source() {
    DirectoryState directory = directory_;
    directory.revocations.insert(make_account_revocation("alice"));
    get_gateway(0).server->set_directory(directory);
  }

  void resume_terminal(TestTerminal& terminal) {
    run_until([&] { return terminal.resume_state != nullptr; });
    terminal.handle = terminal.endpoint->resume(*std::exchange(terminal.resume_state, nullptr));
    terminal.closed.reset();
  }

  void expect_bulk_output_and_close(TestTerminal& terminal) {
    terminal.is_reading = true;
    run_for(5s);
    EXPECT_EQ(terminal.output.size(), kBulkSize);
    EXPECT_EQ(terminal.closed.value().reason_code, ReasonCode::kUnauthorized);
  }

  std::vector<CloseCause> list_end_causes() {
    std::vector<CloseCause> causes;
    for (const SessionEnd& end : get_gateway(0).probe.ends) causes.push_back(end.cause);
    return causes;
  }
};

INSTANTIATE_TEST_SUITE_P(Accounts, SessionCloseTest, testing::Bool());

TEST_P(SessionCloseTest, WritableRequestSurvivesAMove) {
  TestTerminal& terminal = start_bulk_output();
  EXPECT_EQ(run_move(get_gateway(0)).moved_count, 1);
  terminal.is_reading = true;
  expect_output(terminal, std::string(kBulkSize, 'x'));
}

TEST_P(SessionCloseTest, WritableRequestSurvivesAResume) {
  TestTerminal& terminal = start_bulk_output();
  get_gateway(0).server.reset();
  terminal.is_reading = true;
  resume_terminal(terminal);
  expect_output(terminal, std::string(kBulkSize, 'x'));
}

TEST_P(SessionCloseTest, CloseOfAFrozenSessionFollowsTheQueuedOutputAtTheTarget) {
  TestTerminal& terminal = log_on("alice");
  terminal.is_reading = false;
  get_session().write(std::string(kBulkSize, 'x'));
  run_until_frozen();
  get_session().close({ReasonCode::kUnauthorized, "risk limit"});
  terminal.write_text("order");
  run_for(1s);
  EXPECT_THAT(list_end_causes(), ElementsAre(CloseCause::kHandedOff));
  expect_bulk_output_and_close(terminal);
}

TEST_P(SessionCloseTest, CloseOfAFrozenSessionSurvivesACrashOfTheSource) {
  TestTerminal& terminal = log_on("alice");
  run_until_frozen();
  get_gateway(1).is_paused = true;
  get_session().close("risk limit");
  run_for(100ms);
  get_gateway(0).server.reset();
  get_gateway(1).is_paused = false;
  start_node(get_gateway(1));
  start_node(get_gateway(0));
  terminal.write_text("order");
  resume_terminal(terminal);
  run_for(5s);
  EXPECT_EQ(terminal.output, "");
  EXPECT_EQ(terminal.closed.value().reason, "risk limit");
}

TEST_P(SessionCloseTest, DisconnectOfAFrozenSessionThatLeavesWaitsForPendingReplies) {
  TestTerminal& terminal = start_bulk_output();
  run_until_frozen();
  revoke_at_source();
  run_for(1s);
  EXPECT_THAT(list_end_causes(), ElementsAre(CloseCause::kHandedOff));
  expect_bulk_output_and_close(terminal);
}

TEST_P(SessionCloseTest, DisconnectOfAFrozenSessionThatStaysWaitsForPendingReplies) {
  TestTerminal& terminal = start_bulk_output();
  get_gateway(1).probe.undecodable_account = "alice";
  run_until_frozen();
  revoke_at_source();
  run_for(3s);
  expect_bulk_output_and_close(terminal);
}

TEST_P(SessionCloseTest, PendingRepliesOfADisconnectSurviveAMove) {
  TestTerminal& terminal = start_bulk_output();
  send_request(get_gateway(0), DisconnectRequest{"alice"});
  EXPECT_EQ(run_move(get_gateway(0)).moved_count, 1);
  expect_bulk_output_and_close(terminal);
}

TEST_P(SessionCloseTest, PendingRepliesOfADisconnectSurviveAResume) {
  TestTerminal& terminal = start_bulk_output();
  send_request(get_gateway(0), DisconnectRequest{"alice"});
  run_for(100ms);
  get_gateway(0).server.reset();
  terminal.is_reading = true;
  resume_terminal(terminal);
  expect_bulk_output_and_close(terminal);
}

TEST_P(SessionCloseTest, SessionThatAStopHasEndedCannotResume) {
  TestTerminal& terminal = log_on("alice");
  terminal.is_cut_off = true;
  get_session().write("unsaved");
  run_for(100ms);
  get_gateway(0).server->close_connections();
  run_until([&] { return get_gateway(0).server->get_shutdown_result().has_value(); });
  get_gateway(0).server.reset();
  EXPECT_THAT(list_end_causes(), ElementsAre(CloseCause::kClosedLocally));
  terminal.is_cut_off = false;
  terminal.write_text("order");
  resume_terminal(terminal);
  run_for(5s);
  EXPECT_EQ(terminal.output, "");
  EXPECT_EQ(terminal.closed.value().reason_code, ReasonCode::kNotResumable);
}

TEST_P(SessionCloseTest, StopWithoutAQuorumDoesNotReportAFinalEnd) {
  log_on("alice").is_cut_off = true;
  get_session().write("unsaved");
  get_gateway(0).is_cut_off = true;
  run_until([&] { return !get_gateway(0).server->can_commit(); });
  get_gateway(0).server->close_connections();
  run_until([&] { return !get_gateway(0).probe.ends.empty(); });
  EXPECT_THAT(list_end_causes(), ElementsAre(CloseCause::kOutcomeUnknown));
}

TEST_P(SessionCloseTest, SessionThatResumesAfterItsLivenessTimeoutEndsAsFenced) {
  TestTerminal& terminal = log_on("alice");
  terminal.is_cut_off = true;
  get_session().write(std::string(kBulkSize, 'x'));
  run_for(35s);
  terminal.is_cut_off = false;
  resume_terminal(terminal);
  expect_output(terminal, std::string(kBulkSize, 'x'));
  run_for(1s);
  EXPECT_EQ(list_end_causes().at(0), CloseCause::kFenced);
  EXPECT_EQ(get_gateway(0).probe.undelivered_output.size(), 0);
}

TEST_P(SessionCloseTest, StopEndsASessionThatCanStillResumeAsFenced) {
  log_on("alice").is_cut_off = true;
  run_for(35s);
  get_gateway(0).server->close_connections();
  run_for(100ms);
  EXPECT_THAT(list_end_causes(), ElementsAre(CloseCause::kFenced));
}

TEST_P(SessionCloseTest, PlainSessionOfASealedLogEndsAsFenced) {
  connect_options_ = {};
  log_on("alice");
  get_gateway(0).is_paused = true;
  run_for(60s);
  get_gateway(0).is_paused = false;
  EXPECT_THROW(run_for(10s), Error);
  get_gateway(0).server->abandon_sessions();
  EXPECT_THAT(list_end_causes(), ElementsAre(CloseCause::kFenced));
}

TEST_P(SessionCloseTest, ResumeBeforeTheLogonKeepsTheAdmissionBufferLimit) {
  authenticate_ = [](const AuthenticationRequest&, const hst::Authenticator::Callback&) {};
  TestTerminal& terminal = start_logon({"alice", kDefaultLogonParameters});
  run_for(100ms);
  start_node(get_admission());
  terminal.write_text("x");
  const Endpoint& admission = get_admission().server->get_endpoint();
  // The gateways refuse it, and the client's choice of a member is random.
  run_until([&] {
    if (terminal.resume_state) resume_terminal(terminal);
    return !terminal.closed && admission.get_statistics().buffered_bytes > 0 &&
           admission.get_statistics().connection_count > 0;
  });
  terminal.write_text(std::string(1'000'000, 'x'));
  run_for(1s);
  EXPECT_FALSE(terminal.closed);
  EXPECT_EQ(admission.get_statistics().buffered_bytes, 64 << 10);
}

}  // namespace
}  // namespace hst::server
