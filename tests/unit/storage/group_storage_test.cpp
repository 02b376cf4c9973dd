#include <thread>

#include "hst/endpoint_config.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using storage::GenerationId;
using storage::IndexRange;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr GenerationId kFirst{kLog, 1};
constexpr GenerationId kSecond{kLog, 2};

struct GroupStorageTest : testing::Test, GroupHarness {
  void open_first_generation() {
    restart_storage();
    group->open_generation(kFirst, 0, {"a", "b", "c"});
  }

  // Flips a bit of `text` in the segments of a killed node.
  void corrupt_text(std::string_view text) {
    group.reset();
    sim::MemoryDisk::Snapshot files = disk.take_snapshot();
    for (auto& [file_name, image] : files) {
      if (const std::size_t offset = to_text(image.bytes).find(text); offset != std::string_view::npos)
        image.bytes[offset] ^= 1;
    }
    disk.restore_snapshot(files, sim::MemoryDisk::RestoreMode::kBlockLevel);
  }
};

TEST_F(GroupStorageTest, AllGroupsShareOneWriteAndOneSync) {
  open_first_generation();
  group->open_generation({kOtherLog, 1}, 0, {"b", "a"});
  for (const GenerationId id : {kFirst, GenerationId{kOtherLog, 1}}) {
    group->save_state(id, to_bytes("vote"));
    group->append_entry(id, 0, view_entry(make_entry("order")));
  }
  disk.crash_after(2);
  const std::uint64_t position = group->submit_changes();
  EXPECT_EQ(group->get_durable_position(), position);
}

TEST_F(GroupStorageTest, RecoveryReturnsLastCompletePassAndUnreleasedEntries) {
  open_first_generation();
  append_each_byte(kFirst, 0, "abc");
  group->mark_committed(kFirst, 3);
  for (const std::string_view part : {"replaced", "complete", "incomplete"}) {
    group->begin_pass(kLog);
    group->append_pass_part(kLog, to_bytes(part));
    if (part != "incomplete") group->end_pass(kLog);
  }
  group->release_entries(kFirst, 2);
  group->flush_changes();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_storage();
    EXPECT_EQ(to_text(group->take_recovered_passes().at(kLog).at(0)), "complete");
    const std::vector<storage::RecoveredGeneration> generations = group->take_recovered_generations();
    ASSERT_EQ(generations.size(), 1);
    EXPECT_EQ(generations[0].begin_index, 2);
    EXPECT_EQ(get_text(generations[0].entries), "c");
  }
  group->release_passes(kLog);
  group->flush_changes();
  restart_storage();
  EXPECT_THAT(group->take_recovered_passes(), IsEmpty());
}

TEST_F(GroupStorageTest, CommitMarkSharesNextSyncOrGetsItsOwn) {
  open_first_generation();
  append_each_byte(kFirst, 0, "a");
  const std::uint64_t sync_count = group->get_statistics().sync_count;
  group->mark_committed(kFirst, 1);
  append_each_byte(kFirst, 1, "b");
  group->mark_committed(kFirst, 2);
  EXPECT_EQ(group->get_statistics().sync_count, sync_count + 1);
  EXPECT_EQ(replay_text(disk).text, "a");
  advance_time(EndpointConfig::kMaxCommitInterval);
  EXPECT_EQ(replay_text(disk).text, "a");
  advance_time(5ms - EndpointConfig::kMaxCommitInterval);
  EXPECT_EQ(replay_text(disk).text, "ab");
}

TEST_F(GroupStorageTest, FailureIsReportedAndCachedEntriesStayReadable) {
  open_first_generation();
  disk.fail_next_sync();
  const std::uint64_t position = group->get_durable_position();
  append_each_byte(kFirst, 0, "ab");
  group->flush_changes();
  EXPECT_THAT(group->get_failure(), testing::Optional(HasSubstr("input/output error")));
  EXPECT_EQ(group->get_durable_position(), position);
  cached_entries = {make_entry("a"), make_entry("b")};
  EXPECT_EQ(read_text(kLog), "ab");
  EXPECT_THAT(get_source().list_logs().at(0).ranges, ElementsAre(IndexRange{0, 2}));
}

