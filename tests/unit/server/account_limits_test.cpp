// One account cannot take a gateway's time, log, memory or connections from the others.
#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class AccountLimitsTest : public ServerFixture {
 protected:
  static std::string repeat_line(const std::string& line, int line_count) {
    std::string text;
    for (int index = 0; index < line_count; ++index) text += line + '\n';
    return text;
  }

  void exchange_order(TestTerminal& terminal) {
    terminal.output.clear();
    terminal.write_text("get\n");
    run_until([&] { return !terminal.output.empty(); });
  }

  Endpoint& get_gateway_endpoint() { return get_gateway(0).server->get_endpoint(); }
};

TEST_F(AccountLimitsTest, MoreConnectionsGiveAnAccountNoMoreTurns) {
  start_cluster(1);
  for (int index = 0; index < 100; ++index) log_on("busy");
  TestTerminal& neighbour = log_on("neighbour");
  for (TestTerminal& terminal : terminals_) {
    if (&terminal != &neighbour) terminal.write_text(repeat_line("work", 20));
  }
  const Duration& handler_time = get_gateway(0).probe.handler_time;
  exchange_order(neighbour);
  EXPECT_LT(handler_time / 1ms, 20);
  run_until([&] { return handler_time == 100 * 20ms; });
}

TEST_F(AccountLimitsTest, BulkInputLeavesRoomInTheLog) {
  is_replicated_ = true;
  start_cluster(2);
  run_until([&] { return get_admission().server->can_commit(); });
  for (int index = 0; index < 4; ++index) log_on("bulk");
  for (const TestNode& node : nodes_) node.disk->set_sync_delay([] { return 100ms; });
  for (TestTerminal& terminal : terminals_)
    terminal.write_text(repeat_line(std::string(100'000, 'x'), 20) + "get\n");

  std::uint64_t max_uncommitted_size = 0;
  run_until([&] {
    std::uint64_t uncommitted_size = 0;
    for (const Session* session : get_gateway(0).server->get_sessions()) {
      const ConnectionInfo info = get_gateway_endpoint().get_info(session->get_id()).value();
      uncommitted_size += info.consumed_offset - info.acknowledged_offset;
    }
    max_uncommitted_size = std::max(max_uncommitted_size, uncommitted_size);
    return std::ranges::count(terminals_, "", &TestTerminal::output) == 0;
  });
  EXPECT_LT(max_uncommitted_size, 2U << 20);
}

TEST_F(AccountLimitsTest, BulkInputContinuesWhileOneTurnCommits) {
  is_replicated_ = true;
  start_cluster(2);
  run_until([&] { return get_admission().server->can_commit(); });
  TestTerminal& terminal = log_on("bulk");
  for (const TestNode& node : nodes_) node.disk->set_sync_delay([] { return 500ms; });
  terminal.write_text(repeat_line(std::string((16 << 10) - 1, 'x'), 128));
  run_for(400ms);
  const ConnectionInfo info =
      get_gateway_endpoint().get_info(get_gateway(0).get_session("bulk").get_id()).value();
  EXPECT_GE(info.consumed_offset - info.acknowledged_offset, 1U << 20);
}

TEST_F(AccountLimitsTest, NonReadersFillOnlyTheirAccountsBuffers) {
  server_endpoint_config_.max_buffered_bytes = 16 << 20;
  settings_.max_account_buffered_bytes = 4 << 20;
  terminal_config_.receive_buffer_size = 4096;
  start_cluster(1);
  const std::string large_order = std::string(200'000, 'x') + '\n';
  for (int index = 0; index < 30; ++index) {
    TestTerminal& terminal = log_on("stalled");
    terminal.is_reading = false;
    terminal.write_text("fill 1000000\n" + large_order + "get\n");
  }
  TestTerminal& neighbour = log_on("neighbour");
  run_for(1s);
  EXPECT_LT(get_gateway_endpoint().get_statistics().buffered_bytes, 9U << 20);
  const TimePoint start_time = now_;
  neighbour.write_text(large_order);
  exchange_order(neighbour);
  EXPECT_LT(now_ - start_time, 100ms);

  for (TestTerminal& terminal : terminals_) terminal.is_reading = true;
  for (const TestTerminal& terminal : terminals_) run_until([&] { return terminal.output.ends_with('\n'); });
}

TEST_F(AccountLimitsTest, ConnectionLimitRejectsOnlyTheAccountsLogons) {
  settings_.max_account_connections = 2;
  start_cluster(2);
  for (int index = 0; index < 2; ++index) log_on("alice");
  const TestTerminal& rejected_terminal = start_logon({"alice"});
  run_until([&] { return rejected_terminal.closed.has_value(); });
  EXPECT_FALSE(rejected_terminal.is_logged_on);
  EXPECT_EQ(rejected_terminal.closed->reason_code, ReasonCode::kConnectionLimit);
  EXPECT_THAT(rejected_terminal.closed->reason, HasSubstr("max_account_connections"));
  log_on("neighbour");
  EXPECT_EQ(run_move(get_gateway(0)).moved_count, 3U);
  log_on("alice");
  EXPECT_EQ(run_move(get_gateway(0)).moved_count, 1U);
  EXPECT_EQ(get_gateway(1).server->find_sessions("alice").size(), 3U);
}

}  // namespace
}  // namespace hst::server
