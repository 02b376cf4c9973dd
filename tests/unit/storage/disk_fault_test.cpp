#include <gtest/gtest-spi.h>

#include "storage/format.h"
#include "tests/unit/storage/log_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using storage::get_segment_name;
using storage::kSectorSize;
using testing::IsEmpty;
using testing::Not;
using RestoreMode = sim::MemoryDisk::RestoreMode;
using Snapshot = sim::MemoryDisk::Snapshot;

MutableByteView get_sector(Snapshot& files, std::uint64_t segment_number, std::size_t index) {
  return MutableByteView(files.at(get_segment_name(segment_number)).bytes)
      .subspan(index * kSectorSize, kSectorSize);
}

// Changes the content of a killed node's files and no metadata, as a faulty device does.
void edit_device(LogHarness& harness, const std::function<void(Snapshot&)>& edit_files) {
  harness.log.reset();
  Snapshot files = harness.disk.take_snapshot();
  edit_files(files);
  harness.disk.restore_snapshot(files, RestoreMode::kBlockLevel);
}

TEST(TornWriteTest, EverySubsetOfSectorsResolves) {
  for (unsigned lost_sectors = 0; lost_sectors < 8; ++lost_sectors) {
    SCOPED_TRACE(lost_sectors);
    LogHarness harness;
    const Incarnation incarnation = harness.restart_log();
    harness.commit_text(1, "abc");
    Snapshot before = harness.disk.take_snapshot();
    harness.commit_text(1, std::string(1200, 'x'));  // Sectors 3 to 5.
    edit_device(harness, [&](Snapshot& files) {
      for (unsigned index = 0; index < 3; ++index) {
        if ((lost_sectors >> index & 1) == 0) continue;
        std::ranges::copy(get_sector(before, 1, 3 + index), get_sector(files, 1, 3 + index).begin());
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
  // A page has eight sectors. The batches of "a" to "p" are in sectors 2 to 17.
  const TestCase test_cases[] = {
      {"first header copy", 0, "ghijklmnop", kUnknownAnswer},
      {"middle batch", 9, "abcdefop", kUnknownAnswer},
      {"last batch", 17, "abcdefghijklmn", kUnknownAnswer},
      {"filler", 40, "abcdefghijklmnop", make_delivered_answer(16)},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    LogHarness harness;
    harness.config.segment_size = 64 << 10;
    const Incarnation incarnation = harness.restart_log();
    harness.commit_each_byte(1, "abcdefghijklmnop");
    harness.disk.fail_reads_at(get_segment_name(1), test_case.sector_index * kSectorSize);
    harness.restart_log();
    EXPECT_EQ(harness.find_delivery(1, incarnation), test_case.expected_answer);
    const ReplayedText replayed = replay_text(harness.disk);
    EXPECT_EQ(replayed.text, test_case.expected_text);
    EXPECT_EQ(replayed.damage.empty(), test_case.expected_answer != kUnknownAnswer);
  }
}

TEST(CorruptionTest, DamageToAcknowledgedBatchesIsUnknown) {
  struct TestCase {
    const char* name;
    void (*edit_files)(Snapshot&);
    const char* expected_text;
  };
  // Segments 1 to 3 hold "abcd", "efghi" and "jk"; segment 4 is the spare.
  const TestCase test_cases[] = {
      {"last header", [](Snapshot& files) { get_sector(files, 3, 2)[20] ^= 1; }, "abcdefghij"},
      {"last body", [](Snapshot& files) { get_sector(files, 3, 2)[80] ^= 1; }, "abcdefghij"},
      {"zeroed tail", [](Snapshot& files) { std::ranges::fill(get_sector(files, 3, 2), 0); }, "abcdefghij"},
      {"misdirected filler",
       [](Snapshot& files) { std::ranges::copy(get_sector(files, 3, 3), get_sector(files, 3, 2).begin()); },
       "abcdefghij"},
      {"middle batch", [](Snapshot& files) { get_sector(files, 2, 2)[80] ^= 1; }, "abcdeghijk"},
      {"truncated at a batch boundary",
       [](Snapshot& files) { files.at(get_segment_name(3)).bytes.resize(2 * kSectorSize); }, "abcdefghij"},
      {"missing middle segment", [](Snapshot& files) { files.erase(get_segment_name(2)); }, "abcdjk"},
      {"missing last segments",
       [](Snapshot& files) { files.erase(files.find(get_segment_name(3)), files.end()); }, "abcdefghi"},
      {"empty last segment", [](Snapshot& files) { files.at(get_segment_name(3)).bytes.clear(); },
       "abcdefghi"},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    LogHarness harness;
    const Incarnation incarnation = harness.restart_log();
    harness.commit_each_byte(1, "abcdefghijk");
    edit_device(harness, test_case.edit_files);
    EXPECT_EQ(replay_text(harness.disk).text, test_case.expected_text);
    EXPECT_THAT(replay_text(harness.disk).damage, Not(IsEmpty()));
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      harness.restart_log();
      EXPECT_EQ(harness.find_delivery(1, incarnation), kUnknownAnswer);
      EXPECT_EQ(harness.find_delivery(2, incarnation), kUnknownAnswer);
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
  edit_device(*this, [](Snapshot& files) { get_sector(files, 1, 0)[30] ^= 1; });
  restart_log();
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(3));
}

TEST_F(DiskFaultTest, NewerFormatVersionIsRefused) {
  edit_device(*this, [](Snapshot& files) {
    storage::encode_new_segment({.version = storage::kFormatVersion + 1, .number = 1, .size = 4096}, 0,
                                get_sector(files, 1, 0));
  });
  EXPECT_THAT([&] { restart_log(); },
              match_error("format version " + std::to_string(storage::kFormatVersion + 1)));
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

TEST_F(DiskFaultTest, SuccessorExposesRestoreInPlace) {
  const Snapshot snapshot = disk.take_snapshot();
  commit_text(1, "def");
  restart_log();
  log.reset();
  disk.restore_snapshot(snapshot, RestoreMode::kInPlace);
  restart_log();
  EXPECT_EQ(find_delivery(1, incarnation), kUnknownAnswer);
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

TEST_F(DiskFaultTest, FullDiskFailsAfterPrewrittenSpaceAndLosesNothing) {
  disk.set_full(true);
  EXPECT_THAT([&] { commit_each_byte(1, "defghijklmnop"); }, match_error("no space"));
  EXPECT_THAT([&] { restart_log(); }, match_error("no space"));
  disk.set_full(false);
  restart_log();
  EXPECT_EQ(replay_text(disk).text, "abcdefghijk");
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(11));
}

TEST_F(DiskFaultTest, FullDiskIsHarmlessIfClearedBeforeRotation) {
  disk.set_full(true);
  commit_each_byte(1, "defghijk");
  disk.set_full(false);
  commit_each_byte(1, "lmnop");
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
