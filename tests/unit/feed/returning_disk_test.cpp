// Logs that return after a skip: session events, and disks that were absent while their nodes ran.
#include <gtest/gtest-spi.h>

#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

// Alice's session starts on a, moves over b to c, and ends. Only c is reachable during the skip.
struct ReturningSessionTest : testing::Test, FeedHarness {
  ReturningSessionTest() : FeedHarness(/*has_replication=*/true) {}

  std::string collect_events(std::string_view orders) {
    for (const std::string& name : names) commit_orders(name, "alice", orders, /*is_copied=*/false);
    commit_orders("a", "bob", "x", /*is_copied=*/false);
    const Stream& stream = streams.at("alice");
    storage::Entry end{.position = ++end_positions[stream.position.incarnation]};
    storage::encode_record(
        {ConnectionId{storage::compute_checksum(to_bytes("alice"))}, stream.epoch,
         SessionRecord{SessionRecord::Kind::kEnd, "alice", StreamOffset{stream.text.size()}}},
        end.data);
    commit_entry("c", std::move(end), /*is_copied=*/false);

    std::string events;
    const auto add_event = [&](const SessionEvent& event) {
      events += (event.kind == SessionEvent::Kind::kEnd ? "-" : "+") + std::string(event.account);
    };
    nodes.at("a").is_paused = nodes.at("b").is_paused = true;
    start_consumer({.skip_missing_records = true, .event_callback = add_event});
    run_for(5s);
    nodes.at("a").is_paused = nodes.at("b").is_paused = false;
    restart_consumer({.event_callback = add_event});
    run_for(2s);
    EXPECT_TRUE(reader->is_caught_up());
    reader.reset();
    return events;
  }
};

TEST_F(ReturningSessionTest, StartDoesNotFollowLaterRecords) { EXPECT_EQ(collect_events("v"), "-alice+bob"); }

TEST_F(ReturningSessionTest, StartDoesNotFollowTheEndAtTheSameOffset) {
  EXPECT_EQ(collect_events(""), "-alice+bob");
}

struct ReturningDiskTest : testing::Test, FeedHarness {
  ReturningDiskTest() : FeedHarness(/*has_replication=*/false) {
    other_disk.try_emplace("a", "a", random()).first->second.restart_log();
  }

  // Exchanges the disk of node a, and the process on it, for the other one.
  void swap_disk() {
    disconnect_node("a");
    auto previous = nodes.extract("a");
    nodes.insert(other_disk.extract("a"));
    other_disk.insert(std::move(previous));
  }

  void run_consumer(bool skips_missing_records) {
    const FeedOptions options{.skip_missing_records = skips_missing_records};
    reader ? restart_consumer(options) : start_consumer(options);
    run_for(2s);
  }

  // The first run skips node a, which then returns with the other disk, and later with its own.
  void skip_unknown_disk() {
    nodes.at("a").is_paused = true;
    run_consumer(/*skips_missing_records=*/true);
    run_for(3s);
    nodes.at("a").is_paused = false;
    for (int run = 0; run < 2; ++run) {
      swap_disk();
      run_consumer(/*skips_missing_records=*/true);
    }
    EXPECT_TRUE(reader->is_caught_up());
  }

  void make_skip_final() {
    commit_orders("a", "alice", "u");
    run_consumer(/*skips_missing_records=*/false);
    commit_orders("a", "alice", "v");
    commit_orders("b", "alice", "w");
    swap_disk();
    run_consumer(/*skips_missing_records=*/true);
    FeedCursor cursor = reader->get_cursor();
    ASSERT_TRUE(cursor.overtaking_offsets);
    for (std::uint64_t connection = 1; connection <= 4096; ++connection)
      cursor.overtaking_offsets->emplace(ConnectionId{connection}, StreamOffset{1});
    start_consumer({.cursor = cursor});
    run_for(2s);
    EXPECT_FALSE(reader->get_cursor().overtaking_offsets);
  }

  std::map<std::string, Node> other_disk;
};

