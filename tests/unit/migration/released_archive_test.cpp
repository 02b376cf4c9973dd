// Replay of the segments that release 2217f52b left after disk replacements: tests/fixtures/README.md.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "storage/forwarding_file_system.h"
#include "storage/group_storage.h"
#include "storage/migration/segment_format.h"
#include "tests/unit/migration/stored_cluster.h"

namespace hst {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// Gives each unpacked segment the metadata of its original, because a copy's logs have uncertain ends.
class OriginalSegments final : public storage::ForwardingFileSystem {
 public:
  using ForwardingFileSystem::ForwardingFileSystem;

  std::unique_ptr<LogFile> open_file(const std::string& name) override {
    std::unique_ptr<LogFile> file = ForwardingFileSystem::open_file(name);
    return file && name.ends_with(".segment") ? std::make_unique<Segment>(std::move(file)) : std::move(file);
  }

 private:
  struct Segment final : storage::ForwardingFile {
    using ForwardingFile::ForwardingFile;

    FileStatus get_status() const override {
      Bytes sector(512);
      read_at(0, sector);
      const auto header = storage::segments::decode_segment_header(sector);
      return {.size = get_base().get_status().size, .identity = header ? header->identity : FileIdentity{}};
    }
  };
};

class ReleasedArchiveTest : public testing::Test {
 protected:
  using IndexRanges = std::vector<std::pair<std::uint64_t, std::uint64_t>>;  // Half-open.

  static constexpr Incarnation kLog{0xa};

  void SetUp() override { unpack_fixture("2217f52b_replaced_disks.tar.xz", directory_); }

  void open_directory(const std::string& name) {
    const std::filesystem::path path = directory_.get_path() / name;
    file_system_ = std::make_unique<OriginalSegments>(make_posix_file_system(path / "log", path / "archive"));
  }

  void convert_directory() { const storage::GroupStorage storage(*file_system_, {}, "a"); }

  // Returns the entries of kLog that have records, and sets `summary_`.
  IndexRanges replay_ranges(bool is_limited_to_own_logs = false) {
    IndexRanges ranges;
    const auto add_record = [&](const ReplayedRecord& record) {
      if (record.incarnation != kLog) return;
      if (ranges.empty() || ranges.back().second != record.entry_index)
        ranges.emplace_back(record.entry_index, record.entry_index);
      ++ranges.back().second;
    };
    summary_ = is_limited_to_own_logs ? replay_delivery_log(*file_system_, add_record)
                                      : replay_cluster_logs({file_system_.get()}, add_record);
    return ranges;
  }

  const TemporaryDirectory directory_;
  std::unique_ptr<LogFileSystem> file_system_;
  ReplaySummary summary_;
};

// Entry 3 is the last one in the archive, and has no commit mark there. The expected values are those of the
// release's own replay.
TEST_F(ReleasedArchiveTest, ReplayHasTheProvenEntriesAndReportsTheOthers) {
  struct TestCase {
    const char* name;
    IndexRanges expected_ranges;
    const char* expected_damage;  // Null if there is none.
  };
  const TestCase test_cases[] = {
      {"later_segment_of_second_disk", {{0, 30}}, "000b: entries [0, "},
      {"later_segment_of_same_disk", {{0, 30}}, "000b: entries [0, "},
      {"reference_to_lost_segment", {{2, 30}}, "entries [0, 2)"},
      {"same_term_after_gap", {{0, 4}, {9, 30}}, "entries [4, 9)"},
      {"other_term_after_gap", {{0, 3}, {9, 30}}, "entries [3, 9)"},
      {"next_position_in_other_term", {{0, 30}}, nullptr},
      {"next_position_in_other_generation", {{0, 4}, {6, 30}}, "entries [4, 5)"},
      {"replaced_entry", {{0, 3}, {4, 30}}, "entries [3, 4)"},
      {"compacted_open_generation", {{0, 30}}, nullptr},
      {"expired_gap_without_archive", {{0, 3}, {10, 30}}, nullptr},
      {"release_lost_to_empty_disk", {{0, 4}}, "are missing"},
      {"release_lost_to_old_disk", {{0, 4}}, "are missing"},
      {"sealed_complete", {{0, 60}}, nullptr},
      {"sealed_expired_elsewhere", {{0, 4}, {24, 60}}, "entries [4, 24)"},
      {"sealed_other_term", {{0, 3}, {4, 60}}, "entries [3, 4)"},
  };
  for (const TestCase& test_case : test_cases) {
    open_directory(test_case.name);
    for (const bool is_converted : {false, true}) {
      SCOPED_TRACE(fmt::format("{} is_converted={}", test_case.name, is_converted));
      if (is_converted) convert_directory();
      // Another node owns the sealed logs.
      const bool is_own_log = !std::string_view(test_case.name).starts_with("sealed");
      EXPECT_EQ(replay_ranges(/*is_limited_to_own_logs=*/true),
                is_own_log ? test_case.expected_ranges : IndexRanges{});
      EXPECT_EQ(replay_ranges(), test_case.expected_ranges);
      if (test_case.expected_damage == nullptr) {
        EXPECT_THAT(summary_.damage, IsEmpty());
      } else {
        EXPECT_THAT(summary_.damage, Contains(HasSubstr(test_case.expected_damage)));
      }
    }
  }
}

TEST_F(ReleasedArchiveTest, ReplacedDiskWithoutAMissingEntryIsAWarning) {
  open_directory("sealed_complete");
  replay_ranges();
  EXPECT_THAT(summary_.warnings, Contains(HasSubstr("was replaced")));
}

TEST_F(ReleasedArchiveTest, DeletedSegmentsDoNotCountAsExpired) {
  open_directory("deleted_first_segments");
  for (const bool is_converted : {false, true}) {
    SCOPED_TRACE(is_converted);
    if (is_converted) convert_directory();
    replay_ranges(/*is_limited_to_own_logs=*/true);
    EXPECT_EQ(summary_.record_count, 41);
    EXPECT_FALSE(summary_.is_prefix_removed);
    EXPECT_THAT(summary_.uncertain_ends, Contains(HasSubstr("entries [0, 9)")));
  }
}

}  // namespace
}  // namespace hst
