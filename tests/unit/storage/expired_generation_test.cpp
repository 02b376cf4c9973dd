// A generation whose first segments have expired, while the segment with its release is compacted.
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

TEST(ExpiredGenerationTest, ReplayReportsNoExpiredEntryAsMissing) {
  constexpr std::uint64_t kGenerationSize = 12;
  GroupHarness node;
  node.config.uncompacted_size = 0;
  node.config.retention_size = 8 * node.config.segment_size;
  node.restart_storage();
  bool has_expired_entries = false;
  for (std::uint64_t number = 0; number < 20; ++number) {
    node.write_closed_generation({kLog, number + 1}, number * kGenerationSize,
                                 std::string(kGenerationSize, 'x'));
    node.advance_time(std::chrono::seconds{1});
    const ReplaySummary summary = replay_cluster_logs({&node.disk}, [](const ReplayedRecord&) {});
    ASSERT_THAT(summary.damage, testing::IsEmpty()) << "generation " << number + 1;
    has_expired_entries |= summary.is_prefix_removed;
  }
  EXPECT_TRUE(has_expired_entries);
}

}  // namespace
}  // namespace hst
