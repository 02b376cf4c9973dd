// Entries that a node has lost are reported by its replay and by the feed.
#include "tests/unit/feed/feed_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

TEST(LostEntriesTest, DamagedEndOfAOneCopyLogBlocksUnlessSkipped) {
  FeedHarness harness(/*has_replication=*/false);
  FeedHarness::Node& node = harness.nodes.at("a");
  for (int index = 0; index < 50; ++index) harness.commit_orders("a", "alice", "x");
  node.log.reset();
  const std::vector<std::uint64_t> numbers = storage::parse_segment_numbers(node.disk.list_files());
  for (const std::uint64_t number : std::span(numbers).last(3))
    node.disk.remove_file(storage::get_segment_name(number));
  // The second restart finds the first one's verdict in a segment that it does not scan.
  node.config.recovery_size = 1;
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    harness.restart_node("a");
    for (int index = 0; index < 50; ++index) harness.commit_orders("a", "bob", "y");
    harness.start_consumer();
    harness.run_for(2s);
    EXPECT_FALSE(harness.reader->is_caught_up());
    EXPECT_THAT(harness.reader->get_status().blockers, Contains(HasSubstr("no reachable node holds entry")));
  }
  harness.restart_consumer({.skip_missing_records = true});
  harness.run_for(2s);
  EXPECT_TRUE(harness.reader->is_caught_up());
  EXPECT_TRUE(harness.reader->get_status().has_skipped_records);
}

TEST(LostEntriesTest, CursorBeyondTheRestoredEndOfAOneCopyLogBlocksUnlessSkipped) {
  for (const std::string_view lost_orders : {"x", "xyz"}) {
    SCOPED_TRACE(lost_orders);
    FeedHarness harness(/*has_replication=*/false);
    FeedHarness::Node& node = harness.nodes.at("a");
    harness.commit_orders("a", "alice", "v");
    const sim::MemoryDisk::Snapshot snapshot = node.disk.take_snapshot();
    for (const char& order : lost_orders) harness.commit_orders("a", "alice", {&order, 1});
    harness.start_consumer();
    harness.run_for(1s);
    harness.disconnect_node("a");
    node.log.reset();
    node.disk.restore_snapshot(snapshot);
    harness.restart_node("a");
    harness.restart_consumer();
    harness.run_for(2s);
    EXPECT_FALSE(harness.reader->is_caught_up());
    EXPECT_THAT(harness.reader->get_status().blockers, Contains(HasSubstr("the cursor is beyond its end")));
    harness.restart_consumer({.skip_missing_records = true});
    harness.run_for(2s);
    EXPECT_TRUE(harness.reader->is_caught_up());
    EXPECT_TRUE(harness.reader->get_status().has_skipped_records);
  }
}

TEST(LostEntriesTest, ReplayDoesNotTakeDeletedSegmentsForExpiredOnes) {
  FeedHarness harness(/*has_replication=*/true);
  FeedHarness::Node& node = harness.nodes.at("a");
  for (int index = 0; index < 50; ++index) harness.commit_orders("a", "alice", "x");
  for (const std::uint64_t number : {1, 2}) node.disk.remove_file(storage::get_segment_name(number));
  const ReplaySummary summary = replay_delivery_log(node.disk, [](const ReplayedRecord&) {});
  EXPECT_FALSE(summary.is_prefix_removed);
  EXPECT_THAT(summary.uncertain_ends, Contains(HasSubstr("entries [0, ")));
}

TEST(LostEntriesTest, DeletedFirstSegmentsOfOneCopyAreMissingAndExpiredOnesAreNot) {
  // They end within the first incarnation, with it, and within the second.
  for (std::size_t deleted_count = 1; deleted_count <= 6; ++deleted_count) {
    SCOPED_TRACE(deleted_count);
    FeedHarness harness(/*has_replication=*/false);
    FeedHarness::Node& node = harness.nodes.at("a");
    for (int restart_count = 0; restart_count < 3; ++restart_count) {
      for (int index = 0; index < 14; ++index) harness.commit_orders("a", "alice", "x");
      harness.restart_node("a");
    }
    const auto is_complete = [&] {
      harness.restart_node("a");
      harness.start_consumer();
      harness.run_for(2s);
      EXPECT_EQ(replay_text(node.disk).damage.empty(), harness.reader->is_caught_up());
      return harness.reader->is_caught_up();
    };
    const auto list_numbers = [&] { return storage::parse_segment_numbers(node.disk.list_files()); };
    node.config.retention_size = (list_numbers().size() - deleted_count) * node.config.segment_size;
    harness.restart_node("a");
    node.config.retention_size = DeliveryLogConfig{}.retention_size;
    ASSERT_GT(list_numbers().front(), 1);
    EXPECT_TRUE(is_complete());
    node.disk.remove_file(storage::get_segment_name(list_numbers().front()));
    EXPECT_FALSE(is_complete());
  }
}

TEST(LostEntriesTest, ReplayReportsALossySeal) {
  for (const bool may_lack_entries : {false, true}) {
    FeedHarness harness(/*has_replication=*/true);
    harness.commit_entry("a",
                         {.kind = replication::kCommandEntryKind,
                          .data = replication::encode_command(replication::SealCommand{may_lack_entries})},
                         /*is_copied=*/false);
    harness.restart_node("a");
    const ReplaySummary summary =
        replay_delivery_log(harness.nodes.at("a").disk, [](const ReplayedRecord&) {});
    EXPECT_THAT(summary.uncertain_ends,
                Contains(HasSubstr("has lost its disks")).Times(may_lack_entries ? 1 : 0));
  }
}

}  // namespace
}  // namespace hst
