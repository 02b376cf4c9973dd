// Logs that return after a skip: session events, and disks that were absent while their nodes ran.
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
    other_disk.try_emplace("a", "a", random()).first->second.start_process(/*is_converted=*/true);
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
  swap_disk();
  commit_orders("b", "alice", "x");
  run_consumer(/*skips_missing_records=*/true);
  EXPECT_EQ(received["alice"], "uwx");
  EXPECT_TRUE(reader->is_caught_up());
}

TEST_F(ReturningDiskTest, OrderHoldsIfASkippedNodeFirstReturnsWithoutItsDisk) {
  for (const char* name : {"c", "a", "b"}) commit_orders(name, "alice", name);
  skip_unknown_disk();
  EXPECT_EQ(received["alice"], "cb");
}

TEST_F(ReturningDiskTest, OrderHoldsIfAnUnknownDiskHasAConnectionsFirstRecords) {
  for (const char* name : {"a", "b"}) commit_orders(name, "alice", name);
  skip_unknown_disk();
  EXPECT_EQ(received["alice"], "b");
}

}  // namespace
}  // namespace hst
