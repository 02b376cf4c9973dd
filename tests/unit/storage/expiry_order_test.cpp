// retention_size on a disk that has stored old entries after new ones.
#include <thread>

#include "storage/forwarding_file_system.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

struct ExpiryOrderTest : testing::Test, GroupHarness {
  static constexpr std::uint64_t kEntrySize = 1000;
  static constexpr std::uint64_t kRetentionSize = 128 << 10;
  static constexpr std::uint64_t kNewIndex = 1000;  // Where the newest entries of kLog begin.
  static constexpr std::uint64_t kNewCount = 20;

  ExpiryOrderTest() {
    config = {.segment_size = 16 << 10, .retention_size = kRetentionSize};
    restart_storage();
  }

  // In every log, the entry at `index` is from second `index`.
  static storage::Entry make_timed_entry(std::uint64_t index) {
    storage::Entry entry = make_entry(std::string(kEntrySize, 'x'));
    entry.time = SystemTime{std::chrono::seconds{index}};
    return entry;
  }

  void write_live_entries(std::uint64_t generation, storage::IndexRange range) {
    group->open_generation({kLog, generation}, range.begin, {"a", "b", "c"});
    for (std::uint64_t index = range.begin; index < range.end; ++index) {
      group->append_entry({kLog, generation}, index, view_entry(make_timed_entry(index)));
      group->flush_changes();
    }
    group->mark_committed({kLog, generation}, range.end);
    group->release_generation({kLog, generation});
    group->flush_changes();
    advance_time(10ms);
  }

  void write_copy(Incarnation id, std::uint64_t index, const storage::Entry& entry) {
    group->add_log_facts(id, {"a", "b", "c"}, 0);
    group->append_copy({id, 1}, index, view_entry(entry));
    group->flush_changes();
    advance_time(10ms);
  }

  void write_copies(Incarnation id, storage::IndexRange range) {
    for (std::uint64_t index = range.begin; index < range.end; ++index)
      write_copy(id, index, make_timed_entry(index));
  }

  storage::LogDescription describe_log(Incarnation id) {
    const std::vector<storage::LogDescription> logs = group->get_catalog().list_logs();
    const auto description = std::ranges::find(logs, id, &storage::LogDescription::log);
    return description == logs.end() ? storage::LogDescription{} : *description;
  }

  // Expects that the catalog has no gap after the expired index, and only readable entries.
  void expect_readable_suffix(Incarnation id) {
    const storage::LogDescription description = describe_log(id);
    ASSERT_EQ(description.ranges.size(), 1);
    const storage::IndexRange range = description.ranges.front();
    EXPECT_LE(range.begin, description.expired_index);
    EXPECT_EQ(read_text(id, range.begin).size(), (range.end - range.begin) * kEntrySize);
  }

  std::uint64_t count_new_entries() { return read_text(kLog, kNewIndex).size() / kEntrySize; }
};

TEST_F(ExpiryOrderTest, CopiedHistoryOfAnotherLogExpiresBeforeNewerEntries) {
  write_live_entries(2, {kNewIndex, kNewIndex + kNewCount});
  write_copies(kOtherLog, {0, 200});
  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_EQ(count_new_entries(), kNewCount);
    EXPECT_LE(group->get_statistics().retained_size, kRetentionSize);
    EXPECT_LE(describe_log(kOtherLog).expired_index, 185) << "the newest copies still fit";
    expect_readable_suffix(kOtherLog);
    EXPECT_THAT(replay_text(disk).damage, testing::IsEmpty());
    restart_storage();
    advance_time(10ms);
    EXPECT_THAT(group->get_recovery_warnings(), testing::IsEmpty());
  }
}

TEST_F(ExpiryOrderTest, ExpiredIndexOfReplacedDiskPassesOnlyRemovedEntries) {
  write_live_entries(2, {kNewIndex, kNewIndex + kNewCount});
  write_copies(kLog, {kNewIndex - 100, kNewIndex});
  for (std::uint64_t index = kNewIndex + kNewCount; index < kNewIndex + 300; index += 5) {
    write_live_entries(index, {index, index + 5});
    expect_readable_suffix(kLog);
    const storage::LogDescription description = describe_log(kLog);
    ASSERT_EQ(description.expired_index, description.ranges.front().begin);
    ASSERT_LE(description.expired_index + 40, index);
    ASSERT_LE(group->get_statistics().retained_size, kRetentionSize);
  }
}

