#include "consensus/commands.h"
#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

// The parameter tells whether the logs are replicated.
struct FeedTest : testing::TestWithParam<bool>, FeedHarness {
  FeedTest() : FeedHarness(GetParam()) {}

  // Node b commits "w". Then node a, whose clock is `clock_step` later, continues until its first records
  // have expired.
  std::string read_across_expired_link(Duration clock_step) {
    limit_retention();
    now += 2h;
    commit_orders("b", "alice", "w", /*is_copied=*/false);
    now += clock_step;
    for (int index = 0; index < 50; ++index) commit_orders("a", "alice", "x", /*is_copied=*/false);
    start_consumer();
    run_for(1s);
    return received["alice"];
  }
};
INSTANTIATE_TEST_SUITE_P(, FeedTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Replicated" : "OneCopy"; });

struct ConsumerCrash {};

void run_random_step(FeedHarness& harness) {
  std::mt19937_64& random = harness.random;
  const std::string& name = harness.names[random() % harness.names.size()];
  std::string text(random() % 4, 0);
  std::ranges::generate(text, [&] { return static_cast<char>('a' + random() % 26); });
  harness.commit_orders(name, "account-" + std::to_string(random() % 6), text);
  if (random() % 8 == 0) harness.nodes.at(name).is_paused = random() % 3 == 0;
  if (random() % 30 == 0) harness.disconnect_node(name);
  if (random() % 40 == 0) harness.restart_node(name);
  try {
    harness.run_for(std::chrono::milliseconds(random() % 3 == 0 ? random() % 200 : 0));
  } catch (const ConsumerCrash&) {
    harness.restart_consumer();
  }
}

TEST_P(FeedTest, DeliversEachRecordOnceAndInOrderThroughFaults) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    FeedHarness harness(GetParam(), seed);
    harness.start_consumer();
    harness.record_callback = [&] {
      if (harness.random() % 25 == 0) throw ConsumerCrash{};
    };
    for (int step = 0; step < 200; ++step) run_random_step(harness);
    harness.record_callback = {};
    for (auto& [name, node] : harness.nodes) node.is_paused = false;
    harness.run_for(2s);
    ASSERT_EQ(harness.received, harness.get_committed_texts()) << "seed=" << seed;
    EXPECT_TRUE(harness.reader->get_status().is_caught_up);
    EXPECT_FALSE(harness.reader->get_status().has_skipped_records);
  }
}

TEST(ReplicatedFeedTest, NewRecordNeedsNoTimer) {
  FeedHarness harness(/*has_replication=*/true);
  harness.commit_orders("a", "alice", "a");
  harness.start_consumer();
  harness.run_for(1s);
  harness.commit_orders("a", "alice", "b");
  harness.exchange_bytes(harness.nodes.at("a"));
  harness.reader->advance_time(harness.now);
  EXPECT_EQ(harness.received["alice"], "ab");
}

TEST_P(FeedTest, SharesPartitionTheAccounts) {
  for (std::size_t index = 0; index < 60; ++index)
    commit_orders(names[index % 3], "account-" + std::to_string(index % 20), std::to_string(index));
  for (std::uint32_t share_index = 0; share_index < 3; ++share_index) {
    const std::size_t account_count = received.size();
    start_consumer({.share_index = share_index, .share_count = 3});
    run_for(1s);
    EXPECT_GT(received.size(), account_count);
  }
  EXPECT_EQ(std::exchange(received, {}), get_committed_texts());
  start_consumer({.account = "account-7"});
  run_for(1s);
  EXPECT_THAT(received, testing::ElementsAre(testing::Pair("account-7", "72747")));
}

TEST_P(FeedTest, UnreachableOwnerDelaysOnlyWithoutReplication) {
  commit_orders("a", "alice", "ab");
  commit_orders("b", "alice", "cd");
  nodes.at("a").is_paused = true;
  start_consumer();
  run_for(5s);
  EXPECT_EQ(received["alice"], is_replicated ? "abcd" : "");
  EXPECT_EQ(reader->get_status().is_caught_up, is_replicated);
  EXPECT_EQ(reader->get_status().blockers.empty(), is_replicated);
  EXPECT_THAT(reader->get_status().unreachable_nodes, testing::ElementsAre("a"));
  nodes.at("a").is_paused = false;
  run_for(1s);
  EXPECT_EQ(received["alice"], "abcd");
}

