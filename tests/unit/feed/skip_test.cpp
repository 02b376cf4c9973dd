// A consumer's starting point, and what it may pass without delivering it.
#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

struct FeedSkipTest : testing::Test, FeedHarness {
  FeedSkipTest() : FeedHarness(/*has_replication=*/true) {}

  void set_reachable(const std::string& name, bool is_reachable) {
    nodes.at(name).is_paused = !is_reachable;
    disconnect_node(name);
  }
  void run_with_delayed_node(const std::string& name) {
    for (const bool is_paused : {true, false}) {
      nodes.at(name).is_paused = is_paused;
      run_for(1s);
    }
  }
  void commit_beyond_retention(const std::string& name, const std::string& account) {
    for (int index = 0; index < 50; ++index) commit_orders(name, account, "x", /*is_copied=*/false);
  }
};

struct OneCopySkipTest : testing::Test, FeedHarness {
  OneCopySkipTest() : FeedHarness(/*has_replication=*/false) {}

  // It exceeds the consumer's buffer, and a restarted consumer must scan it for a predecessor.
  void commit_long_backlog() {
    commit_orders("a", "alice", "v");
    start_consumer();
    run_for(1s);
    for (int index = 0; index < 150; ++index) commit_orders("a", "alice", std::string(1000, 'x'));
  }
};