TEST_F(ExpiryOrderTest, LateCommandDoesNotMakeOldRecordsRecent) {
  write_live_entries(2, {kNewIndex, kNewIndex + kNewCount});
  for (std::uint64_t id = 100; id < 130; ++id) {
    write_copies(Incarnation{id}, {0, 3});
    write_copy(Incarnation{id}, 3, {.kind = 2, .time = SystemTime{2000s}});
  }
  EXPECT_EQ(count_new_entries(), kNewCount);
  EXPECT_GE(describe_log(Incarnation{100}).expired_index, 3);
}

TEST_F(ExpiryOrderTest, PowerLossAtAnyOperationLeavesNoGap) {
  write_live_entries(2, {kNewIndex, kNewIndex + kNewCount});
  const auto snapshot = disk.take_snapshot();
  for (std::uint64_t operation_count = 0; operation_count < 150; ++operation_count) {
    SCOPED_TRACE(operation_count);
    group.reset();
    disk.restore_snapshot(snapshot);
    restart_storage();
    write_copies(kOtherLog, {0, 50});
    disk.crash_after(operation_count);
    write_copies(kOtherLog, {50, 80});
    group.reset();
    disk.lose_power();
    disk.clear_faults();
    restart_storage();
    advance_time(10ms);
    ASSERT_EQ(count_new_entries(), kNewCount);
    expect_readable_suffix(kOtherLog);
  }
}

TEST_F(ExpiryOrderTest, ArchiveGetsEntriesThatExpireBeforeTheirSegment) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "log";
  const std::string archive_path = directory.get_path() / "archive";
  const auto file_system = make_posix_file_system(path, archive_path);
  config = {.segment_size = 64 << 10, .retention_size = 512 << 10};
  group.emplace(*file_system, config, name, *this);
  write_live_entries(2, {kNewIndex, kNewIndex + kNewCount});
  for (std::uint64_t index = 0; index < 120; ++index) {
    write_copies(kOtherLog, {index, index + 1});
    for (int count = 0; count < 1000 && group->has_excess_segments(); ++count)
      std::this_thread::sleep_for(1ms);
  }
  EXPECT_GT(describe_log(kOtherLog).expired_index, 0);
  EXPECT_EQ(describe_log(kLog).expired_index, 0);
  group.reset();
  EXPECT_EQ(replay_text(*make_posix_file_system(path, archive_path)).record_count, 120 + kNewCount);

  const std::vector<std::string> exported_names = file_system->list_archived_files();
  std::filesystem::remove_all(archive_path);
  config.retention_size = 1;
  group.emplace(*file_system, config, name, *this);
  for (int count = 0; count < 10'000 && group->has_excess_segments(); ++count)
    std::this_thread::sleep_for(1ms);
  group.reset();
  EXPECT_THAT(file_system->list_archived_files(),
              testing::Each(testing::Not(testing::AnyOfArray(exported_names))));
}

class FullDuringCompactionFileSystem final : public storage::ForwardingFileSystem {
 public:
  using ForwardingFileSystem::ForwardingFileSystem;
  std::unique_ptr<LogFile> create_file(const std::string& name) override {
    if (is_full && name == storage::SegmentCompaction::kFileName)
      throw Error(ErrorKind::kStorage, "no space");
    return ForwardingFileSystem::create_file(name);
  }
  bool is_full = true;
};

TEST_F(ExpiryOrderTest, FailedCompactionIsRepeatedAndExpiresNoFurtherEntries) {
  auto owned_disk = std::make_unique<sim::MemoryDisk>(1, [&] { return now; });
  sim::MemoryDisk& other_disk = *owned_disk;
  FullDuringCompactionFileSystem file_system(std::move(owned_disk));
  group.emplace(file_system, config, name, *this);
  const auto run_workers = [&] {
    for (int step = 0; step < 2000; ++step, now += 10ms) other_disk.run_due_workers();
  };
  write_live_entries(2, {kNewIndex, kNewIndex + kNewCount});
  write_copies(kOtherLog, {0, 80});
  run_workers();
  EXPECT_LT(describe_log(kOtherLog).expired_index, 20);
  file_system.is_full = false;
  run_workers();
  EXPECT_FALSE(group->has_excess_segments());
  EXPECT_EQ(describe_log(kLog).expired_index, 0);
  group.reset();
}

}  // namespace
}  // namespace hst
