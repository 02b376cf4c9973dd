#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

// A node with three orders in kOtherLog, whose members of kLog then change repeatedly.
struct SnapshotHarness : GroupHarness {
  explicit SnapshotHarness(std::uint64_t uncompacted_segment_count) {
    config.segment_size = 64 << 10;
    config.retention_size = 4 * config.segment_size;
    config.uncompacted_size = uncompacted_segment_count * config.segment_size;
    restart_storage();
    write_closed_generation({kOtherLog, 1}, 0, "abc");
  }

  std::uint64_t get_snapshot_size() const { return 2 * config.retention_size; }

  void replace_generation() {
    const storage::GenerationId id{kLog, ++generation_count};
    const storage::Entry snapshot{
        .term = 1, .kind = storage::kSnapshotEntryKind, .data = Bytes(get_snapshot_size())};
    group->open_generation(id, id.number - 1, {"a", "b", "c"});
    group->append_entry(id, id.number - 1, view_entry(snapshot));
    group->release_generation({kLog, id.number - 1});
    group->flush_changes();
    group->mark_committed(id, id.number);
    group->flush_changes();
    advance_time(std::chrono::seconds{3});
  }

  std::uint64_t generation_count = 0;
};

TEST(ClosedSnapshotTest, ChangesOfMembersExpireNoOrderAndUseBoundedSpace) {
  for (const std::uint64_t uncompacted_segment_count : {1, 32}) {
    SCOPED_TRACE(uncompacted_segment_count);
    SnapshotHarness node(uncompacted_segment_count);
    for (int change_count = 1; change_count <= 12; ++change_count) {
      node.replace_generation();
      ASSERT_EQ(node.read_text(kOtherLog), "abc") << change_count;
      EXPECT_LE(node.group->get_statistics().retained_size,
                node.config.retention_size + node.config.uncompacted_size + 2 * node.get_snapshot_size());
    }
    node.restart_storage();
    node.advance_time(std::chrono::seconds{3});
    EXPECT_EQ(node.read_text(kOtherLog), "abc");
  }
}

TEST(ClosedSnapshotTest, SnapshotThatWasCompactedWhileOpenIsFreedAfterRestart) {
  SnapshotHarness node(/*uncompacted_segment_count=*/0);
  node.replace_generation();
  node.restart_storage();
  node.group->release_generation({kLog, 1});
  node.group->flush_changes();
  node.restart_storage();
  node.advance_time(std::chrono::seconds{3});
  EXPECT_EQ(node.read_text(kOtherLog), "abc");
  EXPECT_LE(node.group->get_statistics().retained_size, node.config.retention_size);
}

TEST(ClosedSnapshotTest, NewerOrdersStillExpireOlderOnes) {
  SnapshotHarness node(/*uncompacted_segment_count=*/1);
  for (int change_count = 0; change_count < 3; ++change_count) node.replace_generation();
  node.group->release_generation({kLog, node.generation_count});
  const storage::Entry order = make_entry(std::string(node.config.segment_size / 2, 'x'));
  for (std::uint64_t index = 3; index < 23; ++index) {
    node.group->open_generation({kOtherLog, index}, index, {"a", "b", "c"});
    node.group->append_entry({kOtherLog, index}, index, view_entry(order));
    node.group->mark_committed({kOtherLog, index}, index + 1);
    node.group->release_generation({kOtherLog, index});
    node.group->flush_changes();
    node.advance_time(std::chrono::seconds{1});
  }
  EXPECT_EQ(node.read_text(kOtherLog), "");
  EXPECT_LE(node.group->get_statistics().retained_size, node.config.retention_size);
}

}  // namespace
}  // namespace hst