TEST_P(FeedTest, NewConsumerStartsBehindExpiredRecords) {
  limit_retention();
  for (int index = 0; index < 50; ++index) commit_orders("a", "alice", "x");
  commit_orders("b", "alice", "y");
  start_consumer();
  run_for(1s);
  EXPECT_THAT(received["alice"], testing::MatchesRegex("x{5,40}y"));
  EXPECT_TRUE(reader->get_status().is_caught_up);
  EXPECT_TRUE(reader->get_status().has_skipped_records);
}

TEST_P(FeedTest, NewConsumerOrdersOwnershipsWhoseLinkHasExpired) {
  EXPECT_THAT(read_across_expired_link(/*clock_step=*/1ms), testing::MatchesRegex("wx{5,40}"));
}

TEST_P(FeedTest, NewConsumerOrdersOwnershipsWhoseFirstLogHasExpired) {
  streams["alice"].position = {kLog, 1};  // No node holds that log.
  EXPECT_THAT(read_across_expired_link(/*clock_step=*/1ms), testing::MatchesRegex("wx{5,40}"));
}

TEST_P(FeedTest, WrongClockDoesNotReorderOwnershipsWhoseLinkHasExpired) {
  EXPECT_THAT(read_across_expired_link(/*clock_step=*/-1h), testing::MatchesRegex("wx{5,40}"));
}

TEST_P(FeedTest, NewConsumerDoesNotSkipRecordsThatWereSavedAfterItsStart) {
  limit_retention();
  commit_orders("a", "alice", "w");
  nodes.at("b").is_paused = nodes.at("c").is_paused = true;  // The consumer cannot catch up.
  start_consumer();
  run_for(5s);
  for (int index = 0; index < 50; ++index) commit_orders("a", "alice", "x");
  disconnect_node("a");
  run_for(5s);
  EXPECT_EQ(received["alice"], "w");
  EXPECT_THAT(reader->get_status().blockers, Contains(HasSubstr("retention has removed")));
}

TEST_P(FeedTest, ExpiredRangeBehindCursorBlocksUnlessSkipped) {
  limit_retention();
  commit_orders("a", "alice", "w");
  start_consumer();
  run_for(1s);
  for (int index = 0; index < 50; ++index) commit_orders("a", "alice", "x");
  commit_orders("b", "alice", "y");
  restart_consumer();
  run_for(5s);
  EXPECT_EQ(received["alice"], "w");
  EXPECT_FALSE(reader->get_status().is_caught_up);
  EXPECT_THAT(reader->get_status().blockers, Contains(HasSubstr("retention has removed")));
  restart_consumer({.skip_missing_records = true});
  run_for(1s);
  EXPECT_THAT(received["alice"], testing::MatchesRegex("wx{5,40}y"));
}

TEST_P(FeedTest, LostPredecessorBlocksUnlessSkipped) {
  commit_orders("a", "alice", "a");
  start_consumer();
  run_for(1s);
  commit_orders("a", "alice", "b");
  for (auto& [name, node] : nodes) {
    node.session.reset();
    node.chunks.reset();
    node.open_copies.clear();
    node.disk.erase_files();
    disconnect_node(name);
    node.start_process(!is_replicated);
  }
  commit_orders("b", "alice", "c");
  run_for(5s);
  EXPECT_EQ(received["alice"], "a");
  EXPECT_THAT(reader->get_status().blockers, Contains(HasSubstr("it is missing on every node")));
  restart_consumer({.skip_missing_records = true});
  run_for(1s);
  EXPECT_EQ(received["alice"], "ac");

  // The cursor remembers the decision.
  commit_orders("b", "alice", "d");
  restart_consumer();
  run_for(1s);
  EXPECT_EQ(received["alice"], "acd");
  EXPECT_TRUE(reader->get_status().is_caught_up);
}

TEST(ReplicatedFeedTest, AnotherHolderReplacesOwnerThatStopsAnswering) {
  FeedHarness harness(/*has_replication=*/true);
  harness.commit_orders("a", "alice", "a");
  harness.start_consumer();
  harness.run_for(1s);
  harness.commit_orders("a", "alice", "b");
  harness.nodes.at("a").is_paused = true;
  harness.commit_orders("b", "alice", "c");
  harness.run_for(200ms);
  EXPECT_EQ(harness.received["alice"], "abc");
}

