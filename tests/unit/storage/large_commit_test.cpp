#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

TEST(LargeCommitTest, LargestBatchIsNotPartOfTheBacklog) {
  storage::journal::BatchQueue queue;
  for (const std::size_t size : {std::size_t{17} << 20, std::size_t{100}}) {
    Bytes items(size);
    queue.push_batch(items, storage::Urgency::kNormal);
  }
  EXPECT_EQ(queue.get_size(), 100);
}

// Recovery must return all of them, and small commits must still share a file.
TEST(LargeCommitTest, TableOfManyGenerationsMayExceedTheFileSize) {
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
  node.group->open_generation({kLog, 1}, 0, {"a"});
  node.append_each_byte({kLog, 1}, 0, text);
  EXPECT_LE(storage::journal::parse_file_numbers(node.disk.list_files()).back(), 8);
  node.restart_storage();
  const std::vector<storage::RecoveredGeneration> generations = node.group->take_recovered_generations();
  ASSERT_EQ(generations.size(), 1 + kGenerationCount);
  EXPECT_EQ(get_text(generations.front().entries), text);
}

}  // namespace
}  // namespace hst