TEST_F(GroupStorageTest, ReplayHasOnlyOwnCommittedRecordsAndReportsUndecidedOnes) {
  open_first_generation();
  write_closed_generation({kOtherLog, 1}, 0, "xyz", {"b", "a", "c"});
  append_each_byte(kFirst, 0, "abc");
  group->mark_committed(kFirst, 2);
  group->flush_changes();
  restart_storage();
  EXPECT_EQ(replay_text(disk).text, "ab");
  EXPECT_THAT(replay_text(disk).uncertain_ends, ElementsAre(HasSubstr("only its group knows")));
  append_each_byte(kFirst, 2, "d");
  group->mark_committed(kFirst, 3);
  group->mark_sealed(kLog, 3);
  group->flush_changes();
  const ReplayedText replayed = replay_text(disk);
  EXPECT_EQ(replayed.text, "abd");
  EXPECT_THAT(replayed.uncertain_ends, IsEmpty());
  EXPECT_THAT(replayed.warnings, IsEmpty());
}

TEST_F(GroupStorageTest, LostOverwriteNeverCommitsTheReplacedEntry) {
  config.segment_size = 64 << 10;
  open_first_generation();
  append_each_byte(kFirst, 0, "a");
  group->append_entry(kFirst, 0, view_entry(make_entry("replacement", 2)));
  group->submit_changes();
  group->mark_committed(kFirst, 1);
  group->flush_changes();
  corrupt_text("replacement");
  EXPECT_EQ(replay_text(disk).text, "");
  restart_storage();
  EXPECT_EQ(group->take_recovered_generations().at(0).commit_index, 0);
}

TEST_F(GroupStorageTest, UnreadableClosedRangeLeavesTheCatalog) {
  open_first_generation();
  group->append_entry(kFirst, 0, view_entry(make_entry("damaged")));
  group->mark_committed(kFirst, 1);
  group->release_generation(kFirst);
  group->submit_changes();
  write_closed_generation(kSecond, 1, "abcdefgh");
  corrupt_text("damaged");
  EXPECT_EQ(replay_text(disk).text, "abcdefgh");
  EXPECT_THAT(replay_text(disk).damage, testing::Contains(HasSubstr("entries [0, 1)")));
  restart_storage();
  EXPECT_EQ(read_text(kLog), "");
  EXPECT_THAT(get_source().list_logs().at(0).ranges, ElementsAre(IndexRange{1, 9}));
}

TEST_F(GroupStorageTest, ClosedRangeWithAReadErrorLeavesTheCatalog) {
  restart_storage();
  write_closed_generation(kFirst, 0, "a");
  ASSERT_EQ(read_text(kLog), "a");
  disk.fail_reads_at(storage::get_segment_name(1), 2 * storage::kSectorSize);
  EXPECT_EQ(read_text(kLog), "");
  EXPECT_THAT(get_source().list_logs().at(0).ranges, IsEmpty());
}

TEST_F(GroupStorageTest, UnreadableFirstSegmentIsDamage) {
  restart_storage();
  const Incarnation first_process = group->get_incarnation();
  restart_storage();
  const Incarnation second_process = group->get_incarnation();
  group.reset();
  sim::MemoryDisk::Snapshot files = disk.take_snapshot();
  std::ranges::fill(files.at(storage::get_segment_name(1)).bytes, 0);
  disk.restore_snapshot(files, sim::MemoryDisk::RestoreMode::kBlockLevel);
  restart_storage();
  EXPECT_TRUE(group->get_disk_history().is_damaged_since(first_process));
  EXPECT_TRUE(group->get_disk_history().is_intact_since(second_process));
}

TEST_F(GroupStorageTest, ReplayOfOwnLogWithoutSealHasAnUncertainEnd) {
  restart_storage();
  write_closed_generation(kFirst, 0, "ab");
  group.reset();
  EXPECT_THAT(replay_text(disk).uncertain_ends, ElementsAre(HasSubstr("not sealed")));
}

TEST_F(GroupStorageTest, OpenGenerationBlocksRetentionUntilRewritten) {
  config.retention_size = 4 * config.segment_size;
  open_first_generation();
  group->save_state(kFirst, to_bytes("vote"));
  append_each_byte(kFirst, 0, "a");
  write_closed_generation({kOtherLog, 1}, 0, std::string(40, 'x'));
  EXPECT_GT(group->get_statistics().retained_size, config.retention_size);
  std::vector<GenerationId> requests;
  while (const auto id = group->poll_rewrite_request()) requests.push_back(*id);
  EXPECT_THAT(requests, testing::Contains(kFirst));

  append_each_byte(kFirst, 0, "a");
  advance_time(1s);
  EXPECT_LE(group->get_statistics().retained_size, config.retention_size);
  restart_storage();
  const auto generations = group->take_recovered_generations();
  ASSERT_EQ(generations.size(), 1);
  EXPECT_EQ(to_text(generations[0].state), "vote");
  EXPECT_EQ(get_text(generations[0].entries), "a");
  const storage::LogDescription other = get_source().list_logs().at(1);
  EXPECT_GT(other.expired_index, 0);
  EXPECT_THAT(other.ranges, ElementsAre(IndexRange{other.expired_index, 40}));
  EXPECT_THAT(replay_text(disk).damage, IsEmpty());
}

