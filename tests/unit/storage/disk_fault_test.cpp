#include <gtest/gtest-spi.h>

#include "storage/journal/file_format.h"
#include "tests/unit/storage/log_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using storage::kSectorSize;
using storage::journal::format_file_name;
using testing::IsEmpty;
using testing::Not;
using RestoreMode = sim::MemoryDisk::RestoreMode;
using Snapshot = sim::MemoryDisk::Snapshot;

MutableByteView get_sector(Snapshot& files, std::uint64_t file_number, std::size_t index) {
  return MutableByteView(files.at(format_file_name(file_number)).bytes)
      .subspan(index * kSectorSize, kSectorSize);
}

TEST(TornWriteTest, EverySubsetOfSectorsResolves) {
  for (unsigned lost_sectors = 0; lost_sectors < 8; ++lost_sectors) {
    SCOPED_TRACE(lost_sectors);
    LogHarness harness;
    harness.config.segment_size = 8192;
    const Incarnation incarnation = harness.restart_log();
    harness.commit_text(1, "abc");
    Snapshot before = harness.disk.take_snapshot();
    harness.commit_text(1, std::string(1200, 'x'));  // Sectors 4 to 6.
    harness.edit_files([&](Snapshot& files) {
      // A chunk follows the sync.
      for (const std::string& name : harness.list_files("chunk-")) files.erase(name);
      for (unsigned index = 0; index < 3; ++index) {
        if ((lost_sectors >> index & 1) == 0) continue;
        std::ranges::copy(get_sector(before, 1, 4 + index), get_sector(files, 1, 4 + index).begin());
      }
    });
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      harness.restart_log();
      EXPECT_THAT(harness.log->get_recovery_warnings(), IsEmpty());
      EXPECT_EQ(harness.find_delivery(1, incarnation), make_delivered_answer(lost_sectors == 0 ? 1203 : 3));
    }
  }
}

// Returns whether the acknowledged records survive a power loss that destroys a 4 KiB block of the next
// commit.
bool survives_torn_block(std::size_t reported_block_size, std::uint64_t seed) {
  LogHarness harness(seed);
  harness.disk.set_block_size(reported_block_size);
  harness.config.segment_size = 32 << 10;
  const Incarnation incarnation = harness.restart_log();
  const std::string text(1 + seed % 20, 'x');
  harness.commit_each_byte(1, text);
  harness.disk.crash_after(1);
  EXPECT_THROW(harness.commit_text(1, std::string(1 + seed * 97, 'y')), Error);
  harness.log.reset();
  harness.disk.clear_faults();
  harness.disk.lose_power_within_block(4096);
  harness.restart_log();
  EXPECT_THAT(harness.find_delivery(1, incarnation),
              testing::AnyOf(kUnknownAnswer, make_delivered_answer(text.size())));
  return replay_text(harness.disk).text == text;
}

TEST(TornWriteTest, DestroyedBlockHoldsNoCommittedBatch) {
  std::size_t sector_loss_count = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    EXPECT_TRUE(survives_torn_block(4096, seed)) << "seed=" << seed;
    if (!survives_torn_block(kSectorSize, seed)) ++sector_loss_count;
  }
  EXPECT_GT(sector_loss_count, 0) << "the fault must destroy batches that share a block, as in version 2";
}

TEST(CorruptionTest, ReadErrorDamagesOnlyItsPage) {
  struct TestCase {
    const char* name;
    std::size_t sector_index;
    const char* expected_text;
    DeliveryAnswer expected_answer;
  };
  // A page has eight sectors. The batches of "a" to "p" are in sectors 3 to 18.
  const TestCase test_cases[] = {
      {"first header copy", 0, "fghijklmnop", kUnknownAnswer},
      {"middle batch", 9, "abcdenop", kUnknownAnswer},
      {"last batch", 17, "abcdefghijklm", kUnknownAnswer},
      {"unused sector", 40, "abcdefghijklmnop", make_delivered_answer(16)},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    LogHarness harness;
    harness.config.segment_size = 64 << 10;
    const Incarnation incarnation = harness.restart_log();
    harness.commit_each_byte(1, "abcdefghijklmnop");
    harness.disk.fail_reads_at(format_file_name(1), test_case.sector_index * kSectorSize);
    harness.log.reset();
    EXPECT_EQ(replay_text(harness.disk).damage.empty(), test_case.expected_answer != kUnknownAnswer);
    harness.restart_log();
    EXPECT_EQ(harness.find_delivery(1, incarnation), test_case.expected_answer);
    const ReplayedText replayed = replay_text(harness.disk);
    EXPECT_EQ(replayed.text, test_case.expected_text);
    EXPECT_EQ(replayed.uncertain_ends.empty(), test_case.expected_answer != kUnknownAnswer);
  }
}

