#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

TEST(LargeSnapshotTest, SnapshotAboveTheRetentionSizeExpiresNoOrder) {
  GroupHarness node;
  node.config.retention_size = 16 * node.config.segment_size;
  node.restart_storage();
  node.write_closed_generation({kOtherLog, 1}, 0, "abc");
  const storage::GenerationId generation{kLog, 1};
  const storage::Entry snapshot{
      .term = 1, .kind = storage::kSnapshotEntryKind, .data = Bytes(2 * node.config.retention_size)};
  node.group->open_generation(generation, 0, {"a", "b", "c"});
  node.group->append_entry(generation, 0, view_entry(snapshot));
  node.append_each_byte(generation, 1, "defghijk");
  node.group->flush_changes();
  for (int start_count = 1; start_count <= 2; ++start_count) {
    node.advance_time(std::chrono::seconds{3});
    EXPECT_FALSE(node.group->poll_rewrite_request().has_value()) << start_count;
    EXPECT_EQ(node.read_text(kOtherLog), "abc") << start_count;
    node.restart_storage();
  }
}

}  // namespace
}  // namespace hst