TEST_F(GroupStorageTest, SegmentsThatExpireAfterTheLastCheckpointAreNoDamage) {
  config.retention_age = 1h;
  restart_storage();
  write_closed_generation(kFirst, 0, "old");
  group->mark_sealed(kLog, 3);
  write_closed_generation({kOtherLog, 1}, 0, std::string(40, 'x'), {"b", "a"});
  advance_time(40min);
  write_closed_generation({kOtherLog, 2}, 40, std::string(40, 'y'), {"b", "a"});
  for (const Incarnation id : {kLog, kOtherLog}) group->set_consent_index(id, UINT64_MAX);
  advance_time(30min);
  ASSERT_EQ(get_source().list_logs().at(0).expired_index, 3);
  EXPECT_THAT(replay_text(disk).damage, IsEmpty());
  restart_storage();
  EXPECT_EQ(get_source().list_logs().at(0).expired_index, 3);
}

TEST_F(GroupStorageTest, RetentionThatOvertakesAReaderIsNoDamage) {
  config.retention_age = 1h;
  restart_storage();
  write_closed_generation(kFirst, 0, std::string(40, 'x'));
  advance_time(40min);
  write_closed_generation(kSecond, 40, std::string(40, 'y'));
  group->set_consent_index(kLog, UINT64_MAX);
  bool has_read = false;
  const ReplaySummary summary = replay_delivery_log(disk, [&](const ReplayedRecord&) {
    if (!std::exchange(has_read, true)) advance_time(30min);
  });
  EXPECT_THAT(summary.damage, IsEmpty());
  EXPECT_THAT(summary.uncertain_ends, testing::Contains(HasSubstr("during the read")));
}

TEST_F(GroupStorageTest, SkippedGenerationIsNoDamage) {
  restart_storage();
  write_closed_generation(kFirst, 0, "ab");
  write_closed_generation({kLog, 3}, 4, "ef");
  group->mark_sealed(kLog, 6);
  group->flush_changes();
  const ReplayedText replayed = replay_text(disk);
  EXPECT_THAT(replayed.damage, IsEmpty());
  EXPECT_THAT(replayed.uncertain_ends, ElementsAre(HasSubstr("entries [2, 4)")));
}

TEST_F(GroupStorageTest, DirectoryChangesBetweenOneCopyAndReplication) {
  config.recovery_size = 1;
  const Incarnation first = restart_log();
  commit_each_byte(1, "abcdefghijkl");
  restart_storage();
  EXPECT_EQ(group->find_unreplicated_delivery(make_ownership(1, first), {}), make_delivered_answer(12));
  const Incarnation second = group->get_incarnation();
  write_closed_generation({second, 1}, 0, "mnopqrstuvwx");
  group.reset();
  restart_log();
  commit_text(2, "yz");
  EXPECT_EQ(find_delivery(1, second), kUnknownAnswer);
  EXPECT_EQ(replay_text(disk).text, "abcdefghijklmnopqrstuvwxyz");
  EXPECT_EQ(read_text(first) + read_text(second) + read_text(log->get_incarnation()), replay_text(disk).text);
}

TEST_F(GroupStorageTest, ClusterReplayCombinesHolders) {
  GroupHarness other("b", 2);
  restart_storage();
  other.restart_storage();
  write_closed_generation(kFirst, 0, "ab", {"c", "a"});
  other.write_closed_generation(kSecond, 2, "cd", {"c", "b"});
  for (GroupHarness* node : {static_cast<GroupHarness*>(this), &other})
    node->write_closed_generation({kLog, 3}, 4, "ef", {"c", "a", "b"});
  std::string text;
  const auto append_payload = [&](const ReplayedRecord& record) {
    EXPECT_EQ(record.node_name, "c");
    EXPECT_EQ(record.generation, 1 + record.entry_index / 2);
    text += to_text(record.payload);
  };
  EXPECT_THAT(replay_cluster_logs(std::vector<LogFileSystem*>{&disk, &other.disk}, append_payload).damage,
              IsEmpty());
  EXPECT_EQ(std::exchange(text, {}), "abcdef");
  EXPECT_THAT(replay_cluster_logs(std::vector<LogFileSystem*>{&disk}, append_payload).damage,
              ElementsAre(HasSubstr("entries [2, 4)")));
  EXPECT_EQ(text, "abef");
}