TEST(CorruptionTest, DamageToAcknowledgedBatchesIsUnknown) {
  struct TestCase {
    const char* name;
    void (*edit_files)(Snapshot&);
    const char* expected_text;
  };
  // Files 1 to 3 hold "abc", "defgh" and "ij"; file 4 is the spare.
  const TestCase test_cases[] = {
      {"last header", [](Snapshot& files) { get_sector(files, 3, 2)[20] ^= 1; }, "abcdefghi"},
      {"last body", [](Snapshot& files) { get_sector(files, 3, 2)[80] ^= 1; }, "abcdefghi"},
      {"zeroed tail", [](Snapshot& files) { std::ranges::fill(get_sector(files, 3, 2), 0); }, "abcdefghi"},
      {"misdirected sector",
       [](Snapshot& files) { std::ranges::copy(get_sector(files, 3, 3), get_sector(files, 3, 2).begin()); },
       "abcdefghi"},
      {"middle batch", [](Snapshot& files) { get_sector(files, 2, 2)[80] ^= 1; }, "abcdfghij"},
      {"truncated at a batch boundary",
       [](Snapshot& files) { files.at(format_file_name(3)).bytes.resize(2 * kSectorSize); }, "abcdefghi"},
      {"missing middle file", [](Snapshot& files) { files.erase(format_file_name(2)); }, "abcij"},
      {"missing last files",
       [](Snapshot& files) { files.erase(files.find(format_file_name(3)), files.end()); }, "abcdefgh"},
      {"empty last file", [](Snapshot& files) { files.at(format_file_name(3)).bytes.clear(); }, "abcdefgh"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    LogHarness harness;
    const Incarnation incarnation = harness.restart_log();
    harness.commit_each_byte(1, "abcdefghij");
    harness.edit_files(test_case.edit_files);
    EXPECT_EQ(replay_text(harness.disk).text, test_case.expected_text);
    EXPECT_THAT(replay_text(harness.disk).damage, Not(IsEmpty()));
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      harness.restart_log();
      EXPECT_EQ(harness.find_delivery(1, incarnation), kUnknownAnswer);
      EXPECT_EQ(harness.find_delivery(2, incarnation), kUnknownAnswer);
      EXPECT_EQ(replay_text(harness.disk).text, test_case.expected_text);
      EXPECT_THAT(replay_text(harness.disk).uncertain_ends, Not(IsEmpty()));
    }
  }
}

struct DiskFaultTest : testing::Test, LogHarness {
  DiskFaultTest() { commit_text(1, "abc"); }

  // Takes a snapshot, commits "def", and restarts from the snapshot after `delay`.
  void restart_from_stale_disk(RestoreMode mode, Duration delay) {
    const Snapshot snapshot = disk.take_snapshot();
    commit_text(1, "def");
    last_position = log->poll_committed_position();
    log.reset();
    now += delay;
    disk.restore_snapshot(snapshot, mode);
    restart_log();
  }

  const Incarnation incarnation = restart_log();
  std::uint64_t last_position = 0;
};

TEST_F(DiskFaultTest, SecondHeaderCopyReplacesFirst) {
  edit_files([](Snapshot& files) { get_sector(files, 1, 0)[30] ^= 1; });
  restart_log();
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(3));
}

TEST_F(DiskFaultTest, DamagedChunkNeverTurnsDeliveryIntoNothing) {
  for (int count = 0; count < 20; ++count) commit_text(2, std::string(1000, 'x'));
  edit_files([&](Snapshot& files) { files.at(list_files("chunk-").front()).bytes.back() ^= 1; });
  restart_log();
  EXPECT_EQ(find_delivery(1, incarnation), kUnknownAnswer);
  EXPECT_EQ(find_delivery(2, incarnation), make_delivered_answer(20'000));
  EXPECT_THAT(replay_text(disk).damage, Not(IsEmpty()));
}

TEST_F(DiskFaultTest, OldJournalBesideNewerChunksIsUnknownAndLosesNoChunk) {
  Snapshot files = disk.take_snapshot();
  for (int count = 0; count < 20; ++count) commit_text(1, std::string(1000, 'x'));
  log.reset();
  for (const std::string& name : list_files("chunk-")) files[name] = disk.take_snapshot().at(name);
  disk.restore_snapshot(files, RestoreMode::kBlockLevel);
  restart_log();
  EXPECT_EQ(find_delivery(1, incarnation), kUnknownAnswer);
  EXPECT_GT(replay_text(disk).text.size(), 15'000);
}

TEST(CorruptionTest, DamageAfterInterruptedStartGivesNoLowOffset) {
  for (std::uint64_t operation_count = 0; operation_count < 30; ++operation_count) {
    LogHarness harness;
    const Incarnation incarnation = harness.restart_log();
    harness.commit_each_byte(1, "ab");
    harness.disk.crash_after(operation_count);
    EXPECT_THROW((harness.restart_log(), harness.commit_each_byte(2, std::string(30, 'x'))), Error);
    harness.disk.clear_faults();
    harness.edit_files([](Snapshot& files) {
      if (files.contains(format_file_name(1))) get_sector(files, 1, 4)[0] ^= 1;
    });
    harness.restart_log();
    EXPECT_THAT(harness.find_delivery(1, incarnation),
                testing::AnyOf(kUnknownAnswer, make_delivered_answer(2)))
        << "operation_count=" << operation_count;
  }
}

TEST_F(DiskFaultTest, EmptyDiskIsUnknown) {
  log.reset();
  disk.erase_files();
  EXPECT_NE(restart_log(), incarnation);
  EXPECT_EQ(find_delivery(1, incarnation), kUnknownAnswer);
}

TEST_F(DiskFaultTest, CopyReplaysButStaysUnknownAcrossRestarts) {
  restart_from_stale_disk(RestoreMode::kCopy, 0s);
  EXPECT_EQ(replay_text(disk).text, "abc");
  EXPECT_THAT(replay_text(disk).damage, IsEmpty());
  EXPECT_THAT(log->get_recovery_warnings(), testing::ElementsAre(testing::HasSubstr("copied")));
  const Incarnation successor = log->get_incarnation();
  commit_text(2, "xy");
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EXPECT_EQ(find_delivery(1, incarnation), kUnknownAnswer);
    EXPECT_EQ(find_delivery(2, successor), make_delivered_answer(2));
    restart_log();
  }
}

TEST_F(DiskFaultTest, CopyAnswersForIncarnationWithSuccessor) {
  const Incarnation successor = restart_log();
  restart_from_stale_disk(RestoreMode::kCopy, 1h);
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(3));
  EXPECT_EQ(find_delivery(1, successor), kUnknownAnswer);
}

TEST_F(DiskFaultTest, CopyAnswersForClosedIncarnation) {
  log->close();
  log.reset();
  disk.restore_snapshot(disk.take_snapshot());
  restart_log();
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(3));
}

