#include <sys/resource.h>

#include <csignal>

#include "tests/system/node/node_fixture.h"

namespace hst::node {
namespace {

using GatewayTest = NodeFixture;

TEST_F(GatewayTest, CommitIntervalSeparatesSyncs) {
  start_cluster(1, "log_commit_interval = '4ms'");
  Terminal& terminal = log_on("alice");
  constexpr int kIntervalCount = 50;
  const TimePoint start_time = read_clock();
  for (int count = 0; count <= kIntervalCount; ++count) exchange_order(terminal);
  EXPECT_GE(read_clock() - start_time, kIntervalCount * 4ms);
}

TEST_F(GatewayTest, InvalidOrderClosesOnlyItsConnection) {
  start_cluster(1, "receive_buffer_size = '256KiB'");
  Terminal& other_terminal = log_on("other");
  struct TestCase {
    std::uint32_t order_size;
    std::size_t written_size;
    const char* expected_reason;
  };
  const TestCase test_cases[] = {
      {venue::kMaxMessageSize + 1, venue::kHeaderSize, "the message size exceeds max_message_size"},
      {300'000, 300'000, "the order size exceeds receive_buffer_size"},
      {100, 99, "the stream ends inside an order"},
  };
  std::string expected_log;
  for (const TestCase& test_case : test_cases) {
    Terminal& terminal = start_logon("alice");
    terminal.send_order();
    expected_log += to_text(terminal.order_bytes);
    terminal.write_bytes(
        ByteView{terminal.prepare_order({test_case.order_size})}.first(test_case.written_size));
    terminal.finish_stream();
    EXPECT_EQ(wait_for_close_reason(terminal), test_case.expected_reason);
    EXPECT_EQ(terminal.answered_count, 1);
  }
  Terminal& terminal = start_logon("alice");
  terminal.write_bytes(to_bytes("text where an order header is expected"));
  EXPECT_EQ(wait_for_close_reason(terminal), "the message header is not venue protocol version 1");
  EXPECT_EQ(read_log("gateway-0", {"--raw"}), expected_log);
  other_terminal.send_order({.size = 256 << 10});
  exchange_order(other_terminal);
}

TEST_F(GatewayTest, StateMovesInsideAnOrderAndWithAFullSendBuffer) {
  start_cluster(2, "send_buffer_size = 1500000");
  Terminal& terminal = log_on(choose_account("gateway-0"), {.report_rate = 1000, .max_report_size = 300});
  terminal.set_reading(false);
  terminal.send_order({.reply_size = venue::kMaxMessageSize, .reply_count = 5});
  const Bytes split_order = terminal.prepare_order();
  terminal.write_bytes(ByteView{split_order}.first(30));
  run_loop_until([&] { return terminal.get_unread_size() == 1'500'000; });

  for (const char* name : {"gateway-0", "gateway-1", "gateway-0"})
    EXPECT_EQ(run_move(name, MoveRequest{}).moved_count, 1);
  terminal.write_bytes(ByteView{split_order}.subspan(30));
  terminal.set_reading(true);
  run_loop_until([&] { return terminal.has_all_replies() && terminal.report_count > 100; });
  EXPECT_EQ(read_log("gateway-1", {"--raw"}), to_text(split_order));
}

TEST_F(GatewayTest, SmallOrdersAreAnsweredDuringAnUnendingDownload) {
  start_cluster(1);
  Terminal& bulk_terminal = log_on("bulk");
  bulk_terminal.send_order({.reply_size = 1 << 16, .reply_count = 1 << 30});
  Terminal& terminal = log_on("small");
  for (int index = 0; index < 20; ++index) {
    exchange_order(terminal);
  }
  EXPECT_FALSE(bulk_terminal.closed);
}

TEST_F(GatewayTest, EchoLogsExactlyWhatItReturns) {
  start_cluster(1, "application = 'echo'\nsend_buffer_size = '50kB'");
  Bytes input(3'000'000);
  venue::fill_payload({}, input);
  const ProgramResult result =
      run_program({"connect", "--cluster", cluster_.path, "--account", "alice"}, to_text(input));
  EXPECT_EQ(result.exit_status, 0) << result.errors;
  EXPECT_TRUE(result.output == to_text(input));
  EXPECT_TRUE(read_log("gateway-0", {"--raw"}) == to_text(input));
}

TEST_F(GatewayTest, PauseAndReadRateLimitDelayOrdersFairly) {
  uses_scenario_nodes_ = true;
  start_cluster(1, "read_rate_limit = 500");
  Terminal& busy_terminal = log_on("busy");
  Terminal& terminal = log_on("other");
  const TimePoint start_time = read_clock();
  send_command("gateway-0", scenario_node::PauseReader{300ms});
  for (int index = 0; index < 5000; ++index) busy_terminal.send_order();
  // The limit allows a burst of 10 orders after the pause, and then 100 in 200 ms.
  run_loop_until([&] { return busy_terminal.answered_count > 110; });
  EXPECT_GE(read_clock() - start_time, 500ms);
  exchange_order(terminal);
  EXPECT_LT(busy_terminal.answered_count, 5000);
}

TEST_F(GatewayTest, OrderIsNeitherAcknowledgedNorAnsweredIfItsCommitFails) {
  start_cluster(1, "replica_count = 1");
  Terminal& terminal = log_on("alice");
  exchange_order(terminal);
  const StreamOffset logged_offset = terminal.get_info().written_offset;
  const rlimit limit{};
  ASSERT_EQ(prlimit(nodes_.at("gateway-0").get_process().get_pid(), RLIMIT_FSIZE, &limit, nullptr), 0);
  terminal.send_order();
  EXPECT_EQ(wait_for_exit("gateway-0"), 1);

  start_node("gateway-0");
  run_loop_until([&] { return terminal.resolution.has_value(); });
  EXPECT_EQ(terminal.answered_count, 1);
  EXPECT_EQ(terminal.closed->saved_offset, logged_offset);
  EXPECT_EQ(terminal.resolution->final_offset, logged_offset);
}

TEST_F(GatewayTest, ReplicatedOrderIsAnsweredWithOneFailedDiskButNotWithTwo) {
  start_cluster(2);
  Terminal& terminal = log_on(choose_account("gateway-0"));
  const auto fail_disk = [&](const std::string& name) {
    const rlimit limit{};
    ASSERT_EQ(prlimit(nodes_.at(name).get_process().get_pid(), RLIMIT_FSIZE, &limit, nullptr), 0);
  };
  fail_disk("gateway-0");
  exchange_order(terminal);
  const StreamOffset logged_offset = terminal.get_info().written_offset;
  fail_disk("gateway-1");
  terminal.send_order();
  run_loop_until([&] { return read_metric("gateway-0", "hst_log_can_commit") == 0; });
  EXPECT_EQ(read_metric("gateway-0", "hst_log_disk_failed"), 1);
  EXPECT_FALSE(run_until(loop_, [&] { return terminal.answered_count > 1; }, 500ms));
  EXPECT_EQ(terminal.get_info().saved_offset, logged_offset);
}

}  // namespace
}  // namespace hst::node
