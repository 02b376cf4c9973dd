// Replay of an archive that lacks the segments of replaced disks.
#include <gtest/gtest-spi.h>

#include "storage/segment_compaction.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The entry at index `n` of kLog is the batch at position `n + 1`. A segment holds a few entries.
struct ArchiveGapTest : testing::Test {
  static constexpr storage::GenerationId kGeneration{kLog, 1};
  static constexpr std::uint64_t kEntryCount = 30;

  ArchiveGapTest() {
    node.config = {.segment_size = 32 << 10};
    replace_disk();
  }

  void replace_disk() {
    node.group.reset();
    std::filesystem::remove_all(path);
    std::filesystem::create_directory(path);
    file_system = make_posix_file_system(path, directory.get_path() / "archive");
    node.group.emplace(*file_system, node.config, node.name, node);
  }

  static storage::Entry make_batch(std::uint64_t position, std::uint64_t term = 1) {
    storage::Entry entry = make_entry(std::string(1000, 'x'), term);
    entry.position = position;
    return entry;
  }

  // Each commit marks the previous entry as committed.
  void write_generation(storage::GenerationId id = kGeneration) {
    node.group->open_generation(id, 0, {"a", "b", "c"});
    for (std::uint64_t index = 0; index < kEntryCount; ++index) {
      node.group->append_entry(id, index, view_entry(make_batch(index + 1)));
      node.group->mark_committed(id, index);
      node.group->flush_changes();
    }
  }

  // As repair does for the entries of kLog that have not expired. `first` replaces the first of them.
  void write_copies(std::uint64_t begin_index, const storage::Entry& first,
                    storage::GenerationId id = kGeneration) {
    node.group->add_log_facts(kLog, {"a", "b", "c"}, kEntryCount, has_expired_prefix ? begin_index : 0);
    storage::Entry entry = first;
    for (std::uint64_t index = begin_index; index < kEntryCount; ++index) {
      node.group->append_copy(id, index, view_entry(entry));
      node.group->flush_changes();
      entry = make_batch(entry.position + 1, entry.term);
    }
  }

  storage::Extent find_extent(std::uint64_t index, Incarnation log = kLog) {
    return node.group->get_catalog().find_extent(log, index).value();
  }

  // Returns the end of the entries of `log` in that segment.
  std::uint64_t archive_segment(std::uint64_t index, Incarnation log = kLog) {
    const storage::Extent extent = find_extent(index, log);
    file_system->archive_file(storage::get_segment_name(extent.location.segment_number));
    return extent.range.end;
  }

  // The indexes of the replayed entries of kLog that have records.
  std::vector<std::uint64_t> replay_indexes(bool is_limited_to_own_logs = false) {
    node.group.reset();
    std::vector<std::uint64_t> indexes;
    const auto add_index = [&](const ReplayedRecord& record) {
      if (record.incarnation == kLog) indexes.push_back(record.entry_index);
    };
    summary = is_limited_to_own_logs ? replay_delivery_log(*file_system, add_index)
                                     : replay_cluster_logs({file_system.get()}, add_index);
    return indexes;
  }

  static std::vector<std::uint64_t> list_indexes(const std::vector<storage::IndexRange>& ranges) {
    std::vector<std::uint64_t> indexes;
    for (const auto& [begin, end] : ranges) {
      for (std::uint64_t index = begin; index < end; ++index) indexes.push_back(index);
    }
    return indexes;
  }

  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "log";
  std::unique_ptr<LogFileSystem> file_system;
  GroupHarness node;
  bool has_expired_prefix = true;
  ReplaySummary summary;
};

TEST_F(ArchiveGapTest, LaterSegmentOfASecondDiskDropsNoEntryOfTheFirst) {
  write_generation();
  const std::uint64_t end_index = archive_segment(0);
  replace_disk();
  write_generation({kOtherLog, 1});
  archive_segment(kEntryCount / 2, kOtherLog);
  replace_disk();
  write_copies(end_index, make_batch(end_index + 1));
  const std::vector<std::uint64_t> expected = list_indexes({{0, kEntryCount}});
  EXPECT_EQ(replay_indexes(), expected);
  EXPECT_EQ(replay_indexes(/*is_limited_to_own_logs=*/true), expected);
}

TEST_F(ArchiveGapTest, LaterSegmentOfTheSameDiskDropsNoEarlierEntry) {
  write_generation();
  const std::uint64_t end_index = archive_segment(0);
  node.group->release_generation(kGeneration);
  write_generation({kOtherLog, 1});
  archive_segment(kEntryCount / 2, kOtherLog);
  replace_disk();
  write_copies(end_index, make_batch(end_index + 1));
  EXPECT_EQ(replay_indexes(), list_indexes({{0, kEntryCount}}));
}

