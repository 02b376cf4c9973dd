#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

// Each byte of input is an order, for which it calls `input_callback`.
class CallbackSession final : public Session {
 public:
  Bytes save_state() const override { return {}; }
  std::size_t handle_input(ByteView) override {
    input_callback();
    return 1;
  }
  void handle_writable() override {
    const std::size_t size = std::min(pending_size, get_send_capacity());
    write(std::string(size, 'x'));
    pending_size -= size;
    if (pending_size > 0) request_writable();
  }

  std::function<void()> input_callback;
  std::size_t pending_size = 0;
};

class CallbackApplication final : public Application {
 public:
  ApplicationProtocol get_protocol() const override { return {.name = "callback"}; }
  std::unique_ptr<Session> create_session(const Logon&) override {
    return std::make_unique<CallbackSession>();
  }
  std::unique_ptr<Session> restore_session(const SavedSession&) override { throw NonstandardException{}; }

  struct NonstandardException {};
};

class SessionFailureTest : public ServerFixture {
 protected:
  // Its terminal is the first of `terminals_`.
  CallbackSession& start_callback_session() {
    make_application_ = [](ApplicationProbe&) { return std::make_unique<CallbackApplication>(); };
    start_cluster(2);
    run_for(2s);
    log_on("alice");
    return static_cast<CallbackSession&>(get_gateway(0).get_session("alice"));
  }

  void expect_order_to_fail() {
    TestTerminal& terminal = terminals_.front();
    terminal.write_text("1");
    run_for(1s);
    EXPECT_EQ(terminal.output, "");
    EXPECT_EQ(terminal.closed.value().reason, "the application failed");
    EXPECT_EQ(terminal.closed->sent_offset - terminal.closed->saved_offset, 1);
  }
};

TEST_F(SessionFailureTest, NonstandardExceptionAffectsOnlyItsConnection) {
  start_callback_session().input_callback = [] { throw CallbackApplication::NonstandardException{}; };
  EXPECT_EQ(run_move(get_gateway(0), {.timeout = 1s}).moved_count, 0);
  expect_order_to_fail();
}

TEST_F(SessionFailureTest, OrderWithAnOversizedRecordGetsNoReply) {
  is_replicated_ = true;
  // Its pages are never touched, so it occupies no memory.
  const auto record = std::make_unique_for_overwrite<std::uint8_t[]>(DeliveryRecord::kMaxPayloadSize);
  CallbackSession& session = start_callback_session();
  session.input_callback = [&] {
    session.write("accepted");
    session.replace_record({record.get(), DeliveryRecord::kMaxPayloadSize});
  };
  expect_order_to_fail();
}

TEST_F(SessionFailureTest, DisconnectWaitsForPendingReplies) {
  server_endpoint_config_.send_buffer_size = 4096;
  CallbackSession& session = start_callback_session();
  session.input_callback = [] { ADD_FAILURE() << "an order was handled after the disconnect"; };
  TestTerminal& terminal = terminals_.front();
  terminal.is_reading = false;
  session.pending_size = 100'000;
  session.request_writable();
  send_request(get_gateway(0), DisconnectRequest{"alice"});
  terminal.write_text("1");
  EXPECT_EQ(session.write("late"), WriteStatus::kRejected);
  run_for(1s);
  terminal.is_reading = true;
  run_for(1s);
  EXPECT_EQ(terminal.output.size(), 100'000);
  EXPECT_EQ(terminal.closed.value().reason_code, ReasonCode::kUnauthorized);
}

TEST_F(SessionFailureTest, StateAboveTheLimitIsNotHandedOff) {
  server_endpoint_config_.max_application_state_size = 1000;
  start_cluster(2);
  log_on("alice").write_text("add " + std::string(1001, 'x') + '\n');
  run_for(100ms);
  EXPECT_EQ(run_move(get_gateway(0), {.timeout = 1s}).moved_count, 0);
}

TEST_F(SessionFailureTest, CloseDirectlyAfterFinishReportsItsReason) {
  start_cluster(1);
  TestTerminal& terminal = log_on("alice");
  terminal.write_text("pause\n");
  terminal.endpoint->finish(terminal.handle);
  run_for(100ms);
  Session& session = get_gateway(0).get_session("alice");
  session.write("refused\n");
  session.finish();
  session.close({ReasonCode::kUnauthorized, "order refused"});
  run_until([&] { return terminal.closed.has_value(); });
  EXPECT_EQ(terminal.closed->reason, "order refused");
}

TEST_F(SessionFailureTest, ResumableSessionThatTimesOutReturnsItsQueuedOutput) {
  is_replicated_ = true;
  connect_options_.failover_timeout = 200ms;
  server_endpoint_config_.send_buffer_size = 4096;
  start_cluster(2);
  run_for(2s);
  log_on("alice").is_cut_off = true;
  get_gateway(0).get_session("alice").write(std::string(60'000, 'x'));
  const ApplicationProbe& probe = get_gateway(0).probe;
  run_until([&] { return !probe.ends.empty() && probe.ends.back().is_final; });
  EXPECT_THAT(probe.undelivered_output.size(),
              testing::AllOf(testing::Ge(60'000U - 4096U), testing::Le(60'000U)));
}

TEST_F(SessionFailureTest, OutputThatAResumeSendsIsNotUndelivered) {
  is_replicated_ = true;
  connect_options_.failover_timeout = 200ms;
  server_endpoint_config_.send_buffer_size = 4096;
  start_cluster(2);
  run_for(2s);
  TestTerminal& terminal = log_on("alice");
  terminal.is_reading = false;
  terminal.write_text("fill 60000\n");
  run_for(100ms);
  get_gateway(0).is_paused = true;
  terminal.is_reading = true;
  terminal.write_text("add a\n");
  run_until([&] { return terminal.resume_state != nullptr; });
  terminal.handle = terminal.endpoint->resume(*terminal.resume_state);
  terminal.closed.reset();
  run_until([&] { return terminal.output.size() == 60000; });
  get_gateway(0).is_paused = false;
  run_until([&] { return !get_gateway(0).probe.ends.empty(); });
  EXPECT_EQ(get_gateway(0).probe.undelivered_output.size(), 0);
}

}  // namespace
}  // namespace hst::server
