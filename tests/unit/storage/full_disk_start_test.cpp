// What a start removes when the disk is full, or nearly so.
#include <gtest/gtest-spi.h>

#include "storage/expiry_mark.h"
#include "storage/forwarding_file_system.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

// While `is_full` is set, it creates no file, like XFS. The expiry of a segment clears that.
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
  std::uint64_t get_available_size() const override { return is_full ? 0 : available_size; }

  bool is_full = false;
  std::uint64_t available_size = UINT64_MAX;
};

// The first segments have an open generation, and the next 20 a closed one.
struct FullDiskStartTest : testing::Test {
  FullDiskStartTest() {
    node.group.emplace(file_system, node.config, node.name, node);
    node.group->open_generation({kOtherLog, 1}, 0, {node.name});
    node.append_each_byte({kOtherLog, 1}, 0, "open");
    node.write_closed_generation({kLog, 1}, 0, std::string(100, 'x'));
  }

  void restart_with_retention() {
    node.group.reset();
    now += 2s;
    node.config.retention_age = 1s;
    node.group.emplace(file_system, node.config, node.name, node);
  }

  TimePoint now;
  FullFileSystem file_system{std::make_unique<sim::MemoryDisk>(1, [this] { return now; })};
  GroupHarness node;
};

TEST_F(FullDiskStartTest, RemovesASegmentBeforeItCreatesAFile) {
  file_system.is_full = true;
  ASSERT_NO_THROW(restart_with_retention());
  EXPECT_EQ(get_text(node.group->take_recovered_generations().at(0).entries), "open");
  EXPECT_THAT(file_system.list_files(), testing::Contains("overdue-1"));
  EXPECT_THAT(file_system.list_files(), testing::Contains(testing::StartsWith("expired-")).Times(1));
}

// An expected failure: an earlier release leaves no expiry mark that the start could rename.
TEST_F(FullDiskStartTest, StartsOnTheDirectoryOfAnEarlierRelease) {
  storage::remove_expiry_marks(file_system, std::nullopt);
  file_system.is_full = true;
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(restart_with_retention()), "no space for expired-");
}

TEST_F(FullDiskStartTest, FreesTheSpaceForTheRewriteOfAWholeOpenGeneration) {
  constexpr std::uint64_t kSegmentCount = 12;
  const std::string payload(kSegmentCount * node.config.segment_size, 'y');
  node.group->append_entry({kOtherLog, 1}, 4, view_entry(make_entry(payload)));
  node.group->flush_changes();
  file_system.available_size = 8 * node.config.segment_size;
  restart_with_retention();
  for (std::uint64_t number = 3; number < 3 + kSegmentCount; ++number)
    EXPECT_FALSE(file_system.find_inode(storage::get_segment_name(number))) << number;
}

}  // namespace
}  // namespace hst
