// What a consumer takes from the controller's records: which logs exist, where they end, and what has
// expired.
#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

struct LogRecordTest : testing::Test, FeedHarness {
  LogRecordTest() : FeedHarness(/*has_replication=*/true) {}

  void add_earlier_starts(int start_count) {
    for (int index = 0; index < start_count; ++index) {
      commit_orders("a", "alice", "x");
      restart_node("a");
    }
  }
  void run_consumer(const FeedOptions& options = {}) {
    reader ? restart_consumer(options) : start_consumer(options);
    run_for(3s);
  }
  // The last run is blocked until one run skips.
  void expect_blocker_until_skip(const std::string& text) {
    EXPECT_FALSE(reader->is_caught_up());
    EXPECT_THAT(reader->get_status().blockers, Contains(HasSubstr(text)));
    run_consumer({.skip_missing_records = true});
    EXPECT_TRUE(reader->get_status().has_skipped_records);
    run_consumer();
    EXPECT_TRUE(reader->is_caught_up());
    EXPECT_THAT(reader->get_status().blockers, testing::IsEmpty());
  }
};

TEST(EarlierStartsTest, AddNothingToTheCursorTheTableOrTheTraffic) {
  const auto measure_cost = [](int start_count) {
    FeedHarness harness(/*has_replication=*/true);
    for (int index = 0; index <= start_count; ++index) {
      harness.restart_node("a");
      harness.commit_orders("a", "alice", "x");
    }
    harness.start_consumer();
    harness.run_for(10s);
    EXPECT_EQ(harness.reader->get_log_count(), harness.names.size());
    harness.restart_consumer();
    harness.run_for(1s);
    EXPECT_EQ(harness.reader->get_log_count(), harness.names.size());
    EXPECT_TRUE(harness.reader->is_caught_up());
    harness.received_size = 0;
    for (int index = 0; index < 10; ++index) {
      harness.commit_orders("b", "bob", "y");
      harness.run_for(1s);
    }
    EXPECT_EQ(harness.received, harness.get_committed_texts());
    return std::pair(harness.reader->get_cursor().positions.size(), harness.received_size);
  };
  const auto [expected_position_count, expected_size] = measure_cost(0);
  const auto [position_count, size] = measure_cost(500);
  EXPECT_EQ(position_count, expected_position_count);
  EXPECT_LE(size, expected_size * 21 / 20);  // The logs' random IDs differ in size.
}

TEST_F(LogRecordTest, LogsThatFinishWhileTheConsumerIsDownAreReadOnce) {
  for (int run = 0; run < 3; ++run) {
    add_earlier_starts(3);
    run_consumer();
    EXPECT_EQ(received, get_committed_texts());
    EXPECT_THAT(reader->get_cursor().positions, testing::IsEmpty());
  }
}

