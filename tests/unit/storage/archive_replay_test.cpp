// Replay of an archive that several disks have written in turn.
#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

enum class Replacement : std::uint8_t { kEmptyDisk, kOldDisk };
using ArchiveReplayTest = testing::TestWithParam<Replacement>;
INSTANTIATE_TEST_SUITE_P(Disks, ArchiveReplayTest,
                         testing::Values(Replacement::kEmptyDisk, Replacement::kOldDisk));

TEST_P(ArchiveReplayTest, HasTheEntriesOfAGenerationWhoseReleaseWasOnAReplacedDisk) {
  constexpr std::uint64_t kEntryCount = 60;
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "log";
  const std::string archive_path = directory.get_path() / "archive";
  const storage::GenerationId id{kLog, 1};
  auto file_system = make_posix_file_system(path, archive_path);
  GroupHarness node;
  node.config = {.segment_size = 16 << 10};
  const std::string replacement_path = directory.get_path() / "replacement";
  std::filesystem::create_directory(replacement_path);
  if (GetParam() == Replacement::kOldDisk) {
    node.group.emplace(*file_system, node.config, node.name, node);
    node.group.reset();
    std::filesystem::copy(path, replacement_path);
  }
  node.group.emplace(*file_system, node.config, node.name, node);
  node.group->open_generation(id, 0, {"a", "b", "c"});
  for (std::uint64_t index = 0; index < kEntryCount; ++index) {
    node.group->append_entry(id, index, view_entry(make_entry(std::string(1000, 'x'))));
    node.group->mark_committed(id, index + 1);
    node.group->flush_changes();
  }
  const std::uint64_t first_number = node.group->get_catalog().find_extent(kLog, 0)->location.segment_number;
  node.group->release_generation(id);
  node.group->flush_changes();
  node.group.reset();
  file_system->archive_file(storage::get_segment_name(first_number));

  std::filesystem::remove_all(path);
  std::filesystem::rename(replacement_path, path);
  file_system = make_posix_file_system(path, archive_path);
  const auto count_records = [&] {
    return replay_cluster_logs({file_system.get()}, [](const ReplayedRecord&) {}).record_count;
  };
  const std::uint64_t archived_count = count_records();
  ASSERT_GT(archived_count, 0);
  node.group.emplace(*file_system, node.config, node.name, node);
  node.write_closed_generation({kOtherLog, 1}, 0, "y");
  node.group.reset();
  EXPECT_EQ(count_records(), archived_count + 1);
}

// A sealed log's entries fill several segments. Only the first is archived when the disk is replaced,
// and its last entry has no commit mark there. Repair omits that one and the next `lost_count`, which have
// expired.
ReplaySummary replay_replaced_disk(std::uint64_t lost_count, std::uint64_t repaired_term = 1) {
  constexpr std::uint64_t kEntryCount = 60;
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "log";
  const std::string archive_path = directory.get_path() / "archive";
  const storage::GenerationId id{kLog, 1};
  storage::Entry entry = make_entry(std::string(1000, 'x'));
  auto file_system = make_posix_file_system(path, archive_path);
  GroupHarness node;
  node.config = {.segment_size = 16 << 10};
  node.group.emplace(*file_system, node.config, node.name, node);
  node.group->open_generation(id, 0, {"b", "a", "c"});
  for (std::uint64_t index = 0; index < kEntryCount; ++index) {
    node.group->append_entry(id, index, view_entry(entry));
    node.group->mark_committed(id, index);
    node.group->flush_changes();
  }
  node.group.reset();
  file_system->archive_file(
      storage::get_segment_name(storage::parse_segment_numbers(file_system->list_files()).front()));

  std::filesystem::remove_all(path);
  std::filesystem::create_directory(path);
  file_system = make_posix_file_system(path, archive_path);
  const auto replay_logs = [&] {
    return replay_cluster_logs({file_system.get()}, [](const ReplayedRecord&) {});
  };
  const std::uint64_t first_repaired_index = replay_logs().record_count + 1 + lost_count;
  entry.term = repaired_term;
  node.group.emplace(*file_system, node.config, node.name, node);
  node.group->add_log_facts(kLog, {"b", "a", "c"}, kEntryCount, /*expired_index=*/first_repaired_index);
  for (std::uint64_t index = first_repaired_index; index < kEntryCount; ++index)
    node.group->append_copy(id, index, view_entry(entry));
  node.group->flush_changes();
  node.group.reset();
  return replay_logs();
}

TEST(ArchiveReplayTest, ReplacedDiskIsNoDamageIfNoEntryIsMissing) {
  const ReplaySummary summary = replay_replaced_disk(/*lost_count=*/0);
  EXPECT_EQ(summary.record_count, 60);
  EXPECT_THAT(summary.damage, testing::IsEmpty());
  EXPECT_THAT(summary.warnings, testing::Contains(testing::HasSubstr("was replaced")));
}

TEST(ArchiveReplayTest, ReplacedDiskIsDamageIfItsEntriesHadExpiredElsewhere) {
  const ReplaySummary summary = replay_replaced_disk(/*lost_count=*/20);
  EXPECT_LT(summary.record_count, 60);
  EXPECT_THAT(summary.damage, testing::Contains(testing::HasSubstr("are missing")));
}

TEST(ArchiveReplayTest, EntryWithoutACommitMarkIsOmittedIfAnotherTermFollows) {
  const ReplaySummary summary = replay_replaced_disk(/*lost_count=*/0, /*repaired_term=*/2);
  EXPECT_EQ(summary.record_count, 59);
  EXPECT_THAT(summary.damage, testing::Contains(testing::HasSubstr("are missing")));
}

}  // namespace
}  // namespace hst
