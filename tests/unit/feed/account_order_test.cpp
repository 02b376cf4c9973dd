// The order of an account's sessions where a link between its owners has expired or was skipped.
#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

// The parameter lists the account's first three owners.
struct AccountOrderTest : testing::TestWithParam<std::array<std::string, 3>>, FeedHarness {
  AccountOrderTest() : FeedHarness(/*has_replication=*/true) { limit_retention(); }

  void commit_around_expired_link() {
    commit_account_session(owners[0], "alice", "1");
    commit_account_session(owners[1], "alice", "expired");
    for (int index = 0; index < 50; ++index) commit_orders(owners[1], "bob", "x", /*is_copied=*/false);
    commit_account_session(owners[1], "alice", "2");
    commit_account_session(owners[2], "alice", "3");
  }

  const std::array<std::string, 3> owners = GetParam();
};
INSTANTIATE_TEST_SUITE_P(, AccountOrderTest,
                         testing::Values(std::array<std::string, 3>{"a", "b", "c"},
                                         std::array<std::string, 3>{"b", "a", "c"}));

TEST_P(AccountOrderTest, OrderHoldsBehindAnExpiredLink) {
  commit_around_expired_link();
  start_consumer();
  run_for(2s);
  EXPECT_EQ(received["alice"], "123");
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_P(AccountOrderTest, OrderHoldsBehindAnExpiredLinkAcrossRestarts) {
  commit_around_expired_link();
  start_consumer();
  for (Duration duration = 5ms; !reader->is_caught_up(); duration += 5ms) {
    ASSERT_LT(duration, 2s);
    restart_consumer();
    run_for(duration);
  }
  EXPECT_EQ(received["alice"], "123");
}

TEST_P(AccountOrderTest, OvertakenRecordsOfAReturningNodeAreDropped) {
  commit_account_session(owners[0], "carol", "x");
  for (const std::string& name : owners) commit_account_session(name, "alice", name);
  nodes.at("a").is_paused = nodes.at("b").is_paused = true;
  start_consumer({.skip_missing_records = true});
  run_for(5s);
  ASSERT_EQ(received["alice"], "c");
  nodes.at("a").is_paused = nodes.at("b").is_paused = false;
  commit_account_session("a", "alice", "d");
  restart_consumer();
  run_for(2s);
  EXPECT_EQ(received["alice"], "cd");
  EXPECT_EQ(received["carol"], "x");
  EXPECT_TRUE(reader->get_status().has_skipped_records);
  EXPECT_FALSE(reader->get_cursor().overtaking_offsets);
}

TEST(LogPayloadTest, AccountEpochOfEachSizeIsRestored) {
  for (const std::uint64_t epoch : {0UL, 1UL, 255UL, 256UL, 0x10000UL, UINT64_MAX}) {
    Bytes bytes;
    append_log_payload(bytes, {"alice", to_bytes("order"), Epoch{epoch}});
    const LogPayload payload = parse_log_payload(bytes).value();
    EXPECT_EQ(payload.account, "alice");
    EXPECT_EQ(to_text(payload.stream_bytes), "order");
    EXPECT_EQ(payload.account_epoch, Epoch{epoch});
    for (std::size_t size = 2; size < bytes.size() - payload.stream_bytes.size(); ++size)
      EXPECT_FALSE(parse_log_payload(ByteView{bytes}.first(size))) << epoch << ", " << size;
  }
}

}  // namespace
}  // namespace hst
