// P8: messages between accounts.
#include <fmt/core.h>

#include "hst/delivery_log.h"
#include "hst/log_payload.h"
#include "tests/unit/server/message_fixture.h"

namespace hst::server {
namespace {

std::vector<std::string> make_numbered_lines(const std::string& prefix, int count) {
  std::vector<std::string> lines;
  lines.reserve(static_cast<std::size_t>(count));
  for (int number = 0; number < count; ++number) lines.push_back(prefix + std::to_string(number));
  return lines;
}

TEST_F(MessageTest, PermanentAccountsExistAtTheirPlacementsWithoutALogon) {
  EXPECT_EQ(find_owner("alice"), &get_gateway(0));
  EXPECT_EQ(find_owner("book"), &get_gateway(1));
}

TEST_F(MessageTest, SessionsMessageIsHandledAndAnswered) {
  TestTerminal& terminal = log_on("bob");
  terminal.write_text("echo a\necho b\n");
  expect_output(terminal, "ok\nok\n");
  expect_lines("book", {"bob: echo a", "bob: echo b"});
  expect_lines("bob", {"book: a", "book: b"});
}

TEST_F(MessageTest, AccountCanSendToItself) {
  send_text("alice", "alice", "echo a");
  expect_lines("alice", {"alice: echo a", "alice: a"});
}

TEST_F(MessageTest, MessageOfAFailedTurnIsNeverHandled) {
  TestTerminal& terminal = log_on("bob");
  terminal.write_text("a\n");
  expect_output(terminal, "ok\n");
  terminal.write_text("fail\n");
  run_until([&] { return terminal.closed.has_value(); });
  send_text("bob", "book", "b");
  expect_lines("book", {"bob: a", "bob: b"});
}

TEST_F(MessageTest, MessageOfAVoidTurnIsNeverHandledEvenOnTheSameNode) {
  directory_.overrides["book"] = "gateway-0";
  publish_directory();
  run_for(5s);
  send_text("alice", "book", "a");
  expect_lines("book", {"alice: a"});
  int handled_count = 0;
  probe_.message_callback = [&](std::string_view) { ++handled_count; };
  send_text("alice", "book", "void");
  stop_transmission(get_gateway(0));
  run_for(20s);
  EXPECT_EQ(handled_count, 0);
  stop_node(get_gateway(0));
  send_text("alice", "book", "b");
  expect_lines("book", {"alice: a", "alice: b"});
}

TEST_F(MessageTest, MessageForAnUnknownReceiverIsReturnedAndCreatesNoAccount) {
  send_text("alice", "carol", "a");
  send_text("alice", "carol", "b");
  expect_lines("alice", {"carol unknown_receiver: a", "carol unknown_receiver: b"});
  EXPECT_EQ(find_owner("carol"), nullptr);

  get_gateway(2).server->create_account("carol");
  get_account("carol");
  send_text("alice", "carol", "c");
  expect_lines("carol", {"alice: c"});
}

TEST_F(MessageTest, ExceptionDiscardsOnlyThatMessagesEffectsAndReturnsIt) {
  for (const char* text : {"echo a", "throw", "refuse", "echo b"}) send_text("alice", "book", text);
  expect_lines("book", {"alice: echo a", "alice: echo b"});
  expect_lines("alice", {"book: a", "book handler_failed: throw", "book handler_failed: refuse", "book: b"});
}

TEST_F(MessageTest, RepeatedExceptionsDoNotSuspendTheAccount) {
  for (int count = 0; count < 6; ++count) send_text("alice", "book", "throw");
  expect_lines("alice", std::vector<std::string>(6, "book handler_failed: throw"));
}

TEST_F(MessageTest, LimitAppliesToEachReceiverAndIsPredicted) {
  Account& account = get_account("alice");
  const std::string text = "quiet" + std::string(kMaxAccountMessageSize - 5, 'x');
  EXPECT_EQ(account.send_message("book", to_bytes(text + 'x')), Status::kInvalidArgument);
  EXPECT_EQ(account.send_message("", {}), Status::kInvalidArgument);
  while (account.get_send_capacity("book") >= text.size() + kAccountMessageOverhead)
    ASSERT_EQ(account.send_message("book", to_bytes(text)), Status::kOk);
  EXPECT_EQ(account.send_message("book", to_bytes(text)), Status::kLimitExceeded);
  const std::size_t last_size = account.get_send_capacity("book") - kAccountMessageOverhead;
  EXPECT_EQ(account.send_message("book", to_bytes(text).first(last_size)), Status::kOk);
  EXPECT_EQ(account.send_message("book", {}), Status::kLimitExceeded);
  EXPECT_EQ(account.send_message("alice", to_bytes(text)), Status::kOk);
  run_for(1s);
  EXPECT_EQ(get_account("alice").get_send_capacity("book"), kMaxOutboxSize);
}

TEST_F(MessageTest, OrderHoldsWhileBothEndsMove) {
  constexpr int kCount = 1500;
  for (int number = 0; number < kCount; ++number) {
    send_text("alice", "book", "echo " + std::to_string(number));
    run_for(3ms);
    if (number % 100 != 0) continue;
    const char* name = number % 200 == 0 ? "alice" : "book";
    Server& server = *find_owner(get_account(name).get_name())->server;
    server.start_drain();
    run_for(2ms);
    server.end_drain();
  }
  expect_lines("book", make_numbered_lines("alice: echo ", kCount));
  expect_lines("alice", make_numbered_lines("book: ", kCount));
}

TEST_F(MessageTest, UnansweredMessageFailsTheReceiverOverWithinTheTimeout) {
  send_text("alice", "book", "echo 0");
  wait_for_lines("alice", 1);
  stop_node(get_gateway(1));
  const TimePoint start_time = now_;
  send_text("alice", "book", "echo 1");
  wait_for_lines("alice", 2);
  EXPECT_LT(now_ - start_time, settings_.message_failover_timeout);
  expect_lines("book", make_numbered_lines("alice: echo ", 2));
}

TEST_F(MessageTest, PausedReceiverHandlesNothingTwice) {
  for (int number = 0; number < 400; ++number) {
    send_text("alice", "book", "echo " + std::to_string(number));
    get_gateway(1).is_paused = number >= 20 && number < 300;
    run_for(10ms);
  }
  expect_lines("book", make_numbered_lines("alice: echo ", 400));
  expect_lines("alice", make_numbered_lines("book: ", 400));
}

TEST_F(MessageTest, SendersNextOwnerTransmitsItsCommittedMessages) {
  send_text("alice", "book", "0");
  wait_for_lines("book", 1);
  get_gateway(1).is_paused = true;
  send_text("alice", "book", "1");
  std::optional<ChangeOutcome> outcome;
  get_account("alice").request_outcome([&](ChangeOutcome result) { outcome = result; });
  run_until([&] { return outcome.has_value(); });
  ASSERT_EQ(outcome, ChangeOutcome::kCommitted);
  stop_node(get_gateway(0));
  stop_node(get_gateway(1));
  get_gateway(1).is_paused = false;
  start_node(get_gateway(1));
  get_account("alice");
  expect_lines("book", make_numbered_lines("alice: ", 2));
}

TEST_F(MessageTest, MessageThatBlocksEachOwnerSuspendsTheAccount) {
  bool has_blocked = false;
  probe_.message_callback = [&](std::string_view text) { has_blocked |= text == "block"; };
  directory_.overrides["carol"] = "gateway-2";
  publish_directory();
  get_gateway(2).server->create_account("carol");
  run_for(1s);
  send_text("alice", "book", "block");
  for (int count = 0; count < 3; ++count) {
    run_until([&] { return std::exchange(has_blocked, false); });
    // An earlier owner may not know of its fence yet.
    const auto owner = std::ranges::find_if(nodes_, [](const TestNode& node) {
      const auto* book = static_cast<HistoryAccount*>(node.server->find_account("book"));
      return !node.is_cut_off && book != nullptr && !book->lines.empty();
    });
    ASSERT_NE(owner, nodes_.end());
    for (TestNode& node : nodes_) node.is_cut_off = false;
    stop_transmission(*owner);
    // "alice" may be on that node too.
    if (&*owner == &get_gateway(0)) send_text("carol", "book", "quiet");
  }
  run_until([&] { return get_account("book").is_suspended(); });
  for (TestNode& node : nodes_) node.is_cut_off = false;
  run_for(2s);
  expect_lines("alice", {"book suspended: block"});
  EXPECT_FALSE(has_blocked);
  ASSERT_TRUE(get_account("book").is_suspended());

  get_account("book").end_suspension();
  send_text("alice", "book", "a");
  expect_lines("book", {"alice: a"});
}

TEST_F(MessageTest, FailoversWithProgressInBetweenDoNotSuspendTheAccount) {
  for (std::size_t number = 0; number < 4; ++number) {
    send_text("alice", "book", std::to_string(number));
    wait_for_lines("book", number + 1);
    run_for(400ms);
    TestNode& owner = *find_owner("book");
    stop_node(owner);
    start_node(owner);
  }
  send_text("alice", "book", "4");
  expect_lines("book", make_numbered_lines("alice: ", 5));
}

TEST_F(MessageTest, LogHasEachHandledMessageWithItsSender) {
  for (const char* text : {"a", "refuse", "b"}) send_text("alice", "book", text);
  expect_lines("alice", {"book handler_failed: refuse"});
  std::vector<LogFileSystem*> disks;
  for (TestNode& node : nodes_) {
    node.log->flush_changes();
    disks.push_back(node.disk.get());
  }
  std::map<std::string, std::string> histories;
  replay_cluster_logs(disks, [&](const ReplayedRecord& record) {
    const LogPayload payload = parse_log_payload(record.payload).value();
    const MessageHeader header = payload.message.value();
    histories[std::string{payload.account}] += fmt::format(
        "{} {} {} {};", header.sender, header.sequence_number,
        header.return_reason ? to_string(*header.return_reason) : "-", to_text(payload.stream_bytes));
  });
  EXPECT_EQ(histories["book"], "alice 1 - a;alice 3 - b;");
  EXPECT_EQ(histories["alice"], "book 1 handler_failed refuse;");
}

// The row then has its counters in passes, which remove the older records.
TEST_F(MessageTest, CountersOfManySendersSurviveAFailover) {
  constexpr int kSenderCount = 1100;
  const std::vector<std::string> names = make_numbered_lines("trader-", kSenderCount);
  for (const std::string& name : names) get_gateway(2).server->create_account(name);
  run_for(8s);
  for (const std::string& name : names) send_text(name, "book", "quiet");
  run_for(1s);
  for (int number = 0; number < 3000; ++number) {
    send_text("alice", "book", "quiet " + std::string(100, 'x'));
    if (number % 50 == 0) run_for(5ms);
  }
  run_for(1s);
  stop_node(get_gateway(1));
  run_for(20s);
  for (const std::string& name : names) send_text(name, "book", "a");
  wait_for_lines("book", kSenderCount);
  run_for(1s);
  EXPECT_EQ(get_account("book").lines.size(), kSenderCount);
}

}  // namespace
}  // namespace hst::server
