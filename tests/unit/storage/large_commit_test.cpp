#include "storage/batch_queue.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

TEST(LargeCommitTest, LargestBatchIsNotPartOfTheBacklog) {
  storage::BatchQueue queue(storage::BatchKind::kItems, Duration::zero());
  for (const std::size_t size : {std::size_t{17} << 20, std::size_t{100}}) {
    storage::BatchBuffer buffer;
    buffer.append_bytes(Bytes(size));
    queue.push_batch(storage::BatchKind::kItems, buffer, storage::Urgency::kNormal);
  }
  EXPECT_EQ(queue.get_size(), 100);
}

// Recovery must return all of them, and small commits must still share a segment.
TEST(LargeCommitTest, CheckpointOfManyGenerationsMayExceedTheSegmentSize) {
  constexpr std::uint64_t kGenerationCount = 2000;
  GroupHarness node;
  node.restart_storage();
  for (std::uint64_t number = 1; number <= kGenerationCount; ++number) {
    const storage::GenerationId id{Incarnation{100 + number}, 1};
    node.group->open_generation(id, 0, {"a", "b", "c"});
    node.group->save_state(id, Bytes(100));
  }
  ASSERT_GT(100 * kGenerationCount, node.config.segment_size);
  node.group->flush_changes();
  const std::string text(200, 'x');
  node.write_closed_generation({kLog, 1}, 0, text);
  EXPECT_LE(storage::parse_segment_numbers(node.disk.list_files()).size(), 6);
  node.restart_storage();
  EXPECT_EQ(node.group->take_recovered_generations().size(), kGenerationCount);
  EXPECT_EQ(node.read_text(kLog), text);
}

}  // namespace
}  // namespace hst