TEST_F(DiskFaultTest, ChangeTimeExposesRestoreInPlace) {
  restart_from_stale_disk(RestoreMode::kInPlace, 1001ms);
  EXPECT_EQ(find_delivery(1, incarnation), kUnknownAnswer);
}

TEST_F(DiskFaultTest, SuccessorsChunksOutliveRestoreInPlace) {
  const Snapshot snapshot = disk.take_snapshot();
  commit_text(1, "def");
  restart_log();
  log.reset();
  disk.restore_snapshot(snapshot, RestoreMode::kInPlace);
  restart_log();
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(6));
}

TEST_F(DiskFaultTest, ClientPositionExposesBlockLevelRestore) {
  restart_from_stale_disk(RestoreMode::kBlockLevel, 1h);
  EXPECT_EQ(find_delivery(1, incarnation, {.last = last_position}), kUnknownAnswer);
}

// An expected failure: a power loss at the time of the snapshot leaves the same disk.
TEST_F(DiskFaultTest, BlockLevelRestoreWithoutAClientPositionGivesNoLowOffset) {
  restart_from_stale_disk(RestoreMode::kBlockLevel, 1h);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(find_delivery(1, incarnation), make_delivered_answer(3)),
                          "make_delivered_answer(3)");
}

TEST_F(DiskFaultTest, ClientPositionDoesNotAffectOtherAnswers) {
  restart_log();
  EXPECT_EQ(find_delivery(2, incarnation, {.last = 1000}), kUnknownAnswer);
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(3));
}

TEST_F(DiskFaultTest, FullDiskFailsOnceTheJournalIsFullAndLosesNothing) {
  disk.set_full(true);
  EXPECT_THAT([&] { commit_each_byte(1, "defghijklmnop"); }, match_error("no space"));
  EXPECT_THAT([&] { restart_log(); }, match_error("no space"));
  disk.set_full(false);
  restart_log();
  EXPECT_EQ(replay_text(disk).text, "abcdefghij");
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(10));
}

TEST_F(DiskFaultTest, FullDiskIsHarmlessIfClearedBeforeRotation) {
  disk.set_full(true);
  commit_each_byte(1, "defghij");
  disk.set_full(false);
  commit_each_byte(1, "klmnop");
  EXPECT_EQ(replay_text(disk).text, "abcdefghijklmnop");
}

TEST(FailedSyncTest, IsFatalAndRecoveredAnswerSurvivesPowerLoss) {
  std::set<std::uint64_t> end_offsets;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    LogHarness harness(seed);
    const Incarnation incarnation = harness.restart_log();
    harness.commit_text(1, "abc");
    harness.disk.fail_next_sync();
    EXPECT_THAT([&] { harness.commit_text(1, "def"); }, match_error("input/output error"));
    EXPECT_THAT([&] { harness.log->flush_records(); }, match_error("input/output error"));
    EXPECT_EQ(harness.find_delivery(1, incarnation), kPendingAnswer);

    harness.restart_log();
    const DeliveryAnswer answer = harness.find_delivery(1, incarnation);
    end_offsets.insert(answer.end_offset.get_value());
    harness.log.reset();
    harness.disk.lose_power();
    harness.restart_log();
    EXPECT_EQ(harness.find_delivery(1, incarnation), answer);
  }
  EXPECT_THAT(end_offsets, testing::ElementsAre(3, 6));
}

}  // namespace
}  // namespace hst
