// A limit may delay a cooperating terminal, but never deadlocks or aborts it.
#include "tests/unit/server/server_fixture.h"

namespace hst::server {
namespace {

class BufferLimitTest : public ServerFixture {
 protected:
  static constexpr std::size_t kMessageSize = 500'000;

  // Each terminal consumes its reply only when that is whole.
  void expect_whole_replies(int account_count) {
    start_cluster(1);
    for (int index = 0; index < 20; ++index)
      log_on("account-" + std::to_string(index % account_count)).is_reading = false;
    for (TestTerminal& terminal : terminals_) terminal.write_text("fill 60000\n");
    run_for(100ms);
    for (TestTerminal& terminal : terminals_)
      terminal.write_text("fill " + std::to_string(kMessageSize - 60'000) + '\n');
    std::size_t reply_count = 0;
    run_until([&] {
      for (TestTerminal& terminal : terminals_) {
        if (terminal.endpoint->consume(terminal.handle, kMessageSize) == Status::kOk) ++reply_count;
      }
      return reply_count == terminals_.size();
    });
  }

  const std::string incomplete_order_ = std::string(kMessageSize, 'x');
};

TEST_F(BufferLimitTest, LargeRepliesCompleteAtTheNodesLimit) {
  server_endpoint_config_.max_buffered_bytes = 1 << 20;
  expect_whole_replies(/*account_count=*/20);
}

TEST_F(BufferLimitTest, LargeRepliesCompleteAtTheAccountsLimit) {
  settings_.max_account_buffered_bytes = 1 << 20;
  expect_whole_replies(/*account_count=*/1);
}

TEST_F(BufferLimitTest, NodesExemptOrderDoesNotWaitForItsAccountsExemption) {
  server_endpoint_config_.max_buffered_bytes = 100'000;
  settings_.max_account_buffered_bytes = 200'000;
  start_cluster(1);
  TestTerminal& first = log_on("alice");
  TestTerminal& second = log_on("alice");
  first.write_text(std::string(150'000, 'x'));
  run_for(1s);
  second.write_text(incomplete_order_ + "\nget\n");
  run_for(1s);
  first.write_text(incomplete_order_ + "\nget\n");
  run_for(5s);
  EXPECT_EQ(first.output, "\n");
  EXPECT_EQ(second.output, "\n");
}

TEST_F(BufferLimitTest, TerminalThatBlocksItsAccountsOrdersIsAborted) {
  settings_.max_account_buffered_bytes = 200'000;
  start_cluster(1);
  TestTerminal& stalled = log_on("alice");
  TestTerminal& waiting = log_on("alice");
  stalled.write_text(incomplete_order_);
  run_for(40s);
  ASSERT_FALSE(stalled.closed);
  waiting.write_text(incomplete_order_ + "\nget\n");
  expect_output(waiting, "\n");
  ASSERT_TRUE(stalled.closed);
  EXPECT_EQ(stalled.closed->reason_code, ReasonCode::kBufferLimit);
}

TEST_F(BufferLimitTest, SlowReaderAtItsAccountsLimitIsNotAborted) {
  settings_.max_account_buffered_bytes = 200'000;
  terminal_config_.receive_buffer_size = 4096;
  start_cluster(1);
  TestTerminal& slow = log_on("alice");
  TestTerminal& waiting = log_on("alice");
  slow.is_reading = false;
  slow.write_text("fill 1000000\n" + incomplete_order_ + "\nget\n");
  run_for(1s);
  waiting.write_text(incomplete_order_ + "\nget\n");
  for (int index = 0; index < 60; ++index) {
    slow.endpoint->consume(slow.handle, slow.endpoint->peek(slow.handle).size());
    run_for(1s);
  }
  ASSERT_FALSE(slow.closed) << slow.closed->reason;
  slow.is_reading = true;
  expect_output(waiting, "\n");
}

class ResumeLimitTest : public ServerFixture {
 protected:
  ResumeLimitTest() {
    is_replicated_ = true;
    connect_options_.failover_timeout = 200ms;
  }

  // The only gateway crashes, so the sessions resume at the two admission nodes and stay there.
  void resume_at_admission_nodes(int terminal_count, std::size_t max_admission_connections) {
    create_cluster(2);
    get_gateway(1).member.role = directory_.members.back().role = NodeRole::kAdmission;
    start_node(get_gateway(0));
    server_endpoint_config_.max_connections = max_admission_connections;
    start_node(get_admission());
    start_node(get_gateway(1));
    run_for(1s);
    for (int index = 0; index < terminal_count; ++index) log_on("account-" + std::to_string(index));
    run_for(100ms);
    get_gateway(0).server.reset();
    for (TestTerminal& terminal : terminals_) terminal.write_text("\n");
    run_until([this, end_time = now_ + 5s] {
      for (TestTerminal& terminal : terminals_) {
        if (const auto state = std::exchange(terminal.resume_state, nullptr))
          terminal.handle = terminal.endpoint->resume(*state);
      }
      return now_ >= end_time;
    });
  }
};

TEST_F(ResumeLimitTest, AdmissionNodeReceivesALargeOrderOfAResumedSession) {
  resume_at_admission_nodes(/*terminal_count=*/1, /*max_admission_connections=*/10);
  terminals_.front().write_text(std::string(100'000, 'x') + "\nget\n");
  expect_output(terminals_.front(), "\n");
}

TEST_F(ResumeLimitTest, ResumesLeaveTheOperatorsConnections) {
  resume_at_admission_nodes(/*terminal_count=*/200, /*max_admission_connections=*/10);
  EXPECT_TRUE(std::holds_alternative<NodeStatus>(send_request(get_admission(), StatusRequest{})));
}

}  // namespace
}  // namespace hst::server