TEST_F(ArchiveGapTest, ReferenceToALostSegmentHidesNoCopy) {
  write_generation();
  has_expired_prefix = false;
  const std::uint64_t begin_index = find_extent(0).range.end - 2;
  archive_segment(kEntryCount / 2);
  replace_disk();
  write_copies(begin_index, make_batch(begin_index + 1));
  const std::vector<std::uint64_t> expected = list_indexes({{begin_index, kEntryCount}});
  EXPECT_EQ(replay_indexes(), expected);
  EXPECT_EQ(replay_indexes(/*is_limited_to_own_logs=*/true), expected);
}

TEST_F(ArchiveGapTest, EntryOfTheSameTermProvesACommitAcrossAReportedGap) {
  write_generation();
  const std::uint64_t end_index = archive_segment(0);
  replace_disk();
  write_copies(end_index + 5, make_batch(end_index + 3));
  EXPECT_EQ(replay_indexes(), list_indexes({{0, end_index}, {end_index + 5, kEntryCount}}));
  EXPECT_THAT(summary.damage, Contains(HasSubstr("entries [" + std::to_string(end_index))));
}

TEST_F(ArchiveGapTest, PositionProvesACommitIfAnotherTermFollows) {
  write_generation();
  const std::uint64_t end_index = archive_segment(0);
  replace_disk();
  write_copies(end_index, make_batch(end_index + 1, /*term=*/2));
  EXPECT_EQ(replay_indexes(), list_indexes({{0, kEntryCount}}));
  EXPECT_THAT(summary.damage, testing::IsEmpty());
}

TEST_F(ArchiveGapTest, PositionProvesACommitIfAnotherGenerationFollows) {
  write_generation();
  const std::uint64_t end_index = archive_segment(0);
  replace_disk();
  write_copies(end_index + 1, {.term = 1, .position = end_index, .kind = storage::kSnapshotEntryKind},
               {kLog, 2});
  EXPECT_EQ(replay_indexes(), list_indexes({{0, end_index}, {end_index + 2, kEntryCount}}));
}

// The next term has committed a fence at that index, and then the same batch without the fenced records.
TEST_F(ArchiveGapTest, EntryThatAnotherTermHasReplacedIsOmittedAndReported) {
  write_generation();
  const std::uint64_t end_index = archive_segment(0);
  replace_disk();
  write_copies(end_index, make_batch(end_index, /*term=*/2));
  EXPECT_EQ(replay_indexes(), list_indexes({{0, end_index - 1}, {end_index, kEntryCount}}));
  EXPECT_THAT(summary.damage, Contains(HasSubstr("entries [" + std::to_string(end_index - 1))));
}

TEST_F(ArchiveGapTest, SegmentThatWasCompactedWhileItsGenerationWasOpenIsReplayed) {
  write_generation();
  const storage::Extent extent = find_extent(0);
  const std::uint64_t number = extent.location.segment_number;
  std::uint64_t end_position = 0;
  storage::visit_first_batch(*file_system, number + 1, [&](const auto&, const storage::Batch& batch) {
    end_position = batch.header.position;
  });
  storage::SegmentCompaction compaction(*file_system, node.group->get_catalog(), {.number = number},
                                        end_position);
  while (!compaction.write_chunk()) {
  }
  std::filesystem::rename(std::filesystem::path(path) / storage::SegmentCompaction::kFileName,
                          directory.get_path() / "archive" / storage::get_segment_name(number));
  replace_disk();
  write_copies(extent.range.end, make_batch(extent.range.end + 1));
  EXPECT_EQ(replay_indexes(), list_indexes({{0, kEntryCount}}));
}

TEST_F(ArchiveGapTest, ExpiredGapAfterEntriesThatAreNotArchivedIsNoDamage) {
  node.write_closed_generation(kGeneration, 0, "xyz");
  write_copies(10, make_batch(11), {kLog, 3});
  EXPECT_EQ(replay_indexes(), list_indexes({{0, 3}, {10, kEntryCount}}));
  EXPECT_THAT(summary.damage, testing::IsEmpty());
}

using ArchiveExpectedFailureTest = ArchiveGapTest;

// It shows an open defect, and fails once that is fixed. The lost entries include a command.
TEST_F(ArchiveExpectedFailureTest, LastEntryIsReplayedIfLostEntriesAndAnotherTermFollow) {
  write_generation();
  const std::uint64_t end_index = archive_segment(0);
  replace_disk();
  write_copies(end_index + 5, make_batch(end_index + 5, /*term=*/2));
  const std::vector<std::uint64_t> indexes = replay_indexes();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(indexes, Contains(end_index - 1)), "indexes");
  EXPECT_THAT(summary.damage, Contains(HasSubstr("entries [" + std::to_string(end_index - 1))));
}

}  // namespace
}  // namespace hst