TEST(ReplicatedFeedTest, UndecidedEntryOfLostOwnerDelaysCatchUp) {
  FeedHarness harness(/*has_replication=*/true);
  harness.commit_orders("a", "alice", "a");
  harness.nodes.at("a").is_paused = true;
  ++harness.nodes.at("b").open_copies.at(harness.get_log("a")).end_index;
  harness.start_consumer();
  harness.run_for(5s);
  EXPECT_FALSE(harness.reader->get_status().is_caught_up);
  EXPECT_THAT(harness.reader->get_status().blockers, Contains(HasSubstr("has not decided")));
  harness.commit_orders("a", "alice", "b");
  harness.run_for(1s);
  EXPECT_EQ(harness.received["alice"], "ab");
  EXPECT_TRUE(harness.reader->get_status().is_caught_up);
}

TEST(ReplicatedFeedTest, RestartedMemberIsNoPartOfMajority) {
  FeedHarness harness(/*has_replication=*/true);
  harness.commit_orders("a", "alice", "a");
  harness.nodes.at("a").is_paused = true;
  harness.nodes.at("b").open_copies.at(harness.get_log("a")).is_original = false;
  harness.start_consumer();
  harness.run_for(5s);
  EXPECT_EQ(harness.received["alice"], "a");
  EXPECT_FALSE(harness.reader->get_status().is_caught_up);
  EXPECT_THAT(harness.reader->get_status().blockers, Contains(HasSubstr("no quorum")));
  harness.nodes.at("a").is_paused = false;
  harness.run_for(1s);
  EXPECT_TRUE(harness.reader->get_status().is_caught_up);
}

TEST(ReplicatedFeedTest, CursorCoversEachEventAndRecordOfAnEntry) {
  FeedHarness harness(/*has_replication=*/true);
  harness.commit_orders("a", "alice", "ab");
  harness.commit_orders("a", "bob", "c");
  const FeedOptions options{.account = "alice", .event_callback = [&](const SessionEvent& event) {
                              harness.received[std::string(event.account)] += "<start>";
                              throw ConsumerCrash{};
                            }};
  harness.record_callback = [] { throw ConsumerCrash{}; };
  harness.start_consumer(options);
  for (int index = 0; index < 3; ++index) {
    EXPECT_THROW(harness.run_for(1s), ConsumerCrash);
    harness.restart_consumer(options);
  }
  harness.run_for(1s);
  EXPECT_THAT(harness.received, testing::ElementsAre(testing::Pair("alice", "ab<start>")));
}

TEST(ReplicatedFeedTest, LagOfABlockedConsumerIsTheAgeOfItsOldestUnreadEntry) {
  FeedHarness harness(/*has_replication=*/true);
  FeedHarness::Node& node = harness.nodes.at("a");
  harness.start_consumer({.name = "engine"});
  const auto get_lag = [&] { return node.consumers.list_consumers(node.disk.get_time()).at(0).lag; };
  harness.run_for(5s);
  EXPECT_LT(get_lag(), 1s);
  harness.streams["alice"].position = {kLog, 1};  // No node holds that log.
  harness.commit_orders("a", "alice", "a");
  harness.run_for(1s);
  EXPECT_EQ(get_lag(), feed::get_reported_age(SystemTime{5s}, node.disk.get_time()));
}

// The cursor is at the seal, or the consumer has read beyond it before the disks were lost.
TEST(ReplicatedFeedTest, SealAfterLostDisksBlocksUnlessSkipped) {
  for (const std::uint64_t entry_index : {0, 1, 5}) {
    FeedHarness harness(/*has_replication=*/true);
    harness.change_record("a");
    harness.seal_log("a", /*may_lack_entries=*/true);
    harness.start_consumer({.cursor = {{{harness.get_log("a"), {.entry_index = entry_index}}}}});
    harness.run_for(5s);
    EXPECT_FALSE(harness.reader->get_status().is_caught_up);
    EXPECT_THAT(harness.reader->get_status().blockers, Contains(HasSubstr("has lost its disks")));
    harness.restart_consumer({.skip_missing_records = true});
    harness.run_for(1s);
    EXPECT_TRUE(harness.reader->get_status().is_caught_up);
    EXPECT_TRUE(harness.reader->get_status().has_skipped_records);
  }
}

