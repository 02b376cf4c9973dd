// The conversion of the directories in version_1 to version_3, which are never regenerated.
#include <fmt/core.h>

#include <fstream>

#include "storage/migration/segment_history.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

struct ConvertedNode : GroupHarness {
  explicit ConvertedNode(const std::string& fixture, std::uint64_t seed = 1) : GroupHarness("a", seed) {
    for (const auto& entry : std::filesystem::directory_iterator(HST_FIXTURE_DIRECTORY "/" + fixture)) {
      std::ifstream file(entry.path());
      files[entry.path().filename()].bytes.assign(std::istreambuf_iterator<char>(file), {});
    }
    disk.restore_snapshot(files);
  }

  // Each record with its log and index.
  std::vector<std::string> list_records() {
    std::vector<std::string> records;
    replay_cluster_logs(std::vector<LogFileSystem*>{&disk}, [&](const ReplayedRecord& record) {
      records.push_back(fmt::format("{} {} {} {}", record.incarnation.get_value(), record.generation,
                                    record.entry_index, to_text(record.payload)));
    });
    std::ranges::sort(records);
    return records;
  }

  // Each recovered generation with its state and entries.
  std::vector<std::string> list_generations() {
    std::vector<std::string> generations;
    for (const storage::RecoveredGeneration& generation : group->take_recovered_generations()) {
      generations.push_back(fmt::format("{} {} {} {} {} {}", generation.id.log.get_value(),
                                        generation.id.number, generation.begin_index, generation.commit_index,
                                        to_text(generation.state), get_text(generation.entries)));
    }
    return generations;
  }

  bool has_segments() const { return !storage::segments::list_segments(disk, false).empty(); }

  sim::MemoryDisk::Snapshot files;
};

// The way in which every earlier release reads the newest segment's header.
void read_newest_segment(LogFileSystem& file_system) {
  const std::uint64_t number = storage::segments::parse_segment_numbers(file_system.list_files()).back();
  storage::segments::read_segment_header(*file_system.open_file(storage::segments::get_segment_name(number)),
                                         number);
}

TEST(ConversionTest, Version1KeepsRecordsAndAnswers) {
  ConvertedNode node("version_1");
  std::vector<Incarnation> logs;
  replay_delivery_log(node.disk, [&](const ReplayedRecord& record) { logs.push_back(record.incarnation); });
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    node.restart_log();
    const ReplayedText replayed = replay_text(node.disk);
    EXPECT_EQ(replayed.text, "abcdefsecond");
    EXPECT_THAT(replayed.damage, IsEmpty());
    EXPECT_THAT(replayed.uncertain_ends, IsEmpty());
    EXPECT_EQ(node.log->find_delivery({ConnectionId{7}, Epoch{1}, logs.at(0)}, {}), make_delivered_answer(6));
  }
}

// Its first incarnation had one copy. Its second closed one generation, sealed its log in the next, and was
// killed with an uncommitted entry of another node's log.
TEST(ConversionTest, Version2KeepsVoteAndUncommittedEntry) {
  ConvertedNode node("version_2");
  for (int start_count = 0; start_count < 3; ++start_count) {
    const ReplayedText replayed = replay_text(node.disk);
    EXPECT_EQ(replayed.text, "singleabcdefgh");
    EXPECT_THAT(replayed.damage, IsEmpty());
    EXPECT_THAT(replayed.uncertain_ends, IsEmpty());
    node.restart_storage();
    EXPECT_EQ(node.read_text(kOtherLog), "wxy");
    EXPECT_THAT(node.list_generations(), Contains(testing::EndsWith(" vote xyz")).Times(1));
  }
}

// Segments that are compacted, expired and partly expired, with copies from repair. version_3.txt has the
// records that the release's replay found in them.
TEST(ConversionTest, Version3KeepsWhatItsReleaseReplayed) {
  ConvertedNode node("version_3");
  std::ifstream file(HST_FIXTURE_DIRECTORY "/version_3.txt");
  std::vector<std::string> expected_records;
  for (std::string line; std::getline(file, line);) expected_records.push_back(line);
  std::ranges::sort(expected_records);
  ASSERT_THAT(expected_records, Not(IsEmpty()));
  EXPECT_EQ(node.list_records(), expected_records);
  node.restart_storage();
  EXPECT_EQ(node.list_records(), expected_records);
  EXPECT_FALSE(node.has_segments());
  EXPECT_THAT(node.list_files("expired-"), IsEmpty());
  EXPECT_THAT(node.list_files("0"), IsEmpty());
  const ReplaySummary summary =
      replay_cluster_logs(std::vector<LogFileSystem*>{&node.disk}, [](const auto&) {});
  EXPECT_TRUE(summary.is_prefix_removed);
  EXPECT_THAT(summary.damage, IsEmpty());
}