TEST_F(FeedSkipTest, UnreachableLogIsNotExpired) {
  limit_retention();
  commit_beyond_retention("b", "bob");
  commit_orders("a", "alice", "v", /*is_copied=*/false);
  commit_orders("b", "alice", "w", /*is_copied=*/false);
  nodes.at("a").is_paused = nodes.at("c").is_paused = true;
  start_consumer();
  run_for(5s);
  nodes.at("a").is_paused = nodes.at("c").is_paused = false;
  run_for(2s);
  EXPECT_EQ(received["alice"], "vw");
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_F(FeedSkipTest, RetentionThatOvertakesTheFirstRunBlocks) {
  limit_retention();
  max_retained_count = 40;
  const auto get_expired_index = [&] { return floors[get_log("a")]; };
  for (int index = 0; index < 30; ++index) commit_orders("a", "alice", "x", /*is_copied=*/false);
  ASSERT_EQ(get_expired_index(), 0);
  start_consumer();
  for (int step = 0; step < 200 && received.empty(); ++step) run_for(5ms);
  set_reachable("a", false);
  run_for(5ms);
  while (get_expired_index() <= received["alice"].size())
    commit_orders("a", "alice", "x", /*is_copied=*/false);
  ASSERT_LT(get_expired_index(), 30);
  set_reachable("a", true);
  run_for(2s);
  EXPECT_FALSE(reader->is_caught_up());
  EXPECT_THAT(reader->get_status().blockers, Contains(HasSubstr("retention has removed")));
}

TEST_F(FeedSkipTest, RunThatEndsBeforeItsStartIsFixedLeavesNoCursor) {
  limit_retention();
  commit_beyond_retention("a", "alice");
  nodes.at("c").is_paused = true;
  start_consumer();
  run_for(1s);
  EXPECT_EQ(reader->get_cursor(), FeedCursor{});
}

TEST_F(FeedSkipTest, OutageDuringASkippingRunKeepsTheOrderOfLaterRuns) {
  for (const std::string& name : names) commit_orders(name, "bob", "x", /*is_copied=*/false);
  start_consumer({.skip_missing_records = true});
  for (const bool is_reachable : {true, false, true}) {
    for (const char* name : {"a", "b"}) set_reachable(name, is_reachable);
    run_for(4s);
  }
  for (std::size_t index = 0; index < 6; ++index)
    commit_orders(names[(index + 1) % 2], "alice", std::to_string(index), /*is_copied=*/false);
  restart_consumer();
  run_with_delayed_node("b");
  EXPECT_EQ(received["alice"], "012345");
}

TEST_F(FeedSkipTest, FirstReplyAfterTheConsumersOwnOutageSkipsNothing) {
  start_consumer({.skip_missing_records = true});
  run_for(1s);
  for (const std::string& name : names) set_reachable(name, false);
  run_for(5s);
  for (const std::string& name : names) commit_orders(name, "alice", name, /*is_copied=*/false);
  for (const char* name : {"c", "b", "a"}) {
    set_reachable(name, true);
    run_for(500ms);
  }
  EXPECT_EQ(received["alice"], "abc");
  EXPECT_FALSE(reader->get_status().has_skipped_records);
}

TEST_F(FeedSkipTest, AbandonedLogsOfAnEarlierReleaseAreOrderedAgain) {
  for (const std::string& name : names) commit_orders(name, "alice", name);
  start_consumer();
  run_for(1s);
  FeedCursor cursor = reader->get_cursor();
  for (auto& [id, position] : cursor.positions) position.committed_position = UINT64_MAX;
  for (std::size_t index = 0; index < 6; ++index)
    commit_orders(names[(index + 1) % 2], "alice", std::to_string(index), /*is_copied=*/false);
  start_consumer({.cursor = parse_feed_cursor(format_feed_cursor(cursor))});
  run_with_delayed_node("b");
  EXPECT_EQ(received["alice"], "abc012345");
}

TEST_F(FeedSkipTest, LinkBehindTheSurvivingPartOfALogBlocksUnlessSkipped) {
  commit_orders("a", "alice", "u");
  commit_orders("a", "alice", "v", /*is_copied=*/false);
  commit_orders("b", "alice", "w");
  nodes.at("a").is_paused = true;
  start_consumer();
  run_for(5s);
  EXPECT_EQ(received["alice"], "u");
  restart_consumer({.skip_missing_records = true});
  run_for(5s);
  EXPECT_EQ(received["alice"], "uw");
  EXPECT_TRUE(reader->get_status().has_skipped_records);

  // The skipped record does not follow its successor when it reappears.
  nodes.at("a").is_paused = false;
  commit_orders("a", "alice", "x", /*is_copied=*/false);
  restart_consumer();
  run_for(2s);
  EXPECT_EQ(received["alice"], "uwx");
}

TEST_F(FeedSkipTest, ExpiredEntriesWithoutRecordsDoNotBlock) {
  limit_retention();
  commit_orders("a", "alice", "v");
  start_consumer();
  run_for(1s);
  for (int index = 0; index < 50; ++index) commit_snapshot("a", /*is_copied=*/true);
  commit_orders("a", "alice", "w");
  restart_consumer();
  run_for(1s);
  EXPECT_EQ(received["alice"], "vw");
  EXPECT_TRUE(reader->is_caught_up());
  EXPECT_FALSE(reader->get_status().has_skipped_records);
}

TEST(ExpiredIdleLogTest, BlocksOnlyIfARecordIsUnread) {
  for (const bool has_unread_record : {false, true}) {
    FeedHarness harness(/*has_replication=*/true);
    harness.commit_orders("a", "alice", "v");
    harness.start_consumer();
    harness.run_for(1s);
    if (has_unread_record) harness.commit_orders("a", "alice", "w");
    harness.commit_snapshot("a", /*is_copied=*/true);
    const Incarnation log = harness.get_log("a");
    storage::OpenCopy& copy = harness.nodes.at("a").open_copies[log];
    copy.applied_index = harness.end_indexes[log];
    copy.applied_position = harness.end_positions[log];
    harness.raise_floor(log, harness.end_indexes[log]);
    harness.restart_consumer();
    harness.run_for(1s);
    EXPECT_EQ(harness.reader->is_caught_up(), !has_unread_record);
    EXPECT_FALSE(harness.reader->get_status().has_skipped_records);
  }
}

TEST_F(FeedSkipTest, ExpiredEntriesBeforeABatchOfAnotherAccountDoNotBlock) {
  commit_orders("a", "bob", "x");
  commit_orders("a", "alice", "v");
  start_consumer({.account = "alice"});
  run_for(1s);
  commit_snapshot("a", /*is_copied=*/true);
  const std::uint64_t floor_index = end_indexes[get_log("a")];
  commit_orders("a", "bob", "y");
  commit_orders("a", "alice", "w");
  raise_floor(get_log("a"), floor_index);
  restart_consumer({.account = "alice"});
  run_for(1s);
  EXPECT_EQ(received["alice"], "vw");
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_F(FeedSkipTest, CursorAheadOfAllNodesIsNamedAndOtherTrafficIsNoProgress) {
  commit_orders("a", "alice", "v");
  start_consumer({.cursor = {{{kLog, {.entry_index = 3}}}}});
  run_for(1s);
  const FeedStatus status = reader->get_status();
  EXPECT_THAT(status.blockers, Contains(HasSubstr("a backup that is older than the cursor")));
  commit_orders("a", "alice", "w");
  run_for(1s);
  EXPECT_EQ(received["alice"], "vw");
  EXPECT_EQ(reader->get_status().backlog_progress_count, status.backlog_progress_count);
}

TEST_F(FeedSkipTest, CursorAcceptsOnlyTheSameOrANarrowerSelection) {
  commit_orders("a", "alice", "v");
  const auto is_accepted = [&](const FeedOptions& first, const FeedOptions& second) {
    start_consumer(first);
    run_for(1s);
    try {
      restart_consumer(second);
    } catch (const Error&) {
      return false;
    }
    return true;
  };
  const FeedOptions odd_share{.share_index = 1, .share_count = 2};
  EXPECT_TRUE(is_accepted({}, {.account = "alice"}));
  EXPECT_TRUE(is_accepted({.account = "alice"}, {.account = "alice"}));
  EXPECT_FALSE(is_accepted({.account = "alice"}, {.account = "bob"}));
  EXPECT_FALSE(is_accepted({.account = "alice"}, {}));
  EXPECT_TRUE(is_accepted(odd_share, {.share_index = 3, .share_count = 4}));
  EXPECT_FALSE(is_accepted(odd_share, {.share_index = 2, .share_count = 4}));
  EXPECT_FALSE(is_accepted(odd_share, {.share_index = 1, .share_count = 3}));
}

TEST_F(OneCopySkipTest, SkippingConsumerDeliversAWholeBacklogBeforeAHandoff) {
  commit_long_backlog();
  commit_orders("b", "alice", "y");
  restart_consumer({.skip_missing_records = true});
  run_for(60s);
  EXPECT_TRUE(received == get_committed_texts());
  EXPECT_FALSE(reader->get_status().has_skipped_records);
}

TEST_F(OneCopySkipTest, RecordWithoutAnAccountDoesNotReorderAFilteredBacklog) {
  commit_long_backlog();
  commit_orders("b", "alice", "");
  Stream& stream = streams["alice"];
  const StreamOffset offset{stream.text.size()};
  storage::Entry entry{.position = ++end_positions[get_log("b")]};
  storage::encode_record(DeliveryRecord{ConnectionId{storage::compute_checksum(to_bytes("alice"))},
                                        stream.epoch, offset, offset + 1},
                         entry.data);
  commit_entry("b", std::move(entry), /*is_copied=*/false);
  stream.text += '-';
  commit_orders("b", "alice", "y");
  restart_consumer({.account = "alice"});
  run_for(60s);
  EXPECT_EQ(received["alice"].find('y'), offset.get_value());
}

TEST_F(OneCopySkipTest, RemovedNodeBlocksOnlyIfItMayHaveUnreadRecords) {
  commit_orders("a", "alice", "v");
  start_consumer();
  run_for(1s);
  const FeedCursor earlier_cursor = reader->get_cursor();
  commit_orders("c", "bob", "x");
  run_for(1s);
  const FeedCursor cursor = reader->get_cursor();
  seal_log("c");
  nodes.at("c").is_paused = true;
  for (const bool has_read_all : {false, true}) {
    start_consumer({.cursor = has_read_all ? cursor : earlier_cursor});
    reader->set_nodes({"a", "b"}, now);
    run_for(1s);
    EXPECT_EQ(reader->is_caught_up(), has_read_all);
  }
}

}  // namespace
}  // namespace hst
