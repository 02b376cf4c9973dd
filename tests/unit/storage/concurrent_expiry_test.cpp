// Retention that removes entries from later segments while replay reads them.
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

// The node has `backlog_count` old entries of its own log behind newer ones of another, which keep the first
// segment. It stores `new_count` more during the read.
void expect_read_again(std::uint64_t backlog_count, std::uint64_t new_count) {
  GroupHarness node;
  node.config = {.segment_size = 16 << 10, .retention_size = 128 << 10};
  node.restart_storage();
  // The entry at `index` is from second `index`.
  const auto write_copies = [&](Incarnation log, const std::string& owner_name, storage::IndexRange range) {
    node.group->add_log_facts(log, {owner_name}, 0);
    for (std::uint64_t index = range.begin; index < range.end; ++index) {
      storage::Entry entry = make_entry(std::string(1000, 'x'));
      entry.time = SystemTime{std::chrono::seconds{index}};
      node.group->append_copy({log, 1}, index, view_entry(entry));
      node.group->flush_changes();
      node.advance_time(std::chrono::milliseconds{10});
    }
  };
  write_copies(kOtherLog, "b", {1000, 1012});
  write_copies(kLog, node.name, {0, backlog_count});
  std::vector<std::uint64_t> indexes;
  const ReplaySummary summary = replay_delivery_log(node.disk, [&](const ReplayedRecord& record) {
    if (indexes.empty()) write_copies(kOtherLog, "b", {1012, 1012 + new_count});
    indexes.push_back(record.entry_index);
  });
  ASSERT_LT(indexes.size(), backlog_count);
  EXPECT_THAT(summary.damage, testing::IsEmpty());
  EXPECT_THAT(summary.uncertain_ends, testing::Contains(testing::HasSubstr("read again")));
}

TEST(ConcurrentExpiryTest, ExpiryAfterTheScannedSegmentsIsNoDamage) {
  expect_read_again(/*backlog_count=*/45, /*new_count=*/20);
}

TEST(ConcurrentExpiryTest, ExpiryWithinTheScannedSegmentsLeavesNoSilentGap) {
  expect_read_again(/*backlog_count=*/52, /*new_count=*/9);
}

}  // namespace
}  // namespace hst