// Alice moves from a to b to c. Of a's log only a late snapshot remains, and c's link to b has expired.
TEST(ReplicatedFeedTest, LateSnapshotOfAnIdlePredecessorDoesNotLetLaterRecordsPass) {
  FeedHarness harness(/*has_replication=*/true);
  harness.limit_retention();
  harness.commit_orders("a", "alice", "v", /*is_copied=*/false);
  harness.commit_orders("b", "alice", "w", /*is_copied=*/false);
  harness.now += 1s;
  for (int index = 0; index < 50; ++index) harness.commit_orders("c", "alice", "x", /*is_copied=*/false);
  harness.now += 1s;
  for (int index = 0; index < 50; ++index) harness.commit_snapshot("a", /*is_copied=*/false);
  harness.start_consumer();
  harness.run_for(1s);
  EXPECT_THAT(harness.received["alice"], testing::MatchesRegex("wx{5,40}"));
}

TEST(ReplicatedFeedTest, UnconfirmedRecordBlocksUnlessSkipped) {
  FeedHarness harness(/*has_replication=*/true);
  const Incarnation log = harness.get_log("a");
  harness.commit_entry("a", {.term = 2 | storage::kUnconfirmedTermBit, .position = 1}, /*is_copied=*/true);
  harness.start_consumer();
  harness.run_for(5s);
  EXPECT_EQ(harness.reader->get_cursor().positions.at(log).entry_index, 0u);
  EXPECT_THAT(harness.reader->get_status().blockers, Contains(HasSubstr("has lost its disks")));
  harness.restart_consumer({.skip_missing_records = true});
  harness.run_for(1s);
  EXPECT_EQ(harness.reader->get_cursor().positions.at(log).entry_index, 1u);
}

// The predecessor lies behind more entries than the consumer buffers, and has the later commit time.
TEST(OneCopyFeedTest, RestartedConsumerOrdersLongBacklogWithoutClocks) {
  FeedHarness harness(/*has_replication=*/false);
  harness.nodes.at("a").now += 1h;
  harness.commit_orders("a", "alice", "a");
  harness.commit_orders("a", "bob", "a");
  harness.start_consumer();
  harness.run_for(1s);
  for (int index = 0; index < 40; ++index) harness.commit_orders("a", "bob", std::string(1000, 'x'));
  harness.commit_orders("a", "alice", "b");
  harness.commit_orders("b", "alice", "c");
  harness.restart_consumer();
  harness.run_for(30s);
  EXPECT_EQ(harness.received["alice"], "abc");
  EXPECT_THAT(harness.reader->get_status().blockers, testing::IsEmpty());
}

TEST(FeedSessionTest, RejectsInvalidRequests) {
  const std::pair<const char*, std::function<void(feed::FrameChannel&)>> test_cases[] = {
      {"no share", [](auto& channel) { channel.write_message(feed::Subscription{0, 0}); }},
      {"a reply", [](auto& channel) { channel.write_message(feed::Inventory{}); }},
      {"unbounded frame",
       [](auto& channel) {
         for (int index = 0; index < 2000; ++index) channel.write_byte(0xff);
       }},
  };
  FeedHarness harness(/*has_replication=*/false);
  for (const auto& [name, write_request] : test_cases) {
    feed::FrameChannel channel;
    write_request(channel);
    feed::FeedSession session(*harness.nodes.at("a").source, harness.nodes.at("a").consumers);
    session.get_channel().append_input(channel.get_output());
    EXPECT_FALSE(session.serve_requests({})) << name;
  }
}

TEST(FeedCursorTest, AcceptsSavedTextAndRejectsEveryTruncation) {
  const FeedCursor cursor{{{kLog, {12, 3, 10}}, {Incarnation{8}, {.is_complete = true}}}};
  const std::string text = format_feed_cursor(cursor);
  EXPECT_EQ(parse_feed_cursor("\xef\xbb\xbf" + text + "\r\n\r\n"), cursor);
  const FeedCursor skipping_cursor{{{kLog, {1, 0, 1, false, true, 7, {{3, 5}, {8, 9}}}}}, true, true};
  EXPECT_EQ(parse_feed_cursor(format_feed_cursor(skipping_cursor)), skipping_cursor);
  EXPECT_EQ(parse_feed_cursor(format_feed_cursor({})), FeedCursor{});
  for (std::size_t size = 0; size < text.size(); ++size)
    EXPECT_THROW(parse_feed_cursor(text.substr(0, size)), Error);
}

}  // namespace
}  // namespace hst