TEST_F(LogRecordTest, OpenLogWithARepeatedSerialIsRead) {
  add_earlier_starts(3);
  run_consumer();
  change_record("b").serial = 1;
  commit_orders("b", "bob", "y");
  run_consumer();
  EXPECT_EQ(received, get_committed_texts());
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_F(LogRecordTest, FinishedLogWithARepeatedSerialBlocksUnlessSkipped) {
  add_earlier_starts(3);
  run_consumer();
  change_record("b").serial = 1;
  commit_orders("b", "bob", "y");
  restart_node("b");
  run_consumer();
  expect_blocker_until_skip("other finished logs");
  EXPECT_EQ(received["alice"], "xxx");
}

TEST_F(LogRecordTest, FinishedLogIsNotReadAgainFromARolledBackStore) {
  add_earlier_starts(3);
  run_consumer();
  LogRecord& record = records.begin()->second;
  record.state = LogState::kOpen;
  is_verified = false;
  run_consumer({.skip_missing_records = true});
  EXPECT_FALSE(reader->is_caught_up());
  record.state = LogState::kFinished;
  changed_logs.insert(record.log);
  is_verified = true;
  run_for(1s);
  EXPECT_TRUE(reader->is_caught_up());
  EXPECT_FALSE(reader->get_status().has_skipped_records);
  EXPECT_EQ(received["alice"], "xxx");
}

TEST_F(LogRecordTest, UnreachableNodesMatterOnlyIfARecordNamesThem) {
  commit_orders("a", "alice", "x", /*is_copied=*/false);
  nodes.at("b").is_paused = nodes.at("c").is_paused = true;
  run_consumer();
  EXPECT_TRUE(reader->is_caught_up());
  commit_orders("b", "bob", "y", /*is_copied=*/false);
  run_consumer();
  EXPECT_FALSE(reader->is_caught_up());
  EXPECT_THAT(reader->get_status().blockers, Contains(HasSubstr("no reachable node holds it")));
}

TEST_F(LogRecordTest, UnverifiedRecordsAreReadButAreNotComplete) {
  commit_orders("a", "alice", "x");
  is_verified = false;
  run_consumer();
  EXPECT_EQ(received["alice"], "x");
  EXPECT_FALSE(reader->is_caught_up());
  EXPECT_THAT(reader->get_status().blockers, Contains(HasSubstr("has not verified")));
}

TEST_F(LogRecordTest, RunningConsumerFollowsAndCompletesLogsWithoutAController) {
  commit_orders("a", "alice", "x");
  commit_orders("b", "bob", "x");
  run_consumer();
  is_controller_running = false;
  const Incarnation log = get_log("a");
  commit_orders("a", "alice", "y");
  seal_log("a");
  commit_orders("b", "alice", "z");
  commit_orders("c", "carol", "w");
  run_for(1s);
  EXPECT_EQ(received["alice"], "xyz");
  EXPECT_TRUE(reader->get_cursor().positions.at(log).is_complete);
  EXPECT_THAT(reader->get_status().blockers, Contains(HasSubstr("no controller has sent its record")));
  is_controller_running = true;
  run_for(1s);
  EXPECT_EQ(received, get_committed_texts());
}

TEST_F(LogRecordTest, EmptyLogThatVanishesDoesNotBlock) {
  nodes.at("c").open_copies[get_log("c")] = {.generation = 1, .voter_count = 3, .end_index = 1};
  commit_orders("a", "alice", "x");
  // A stored cursor can name such a log too.
  start_consumer({.cursor = {{{kLog, {}}}}});
  run_for(1s);
  nodes.at("c").open_copies.erase(get_log("c"));
  restart_node("c");
  run_consumer();
  EXPECT_TRUE(reader->is_caught_up());
  EXPECT_EQ(reader->get_cursor().positions.size(), 1);
}

TEST_F(LogRecordTest, StoredCursorWithEndedLogsContinuesAndShrinks) {
  const Incarnation ended_log = get_log("a");
  add_earlier_starts(1);
  commit_orders("a", "alice", "yz");
  // The entry begins with an activation. The last log's writer had announced its end, and was removed.
  start_consumer({.cursor = {{{ended_log, {.is_complete = true}},
                              {get_log("a"), {.record_index = 2}},
                              {kLog, {.entry_index = 4, .final_writer_hash = 1}}}}});
  run_for(1s);
  EXPECT_EQ(received["alice"], "z");
  EXPECT_TRUE(reader->is_caught_up());
  EXPECT_FALSE(reader->get_cursor().positions.contains(ended_log));
}

TEST(ExpiredEndTest, BlocksOnlyIfARecordIsUnread) {
  for (const bool has_replication : {false, true}) {
    for (const bool has_unread_record : {false, true}) {
      FeedHarness harness(has_replication);
      harness.commit_orders("a", "alice", "v");
      harness.start_consumer();
      harness.run_for(1s);
      if (has_unread_record) harness.commit_orders("a", "alice", "w");
      harness.commit_snapshot("b", /*is_copied=*/true);
      for (const char* name : {"a", "b"}) {
        const Incarnation log = harness.get_log(name);
        harness.restart_node(name);
        harness.raise_floor(log, harness.end_indexes[log]);
      }
      harness.restart_consumer();
      harness.run_for(1s);
      EXPECT_EQ(harness.reader->is_caught_up(), !has_unread_record);
      EXPECT_THAT(harness.reader->get_status().blockers,
                  Contains(HasSubstr("retention has removed")).Times(has_unread_record ? 1 : 0));
      EXPECT_FALSE(harness.reader->get_status().has_skipped_records);
    }
  }
}

TEST_F(LogRecordTest, NewConsumerPassesALogWhoseFloorIsBeyondItsEnd) {
  commit_orders("a", "alice", "x");
  seal_log("a");
  change_record("a").end_position.reset();
  raise_floor(get_log("a"), 10);
  commit_orders("b", "bob", "y");
  run_consumer();
  EXPECT_THAT(received, testing::ElementsAre(testing::Pair("bob", "y")));
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_F(LogRecordTest, OpenLogOfWhichOnlyChunksAreLeftBlocksUnlessSkipped) {
  commit_orders("a", "alice", "x", /*is_copied=*/false);
  nodes.at("a").open_copies.clear();
  nodes.at("a").start_process(/*is_converted=*/false);
  run_consumer();
  EXPECT_EQ(received["alice"], "x");
  expect_blocker_until_skip("its later entries are missing on every node");
}

TEST_F(LogRecordTest, EntryAboveTheFloorThatNoNodeHoldsIsLostAndNotExpired) {
  for (const char* text : {"x", "y", "z"}) commit_orders("a", "alice", text, /*is_copied=*/false);
  storage::ChunkStore& chunks = *nodes.at("a").chunks;
  chunks.remove_chunk(chunks.get_catalog().find_chunk(get_log("a"), 0).value());
  run_consumer();
  expect_blocker_until_skip("no reachable node holds entry 0");
  EXPECT_EQ(received["alice"], "yz");
}

TEST_F(LogRecordTest, LinkIntoAnUnreachableSealedLogBlocksUnlessSkipped) {
  commit_orders("a", "alice", "x", /*is_copied=*/false);
  commit_orders("b", "alice", "y", /*is_copied=*/false);
  seal_log("a");
  nodes.at("a").is_paused = true;
  run_consumer();
  expect_blocker_until_skip("its group has the unreachable nodes a");
  nodes.at("a").is_paused = false;
  run_consumer();
  EXPECT_EQ(received["alice"], "y");
}

TEST_F(LogRecordTest, DamagedChunkIsReadFromAnotherHolderOrReported) {
  for (const char* text : {"x", "y", "z"}) commit_orders("a", "alice", text);
  const auto damage_entry = [&](const std::string& name, std::uint64_t index) {
    Node& node = nodes.at(name);
    const storage::ChunkInfo chunk = node.chunks->get_catalog().find_chunk(get_log("a"), index).value();
    node.disk.fail_reads_at(format_chunk_name(chunk), chunk.file_size - 1);
  };
  for (const char* name : {"a", "b"}) damage_entry(name, 0);
  for (const std::string& name : names) damage_entry(name, 1);
  run_consumer();
  expect_blocker_until_skip("no reachable node holds entry 1");
  EXPECT_EQ(received["alice"], "xz");
}

// Such a cursor is evidence of a loss that the members could not detect.
TEST_F(LogRecordTest, CursorBeyondThePositionOfASealBlocksUnlessSkipped) {
  commit_orders("a", "alice", "x");
  seal_log("a");
  start_consumer({.cursor = {{{get_log("a"), {.entry_index = 2, .committed_position = 2}}}}});
  run_for(2s);
  expect_blocker_until_skip("the cursor is beyond its end");
}

}  // namespace
}  // namespace hst
