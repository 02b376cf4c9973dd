// What a start removes when the disk is full, or nearly so.
#include "hst/log_space.h"
#include "storage/forwarding_file_system.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

// While `is_full` is set, it creates no file, like XFS. The removal of a chunk clears that.
struct FullFileSystem final : storage::ForwardingFileSystem {
  using ForwardingFileSystem::ForwardingFileSystem;

  std::unique_ptr<LogFile> create_file(const std::string& name) override {
    if (is_full) throw Error(ErrorKind::kStorage, "no space for " + name);
    return ForwardingFileSystem::create_file(name);
  }
  void expire_file(const std::string& name) override {
    ForwardingFileSystem::expire_file(name);
    is_full = false;
  }
  void remove_file(const std::string& name) override {
    ForwardingFileSystem::remove_file(name);
    is_full &= !name.starts_with("chunk-");
  }
  std::uint64_t get_available_size() const override { return is_full ? 0 : UINT64_MAX; }

  bool is_full = false;
};

struct FullDiskStartTest : testing::Test {
  FullDiskStartTest() {
    node.group.emplace(file_system, node.config, node.name);
    node.group->open_generation({kOtherLog, 1}, 0, {node.name});
    node.append_each_byte({kOtherLog, 1}, 0, "open");
    node.write_chunk({kLog, 1}, 0, "old");
    now += 1h;
    node.write_chunk({kLog, 1}, 3, "new");
    node.group.reset();
  }

  TimePoint now;
  FullFileSystem file_system{std::make_unique<sim::MemoryDisk>(1, [this] { return now; })};
  GroupHarness node;
};

TEST_F(FullDiskStartTest, RemovesDueChunksBeforeItCreatesAFile) {
  file_system.is_full = true;
  node.config.retention_age = 1min;
  free_log_space(file_system, node.config, /*has_other_copies=*/false);
  ASSERT_NO_THROW(node.group.emplace(file_system, node.config, node.name));
  EXPECT_EQ(get_text(node.group->take_recovered_generations().at(0).entries), "open");
  const ReplayedText replayed = replay_text(file_system);
  EXPECT_EQ(replayed.text, "new");
  EXPECT_TRUE(replayed.is_prefix_removed);
}

TEST_F(FullDiskStartTest, RaisesNoFloorByItsOwnClockIfOtherNodesHaveCopies) {
  file_system.is_full = true;
  node.config.retention_age = 1min;
  free_log_space(file_system, node.config, /*has_other_copies=*/true);
  ASSERT_NO_THROW(node.group.emplace(file_system, node.config, node.name));
  EXPECT_FALSE(node.group->get_chunks().get_catalog().find_chunk(kLog, 0));
  EXPECT_EQ(node.group->get_chunks().get_floor(kLog), 0);
}

TEST_F(FullDiskStartTest, RemovesNoChunkThatIsNotDue) {
  file_system.is_full = true;
  free_log_space(file_system, node.config, /*has_other_copies=*/false);
  EXPECT_THAT([&] { node.group.emplace(file_system, node.config, node.name); }, match_error("no space"));
  EXPECT_EQ(replay_text(file_system).text, "oldnew");
}

TEST_F(FullDiskStartTest, LeavesRetentionToTheControllerIfThereIsSpace) {
  node.config.retention_age = 1min;
  free_log_space(file_system, node.config, /*has_other_copies=*/false);
  node.group.emplace(file_system, node.config, node.name);
  EXPECT_EQ(replay_text(file_system).text, "oldnew");
}

}  // namespace
}  // namespace hst