TEST_F(GroupStorageTest, ReaderOfRunningNodeWaitsForCommitMarkAndNoticesFailedDisk) {
  const TemporaryDirectory directory;
  std::atomic<bool> is_failing = false;
  const auto file_system = intercept_syncs(make_posix_file_system(directory.get_path()), [&] {
    if (is_failing) throw Error(ErrorKind::kStorage, "input/output error");
    std::this_thread::sleep_for(10ms);
  });
  group.emplace(*file_system, config, name, *this);
  const GenerationId id{group->get_incarnation(), 1};
  group->open_generation(id, 0, {name});
  append_each_byte(id, 0, "a");
  group->flush_changes();
  group->mark_committed(id, 1);
  const ReplayedText replayed = replay_text(directory.get_path());
  EXPECT_TRUE(replayed.text == "a" || !replayed.uncertain_ends.empty());
  EXPECT_THAT(replayed.uncertain_ends, testing::Each(HasSubstr("behind its log")));

  is_failing = true;
  append_each_byte(id, 1, "b");
  group->flush_changes();
  EXPECT_THAT(replay_text(directory.get_path()).uncertain_ends, ElementsAre(HasSubstr("cannot write")));
  group.reset();
}

TEST_F(GroupStorageTest, ClusterReplayWarnsIfARunningNodeRecordsNoCommit) {
  const TemporaryDirectory directory;
  const auto file_system = make_posix_file_system(directory.get_path());
  group.emplace(*file_system, config, name, *this);
  const GenerationId id{group->get_incarnation(), 1};
  group->open_generation(id, 0, {name});
  append_each_byte(id, 0, "a");
  group->flush_changes();
  const std::vector<std::string> directories{directory.get_path()};
  EXPECT_THAT(replay_cluster_logs(directories, [](const ReplayedRecord&) {}).warnings,
              ElementsAre(HasSubstr("behind its log")));
  group.reset();
}

TEST_F(GroupStorageTest, CheckpointLargerThanSegmentSizeDoesNotRotateOnEachCommit) {
  constexpr std::size_t kCommitCount = 64;
  restart_storage();
  const GenerationId id{kLog, 1};
  group->open_generation(id, 0, {name});
  group->save_state(id, Bytes(32 * config.segment_size));
  group->flush_changes();
  append_each_byte(id, 0, std::string(kCommitCount, 'x'));
  group->flush_changes();
  EXPECT_LT(storage::parse_segment_numbers(disk.list_files()).back(), kCommitCount / 4);
}

TEST_F(GroupStorageTest, OpensFormatVersion1) {
  const TemporaryDirectory directory;
  std::filesystem::copy(HST_FIXTURE_DIRECTORY "/version_1", directory.get_path());
  const auto file_system = make_posix_file_system(directory.get_path());
  for (const std::string_view text : {"x", "y"}) {
    group.emplace(*file_system, config, name, *this);
    write_closed_generation({group->get_incarnation(), 1}, 0, text);
  }
  std::string text;
  const std::vector<storage::LogDescription> logs = get_source().list_logs();
  for (const storage::LogDescription& description : logs) text += read_text(description.log);
  EXPECT_EQ(text, "abcdefsecondxy");
  EXPECT_EQ(replay_text(directory.get_path()).text, text);
  EXPECT_EQ(group->find_unreplicated_delivery({ConnectionId{7}, Epoch{1}, logs.at(0).log}, {}),
            make_delivered_answer(6));
  group.reset();
}

// The fixture is never regenerated. Its first incarnation had one copy. Its second closed one generation,
// sealed its log in the next, and was killed with an uncommitted entry of another node's log.
TEST_F(GroupStorageTest, OpensFormatVersion2) {
  const TemporaryDirectory directory;
  std::filesystem::copy(HST_FIXTURE_DIRECTORY "/version_2", directory.get_path());
  const ReplayedText replayed = replay_text(directory.get_path());
  EXPECT_EQ(replayed.text, "singleabcdefgh");
  EXPECT_THAT(replayed.damage, IsEmpty());
  EXPECT_THAT(replayed.uncertain_ends, IsEmpty());

  const auto file_system = make_posix_file_system(directory.get_path());
  group.emplace(*file_system, config, name, *this);
  EXPECT_EQ(read_text(kOtherLog), "wxy");
  const auto generations = group->take_recovered_generations();
  group.reset();
  ASSERT_EQ(generations.size(), 1);
  EXPECT_EQ(to_text(generations[0].state), "vote");
  EXPECT_EQ(get_text(generations[0].entries), "xyz");
}

}  // namespace
}  // namespace hst
