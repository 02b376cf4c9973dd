#include <thread>

#include "hst/endpoint_config.h"
#include "storage/unrecorded_log.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using storage::GenerationId;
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

  // Flips a bit of `text` in the files of a killed node.
  void corrupt_text(std::string_view text) {
    group.reset();
    edit_files([&](sim::MemoryDisk::Snapshot& files) {
      for (auto& [file_name, image] : files) {
        if (const std::size_t offset = to_text(image.bytes).find(text); offset != std::string_view::npos)
          image.bytes[offset] ^= 1;
      }
    });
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

TEST_F(GroupStorageTest, FailureIsReportedAndOpenChunkStaysReadable) {
  open_first_generation();
  disk.fail_next_sync();
  const std::uint64_t position = group->get_durable_position();
  append_each_byte(kFirst, 0, "ab");
  group->flush_changes();
  EXPECT_THAT(group->get_failure(), testing::Optional(HasSubstr("input/output error")));
  EXPECT_EQ(group->get_durable_position(), position);
  group->get_chunks().append_entry(kFirst, name, 0, view_entry(make_entry("a")));
  EXPECT_EQ(read_text(kLog), "a");
}

TEST_F(GroupStorageTest, ReplayHasOnlyOwnCommittedRecordsAndReportsUndecidedOnes) {
  open_first_generation();
  write_chunk({kOtherLog, 1}, 0, "xyz", "b");
  append_each_byte(kFirst, 0, "abc");
  group->mark_committed(kFirst, 2);
  group->flush_changes();
  restart_storage();
  EXPECT_EQ(replay_text(disk).text, "ab");
  EXPECT_THAT(replay_text(disk).uncertain_ends, ElementsAre(HasSubstr("only its group knows")));
  append_each_byte(kFirst, 2, "d");
  group->append_entry(kFirst, 3, view_entry(storage::make_seal_entry(0, false, {})));
  group->mark_committed(kFirst, 4);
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

TEST_F(GroupStorageTest, CommittedEntriesOfDamagedJournalBecomeChunks) {
  open_first_generation();
  append_each_byte(kFirst, 0, "a");
  group->mark_committed(kFirst, 1);
  group->append_entry(kFirst, 1, view_entry(make_entry("damaged")));
  group->submit_changes();
  append_each_byte(kFirst, 2, "cdefghij");
  group->mark_committed(kFirst, 10);
  group->flush_changes();
  corrupt_text("damaged");
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    EXPECT_EQ(replay_text(disk).text, "acdefghij");
    restart_storage();
    group->release_generation(kFirst);
    group->flush_changes();
  }
  EXPECT_EQ(read_text(kLog, 2), "cdefghij");
}

TEST_F(GroupStorageTest, ReplayContinuesAfterDamagedChunk) {
  restart_storage();
  write_chunk(kFirst, 0, "Q");
  write_chunk(kSecond, 1, "abcdefgh");
  group.reset();
  edit_files([&](auto& files) { files.at(list_files("chunk-").front()).bytes.back() ^= 1; });
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    EXPECT_EQ(replay_text(disk).text, "abcdefgh");
    EXPECT_THAT(replay_text(disk).damage, ElementsAre(HasSubstr("entries [0, 1)")));
    restart_storage();
    EXPECT_EQ(read_text(kLog), "");
  }
}

TEST_F(GroupStorageTest, UnreadableJournalIsDamage) {
  restart_storage();
  const Incarnation process = group->get_incarnation();
  group.reset();
  edit_files([&](auto& files) { std::ranges::fill(files.at(list_files("journal-").front()).bytes, 0); });
  restart_storage();
  EXPECT_TRUE(group->get_disk_history().is_damaged_since(process));
  EXPECT_TRUE(group->get_disk_history().is_intact_since(group->get_incarnation()));
}

TEST_F(GroupStorageTest, ReplayOfOwnLogWithoutSealHasAnUncertainEnd) {
  restart_storage();
  write_chunk(kFirst, 0, "ab");
  group.reset();
  EXPECT_THAT(replay_text(disk).uncertain_ends, ElementsAre(HasSubstr("not sealed")));
}

TEST_F(GroupStorageTest, KilledSoleMemberHasItsWholeLogUnlessItsDirectoryIsACopy) {
  restart_storage();
  const GenerationId id{group->get_incarnation(), 1};
  group->open_generation(id, 0, {name});
  append_each_byte(id, 0, "ab");
  group->mark_committed(id, 2);
  group->flush_changes();
  group.reset();
  EXPECT_EQ(replay_text(disk).text, "ab");
  EXPECT_THAT(replay_text(disk).uncertain_ends, IsEmpty());
  disk.restore_snapshot(disk.take_snapshot());
  EXPECT_THAT(replay_text(disk).uncertain_ends, testing::Contains(HasSubstr("copied")));
}

