// retention_size on a node whose first segment has entries of an open generation.
#include <gtest/gtest-spi.h>

#include "group_fixture.h"

namespace hst::replication_test {
namespace {

// Node 0 has just lost the other members of its own log, and stores the commits of another owner.
struct BlockedRetentionFixture : GroupFixture {
  static constexpr std::uint64_t kSegmentSize = 64 << 10;
  static constexpr std::uint64_t kRetentionSize = 8 * kSegmentSize;
  // With the spare, and the segment whose start makes the first one due.
  static constexpr std::uint64_t kMaxSize = kRetentionSize + 2 * kSegmentSize;

  BlockedRetentionFixture()
      : GroupFixture({.node_count = 5, .segment_size = kSegmentSize, .retention_size = kRetentionSize}) {
    for (std::size_t index = 1; index < cluster.get_node_count(); ++index) {
      if (!is_member(index) && std::ranges::count(cluster.list_members(index), 0) > 0)
        ownership = workload.open_connection(index);
    }
    for (const std::size_t index : std::span(members).subspan(1)) cluster.kill_node(index);
  }

  // At 1 MB/s.
  void commit_orders(Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      workload.deliver_order(ownership, 10'000);
      cluster.run_for(10ms);
    }
    EXPECT_TRUE(workload.is_acknowledged(ownership));
  }

  // Without the chunks, whose retention is the controller's.
  std::uint64_t get_directory_size() {
    std::uint64_t size = 0;
    for (const auto& [name, image] : cluster.get_disk(0).take_snapshot())
      size += name.starts_with("chunk-") ? 0 : image.bytes.size();
    return size;
  }
};

TEST(BlockedRetentionTest, OwnerRewritesAGenerationThatItCannotClose) {
  BlockedRetentionFixture group;
  group.commit_orders(5s);
  group.cluster.run_for(2s);
  EXPECT_LE(group.get_directory_size(), group.kMaxSize);
}

// It shows an open defect, and fails once that is fixed.
TEST(ExpectedFailureTest, CommitsStayWithinRetentionSizeWhileAnOpenGenerationBlocksExpiry) {
  BlockedRetentionFixture group;
  group.commit_orders(1500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(group.get_directory_size(), group.kMaxSize), "get_directory_size");
}

}  // namespace
}  // namespace hst::replication_test