TEST(ConversionTest, CrashAtEachOperationLosesNothing) {
  for (const char* fixture : {"version_1", "version_2", "version_3"}) {
    ConvertedNode reference(fixture);
    const std::vector<std::string> expected_records = reference.list_records();
    reference.restart_storage();
    const std::vector<std::string> expected_generations = reference.list_generations();
    for (std::uint64_t operation_count = 0, is_finished = 0; is_finished == 0; ++operation_count) {
      SCOPED_TRACE(testing::Message() << fixture << " operation_count=" << operation_count);
      ConvertedNode node(fixture, /*seed=*/operation_count);
      for (const std::uint64_t count : {operation_count, operation_count * 7 % 31}) {
        node.disk.crash_after(count);
        try {
          node.restart_storage();
          is_finished |= count == operation_count ? 1 : 0;
        } catch (const Error& error) {
          EXPECT_THAT(error.what(), HasSubstr("crashed"));
        }
        node.group.reset();
        node.disk.clear_faults();
        if (count % 3 != 0) node.disk.lose_power();
        // An earlier release either finds all its files, or refuses the directory.
        if (storage::segments::has_format_marker(node.disk)) {
          EXPECT_THAT([&] { read_newest_segment(node.disk); }, match_error("format version 4"));
        } else {
          const sim::MemoryDisk::Snapshot files = node.disk.take_snapshot();
          for (const auto& [name, image] : node.files) ASSERT_EQ(files.at(name).bytes, image.bytes);
        }
      }
      node.restart_storage();
      ASSERT_EQ(node.list_generations(), expected_generations);
      ASSERT_EQ(node.list_records(), expected_records);
      ASSERT_FALSE(node.has_segments());
    }
  }
}

TEST(ConversionTest, FullDiskLeavesTheSegmentsAndNamesTheCause) {
  ConvertedNode node("version_2");
  node.disk.set_full(true);
  EXPECT_THAT([&] { node.restart_storage(); }, match_error("as much free space as its segments"));
  EXPECT_THAT(node.list_files("chunk-"), IsEmpty());
  node.disk.set_full(false);
  node.restart_storage();
  EXPECT_EQ(replay_text(node.disk).text, "singleabcdefgh");
}

TEST(ConversionTest, DeliveryLogRefusesReplicatedSegmentsAndChangesNothing) {
  ConvertedNode node("version_2");
  const std::vector<std::string> names = node.disk.list_files();
  EXPECT_THAT([&] { node.restart_log(); }, match_error("holds replicated logs"));
  EXPECT_EQ(node.disk.list_files(), names);
}

TEST(ConversionTest, DamagedOneCopyLogKeepsItsOtherRecordsAndIsUnknown) {
  ConvertedNode node("version_1");
  std::vector<Incarnation> logs;
  replay_delivery_log(node.disk, [&](const ReplayedRecord& record) { logs.push_back(record.incarnation); });
  node.edit_files([](auto& files) { files.begin()->second.bytes.at(3 * 512 + 80) ^= 1; });
  node.restart_log();
  EXPECT_THAT(node.log->get_recovery_warnings(), Not(IsEmpty()));
  EXPECT_EQ(node.log->find_delivery({ConnectionId{7}, Epoch{1}, logs.at(0)}, {}), kUnknownAnswer);
  EXPECT_EQ(replay_text(node.disk).text, "acdefsecond");
  EXPECT_THAT(replay_text(node.disk).damage, Not(IsEmpty()));
}

TEST(ConversionTest, SegmentsBesideAConvertedDirectoryAreRefused) {
  ConvertedNode node("version_2");
  node.restart_storage();
  node.group.reset();
  node.disk.restore_snapshot(node.files, sim::MemoryDisk::RestoreMode::kInPlace);
  const std::vector<std::string> names = node.disk.list_files();
  EXPECT_THAT([&] { node.restart_storage(); }, match_error("both segments and a journal"));
  EXPECT_EQ(node.disk.list_files(), names);
}

TEST(ConversionTest, EarlierReleaseRefusesNewDirectory) {
  LogHarness harness;
  harness.restart_log();
  EXPECT_THAT([&] { read_newest_segment(harness.disk); }, match_error("format version 4"));
}

TEST(ConversionTest, ArchiveGetsTheSegmentsAndReplayHasEachRecordOnce) {
  const TemporaryDirectory directory;
  const std::filesystem::path archive_path = directory.get_path() / "archive";
  std::filesystem::copy(HST_FIXTURE_DIRECTORY "/version_2", directory.get_path() / "log");
  std::filesystem::create_directory(archive_path);
  std::filesystem::rename(directory.get_path() / "log/000000000001.segment",
                          archive_path / "000000000001.segment");
  const auto file_system = make_posix_file_system(directory.get_path() / "log", archive_path);
  GroupHarness node;
  node.group.emplace(*file_system, node.config, node.name);
  node.write_chunk({node.group->get_incarnation(), 1}, 0, "new", node.name, /*is_sealed=*/true);
  node.group.reset();
  const ReplayedText replayed = replay_text(*file_system);
  EXPECT_EQ(replayed.text, "singleabcdefghnew");
  EXPECT_THAT(replayed.damage, IsEmpty());
  EXPECT_THAT(replayed.uncertain_ends, IsEmpty());
  EXPECT_EQ(replay_text(archive_path.string()).text, "singleabcdefgh");
}

}  // namespace
}  // namespace hst
