// retention_size on a node whose oldest journal file has entries of an open generation.
#include "group_fixture.h"

namespace hst::replication_test {
namespace {

// Node 0 has just lost the other members of its own log, and stores the commits of another owner.
struct BlockedRetentionFixture : GroupFixture {
  static constexpr std::uint64_t kSegmentSize = 64 << 10;
  static constexpr std::uint64_t kRetentionSize = 8 * kSegmentSize;
  // With the journal's next file, and the span that makes the oldest one due.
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

  std::uint64_t get_directory_size() {
    std::uint64_t size = 0;
    for (const auto& [name, image] : cluster.get_disk(0).take_snapshot()) size += image.bytes.size();
    return size;
  }
};

TEST(BlockedRetentionTest, CommitsStayWithinRetentionSizeWhileAnotherLogHasNoQuorum) {
  BlockedRetentionFixture group;
  for (int step = 0; step < 500; ++step) {
    group.commit_orders(10ms);
    ASSERT_LE(group.get_directory_size(), group.kMaxSize) << step;
  }
  EXPECT_GE(group.get_directory_size(), group.kRetentionSize * 3 / 4);
}

}  // namespace
}  // namespace hst::replication_test