TEST_F(ReturningDiskTest, OnlyTheOvertakenRecordsAreDropped) {
  commit_orders("a", "alice", "u");
  run_consumer(/*skips_missing_records=*/false);
  commit_orders("a", "alice", "v");
  commit_orders("a", "bob", "x");
  commit_orders("b", "alice", "w");
  swap_disk();
  run_consumer(/*skips_missing_records=*/true);
  swap_disk();
  run_consumer(/*skips_missing_records=*/true);
  EXPECT_EQ(received["alice"], "uw");
  EXPECT_EQ(received["bob"], "x");
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_F(ReturningDiskTest, OrderHoldsIfALaterRunWithoutTheOptionOvertakes) {
  commit_orders("a", "alice", "u");
  run_consumer(/*skips_missing_records=*/false);
  commit_orders("a", "alice", "v");
  swap_disk();
  run_consumer(/*skips_missing_records=*/true);
  commit_orders("b", "alice", "w");
  run_consumer(/*skips_missing_records=*/false);
  swap_disk();
  run_consumer(/*skips_missing_records=*/true);
  EXPECT_EQ(received["alice"], "uw");
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_F(ReturningDiskTest, OrderHoldsIfTheConsumerHasNeverSeenTheDisk) {
  for (const char* name : {"c", "a", "b"}) commit_orders(name, "alice", name);
  commit_orders("a", "bob", "x");
  swap_disk();
  run_consumer(/*skips_missing_records=*/true);
  run_consumer(/*skips_missing_records=*/false);
  swap_disk();
  run_consumer(/*skips_missing_records=*/true);
  EXPECT_EQ(received["alice"], "cb");
  EXPECT_EQ(received["bob"], "x");
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_F(ReturningDiskTest, SkipBecomesFinalWhenTheOffsetsExceedTheirLimit) {
  ASSERT_NO_FATAL_FAILURE(make_skip_final());
  const auto reports_skip = [&] {
    run_consumer(/*skips_missing_records=*/false);
    return reader->get_status().has_skipped_records;
  };
  EXPECT_FALSE(reports_skip());
  swap_disk();
  EXPECT_TRUE(reports_skip());
  EXPECT_FALSE(reports_skip());
  commit_orders("b", "alice", "x");
  run_consumer(/*skips_missing_records=*/true);
  EXPECT_EQ(received["alice"], "uwx");
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_F(ReturningDiskTest, NextRunReportsAReturnThatFollowedAnotherSkip) {
  ASSERT_NO_FATAL_FAILURE(make_skip_final());
  ASSERT_TRUE(reader->get_status().has_skipped_records);
  swap_disk();
  run_for(2s);
  run_consumer(/*skips_missing_records=*/false);
  EXPECT_TRUE(reader->get_status().has_skipped_records);
}

TEST_F(ReturningDiskTest, CursorAheadOfARestoredDiskIsReportedAfterTheAnnouncedLastRecord) {
  commit_orders("a", "alice", "u");
  run_consumer(/*skips_missing_records=*/false);
  nodes.at("a").session->announce_last_record();
  run_for(100ms);
  nodes.at("a").is_paused = true;
  disconnect_node("a");
  run_for(5s);
  swap_disk();
  const auto has_blocker = testing::Contains(testing::HasSubstr("older than the cursor"));
  run_for(1s);
  EXPECT_THAT(reader->get_status().blockers, has_blocker);
  run_consumer(/*skips_missing_records=*/false);
  EXPECT_THAT(reader->get_status().blockers, has_blocker);
  EXPECT_FALSE(reader->is_caught_up());
  run_consumer(/*skips_missing_records=*/true);
  run_consumer(/*skips_missing_records=*/false);
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_F(ReturningDiskTest, NewNodeWithTheNameOfARemovedOneDoesNotBlock) {
  commit_orders("a", "alice", "u");
  run_consumer(/*skips_missing_records=*/false);
  nodes.at("a").session->announce_last_record();
  run_for(100ms);
  nodes.at("a").is_paused = true;
  reader->set_nodes({{"b"}, {"c"}}, now);
  run_for(1s);
  const FeedCursor cursor = reader->get_cursor();
  reader.reset();
  swap_disk();
  start_consumer({.cursor = cursor});
  run_for(2s);
  EXPECT_TRUE(reader->is_caught_up());
  EXPECT_FALSE(reader->get_status().has_skipped_records);
}

TEST_F(ReturningDiskTest, OrderHoldsIfASkippedNodeFirstReturnsWithoutItsDisk) {
  for (const char* name : {"c", "a", "b"}) commit_orders(name, "alice", name);
  skip_unknown_disk();
  EXPECT_EQ(received["alice"], "cb");
}

using ReturningDiskExpectedFailureTest = ReturningDiskTest;

// It shows an open defect, and fails once that is fixed. The consumer has seen neither the disk nor a gap.
TEST_F(ReturningDiskExpectedFailureTest, OrderHoldsIfAnUnknownDiskHasAConnectionsFirstRecords) {
  for (const char* name : {"a", "b"}) commit_orders(name, "alice", name);
  skip_unknown_disk();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(received["alice"], "b"), "\"ba\"");
}

// It shows an open defect, and fails once that is fixed. The first run sees a backup without the order.
TEST_F(ReturningDiskExpectedFailureTest, ReturnAfterAFinalSkipIsReportedDespiteAnOlderBackup) {
  FeedCursor cursor;
  cursor.positions[nodes.at("a").get_source().get_incarnation()] = {.is_complete = true,
                                                                    .is_abandoned = true};
  start_consumer({.cursor = cursor});
  run_for(2s);
  commit_orders("a", "alice", "v");
  run_consumer(/*skips_missing_records=*/false);
  EXPECT_EQ(received["alice"], "");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reader->get_status().has_skipped_records), "has_skipped_records");
}

}  // namespace
}  // namespace hst
