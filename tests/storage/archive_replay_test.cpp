// Replay of an archive that several disks have written in turn.
#include "tests/storage/group_harness.h"
#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

TEST(ArchiveReplayTest, HasTheEntriesOfAGenerationWhoseReleaseWasOnAReplacedDisk) {
  constexpr std::uint64_t kEntryCount = 60;
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "log";
  const std::string archive_path = directory.get_path() / "archive";
  const storage::GenerationId id{kLog, 1};
  auto file_system = make_posix_file_system(path, archive_path);
  GroupHarness node;
  node.config = {.segment_size = 16 << 10};
  node.group.emplace(*file_system, node.config, node.name, node);
  node.group->open_generation(id, 0, {"a", "b", "c"});
  for (std::uint64_t index = 0; index < kEntryCount; ++index) {
    node.group->append_entry(id, index, view_entry(make_entry(std::string(1000, 'x'))));
    node.group->mark_committed(id, index + 1);
    node.group->flush_changes();
  }
  node.group->release_generation(id);
  node.group->flush_changes();
  node.group.reset();
  file_system->archive_file(
      storage::get_segment_name(storage::parse_segment_numbers(file_system->list_files()).front()));

  std::filesystem::remove_all(path);
  std::filesystem::create_directory(path);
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

}  // namespace
}  // namespace hst
