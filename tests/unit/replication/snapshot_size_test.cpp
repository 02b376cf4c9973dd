// Logs whose sessions have much state. A member writes each snapshot in one commit.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "group_fixture.h"
#include "hst/error.h"

namespace hst::replication_test {
namespace {

struct LargeStateFixture : GroupFixture {
  using GroupFixture::GroupFixture;

  // Opens a session on node 0. Returns it if its state was committed.
  std::optional<OwnershipId> add_session(std::size_t state_size) {
    Process& process = cluster.get_process(0);
    const OwnershipId session = workload.open_connection(0);
    process.log->append_ownership_record(
        {session.connection, session.epoch, StateRecord{/*is_checkpoint=*/true, 1, Bytes(state_size)}});
    const std::uint64_t position = process.log->submit_batch();
    cluster.run_for(50ms);
    return process.committed_position >= position ? std::optional(session) : std::nullopt;
  }

  // Each commit is in one segment, which grows if the commit exceeds segment_size.
  std::size_t find_largest_file_size(std::size_t node_index) {
    std::size_t size = 0;
    for (const auto& [name, file] : cluster.get_disk(node_index).take_snapshot()) {
      if (name.ends_with(".segment")) size = std::max(size, file.bytes.size());
    }
    return size;
  }
};

// The sizes are those of production divided by 4096, so a commit may have 1 MiB.
TEST(SnapshotSizeTest, GrowingStateEndsTheLogBeforeACommitIsTooLarge) {
  constexpr std::size_t kStateSize = 16 << 10;
  LargeStateFixture group({.segment_size = 64 << 10, .max_snapshot_size = 768 << 10});
  TestCluster& cluster = group.cluster;
  std::vector<OwnershipId> sessions;
  while (sessions.size() < 200 && cluster.get_process(0).incarnation == group.ownership.incarnation) {
    const std::optional<OwnershipId> session = group.add_session(kStateSize);
    if (!session) break;
    sessions.push_back(*session);
  }
  EXPECT_GE(sessions.size(), 47);
  cluster.run_for(3s);
  group.restart_with_empty_disk(1);
  ASSERT_TRUE(group.wait_for_full_replication(30s)) << cluster.describe_statuses();
  for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
    EXPECT_LT(group.find_largest_file_size(index), 1 << 20) << "node " << index;

  Process& target = cluster.get_process(1);
  for (const OwnershipId& session : sessions) {
    const ResumeRequest request{session, Workload::kSecretHash, Epoch{2}};
    ResumeResult result = target.log->request_resume(request);
    for (int count = 0; count < 100 && std::holds_alternative<ResumePending>(result); ++count) {
      cluster.run_for(10ms);
      result = target.log->request_resume(request);
    }
    ASSERT_TRUE(std::holds_alternative<ResumeGranted>(result));
    EXPECT_EQ(std::get<ResumeGranted>(result).checkpoint.size(), kStateSize);
  }
}

// A larger snapshot and its generation would not fit into one commit of 4 GiB.
TEST(SnapshotSizeTest, MaxSnapshotSizeIsAtMostThreeGibibytes) {
  constexpr std::uint64_t kLimit = std::uint64_t{3} << 30;
  EXPECT_NO_THROW(TestCluster({.max_snapshot_size = kLimit}));
  for (const std::uint64_t size : {std::uint64_t{0}, kLimit + 1}) {
    EXPECT_THAT([&] { TestCluster({.max_snapshot_size = size}); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("at most 3 GiB")));
  }
}

// An open defect: the commits of all other logs on that disk wait for the whole snapshot.
TEST(ExpectedFailureTest, ChangeOfMembersWritesTheSnapshotInSeveralCommits) {
  LargeStateFixture group({.node_count = 4, .segment_size = 64 << 10});
  for (int count = 0; count < 32; ++count) ASSERT_TRUE(group.add_session(16 << 10));
  ASSERT_LT(group.find_largest_file_size(0), 256 << 10);
  group.cluster.set_drain_mark(group.members[1], true);
  group.cluster.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(group.find_largest_file_size(0), 256 << 10), "find_largest_file_size");
}

}  // namespace
}  // namespace hst::replication_test