TEST_F(GroupStorageTest, IdleGenerationAndCompletePassAreAskedToRewrite) {
  open_first_generation();
  group->save_state(kFirst, to_bytes("vote"));
  group->begin_pass(kLog);
  group->append_pass_part(kLog, to_bytes("row"));
  group->end_pass(kLog);
  group->begin_pass(kOtherLog);
  group->append_pass_part(kOtherLog, to_bytes("row"));
  append_each_byte(kFirst, 0, "a");
  group->open_generation({kOtherLog, 1}, 0, {"b"});
  append_each_byte({kOtherLog, 1}, 0, std::string(20, 'x'));
  std::set<GenerationId> requests;
  while (const auto id = group->poll_rewrite_request()) requests.insert(*id);
  EXPECT_THAT(requests, ElementsAre(kFirst, GenerationId{kLog, GenerationId::kFirstPassNumber}));
}

TEST_F(GroupStorageTest, ExpiredChunksAreNoDamage) {
  restart_storage();
  write_chunk(kFirst, 0, "old");
  write_chunk(kFirst, 3, "new", name, /*is_sealed=*/true);
  group->get_chunks().set_floor(kLog, 3);
  group->flush_changes();
  const ReplayedText replayed = replay_text(disk);
  EXPECT_EQ(replayed.text, "new");
  EXPECT_TRUE(replayed.is_prefix_removed);
  EXPECT_THAT(replayed.damage, IsEmpty());
  EXPECT_THAT(replayed.uncertain_ends, IsEmpty());
}

TEST_F(GroupStorageTest, MissingChunkBeforeTheJournalIsReported) {
  restart_storage();
  group->open_generation(kFirst, 3, {name});
  write_chunk(kFirst, 0, "abc");
  disk.remove_file(list_files("chunk-").front());
  const std::vector<LogFileSystem*> disks{&disk};
  EXPECT_THAT(replay_cluster_logs(disks, [](const ReplayedRecord&) {}).damage,
              ElementsAre(HasSubstr("[0, 3)")));
}

TEST_F(GroupStorageTest, GapAfterArchivedEntriesIsDamageAlsoBelowTheFloor) {
  const TemporaryDirectory directory;
  const auto file_system =
      make_posix_file_system(directory.get_path() / "log", directory.get_path() / "archive");
  group.emplace(*file_system, config, name);
  write_chunk(kFirst, 0, "ab");
  write_chunk(kFirst, 4, "ef");
  write_chunk(kFirst, 6, "gh", name, /*is_sealed=*/true);
  group->get_chunks().set_floor(kLog, 6);
  group->flush_changes();
  group.reset();
  const ReplayedText replayed = replay_text(*file_system);
  EXPECT_EQ(replayed.text, "abefgh");
  EXPECT_THAT(replayed.damage, ElementsAre(HasSubstr("entries [2, 4)")));
}

TEST_F(GroupStorageTest, RetentionThatOvertakesAReaderIsNoDamage) {
  restart_storage();
  for (const std::uint64_t index : {0, 2, 4}) write_chunk(kFirst, index, "xy");
  const ReplaySummary summary = replay_delivery_log(disk, [&](const ReplayedRecord&) {
    group->get_chunks().set_floor(kLog, 4);
    group->flush_changes();
  });
  EXPECT_THAT(summary.damage, IsEmpty());
  EXPECT_THAT(summary.uncertain_ends, testing::Contains(HasSubstr("during the read")));
}

TEST_F(GroupStorageTest, SkippedGenerationIsNoDamage) {
  restart_storage();
  write_chunk(kFirst, 0, "ab");
  write_chunk({kLog, 3}, 4, "ef", name, /*is_sealed=*/true);
  const ReplayedText replayed = replay_text(disk);
  EXPECT_THAT(replayed.damage, IsEmpty());
  EXPECT_THAT(replayed.uncertain_ends, ElementsAre(HasSubstr("entries [2, 4)")));
}

TEST_F(GroupStorageTest, NodeAdoptsTheDirectoryOfADeliveryLog) {
  const Incarnation first = restart_log();
  commit_each_byte(1, "abcdefghijkl");
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    restart_storage();
    EXPECT_EQ(read_text(first), "abcdefghijkl");
    EXPECT_THAT(group->take_recovered_generations(),
                ElementsAre(testing::Field(&storage::RecoveredGeneration::id,
                                           GenerationId{first, storage::UnrecordedLog::kGeneration})));
  }
  write_chunk({group->get_incarnation(), 1}, 0, "mnop");
  EXPECT_EQ(replay_text(disk).text, "abcdefghijklmnop");
}

TEST_F(GroupStorageTest, ClusterReplayCombinesHolders) {
  GroupHarness other("b", 2);
  restart_storage();
  other.restart_storage();
  write_chunk(kFirst, 0, "ab", "c");
  other.write_chunk(kSecond, 2, "cd", "c");
  for (GroupHarness* node : {static_cast<GroupHarness*>(this), &other})
    node->write_chunk({kLog, 3}, 4, "ef", "c");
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
  group.emplace(*file_system, config, name);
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
  group.emplace(*file_system, config, name);
  const GenerationId id{group->get_incarnation(), 1};
  group->open_generation(id, 0, {name});
  append_each_byte(id, 0, "a");
  group->flush_changes();
  const std::vector<std::string> directories{directory.get_path()};
  EXPECT_THAT(replay_cluster_logs(directories, [](const ReplayedRecord&) {}).warnings,
              ElementsAre(HasSubstr("behind its log")));
  group.reset();
}

}  // namespace
}  // namespace hst
