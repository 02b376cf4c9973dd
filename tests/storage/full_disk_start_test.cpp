// A start on a file system that, like XFS, needs free blocks to create an empty file.
#include "storage/forwarding_file_system.h"
#include "tests/storage/group_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

// While `is_full` is set, it creates no file. The expiry of a segment clears that.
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
  std::uint64_t get_available_size() const override {
    return is_full ? 0 : ForwardingFileSystem::get_available_size();
  }

  bool is_full = false;
};

TEST(FullDiskStartTest, RemovesASegmentBeforeItCreatesAFile) {
  TimePoint now;
  FullFileSystem file_system(std::make_unique<sim::MemoryDisk>(1, [&] { return now; }));
  GroupHarness node;
  node.group.emplace(file_system, node.config, node.name, node);
  node.group->open_generation({kOtherLog, 1}, 0, {node.name});
  node.append_each_byte({kOtherLog, 1}, 0, "open");
  node.write_closed_generation({kLog, 1}, 0, std::string(50, 'x'));
  node.group.reset();

  now += 2s;
  node.config.retention_age = 1s;
  file_system.is_full = true;
  ASSERT_NO_THROW(node.group.emplace(file_system, node.config, node.name, node));
  EXPECT_EQ(get_text(node.group->take_recovered_generations().at(0).entries), "open");
  EXPECT_THAT(file_system.list_files(), testing::Contains("overdue-1"));
  EXPECT_THAT(file_system.list_files(), testing::Contains(testing::StartsWith("expired-")).Times(1));
}

}  // namespace
}  // namespace hst
