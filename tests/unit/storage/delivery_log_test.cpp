#include "tests/unit/storage/log_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

struct DeliveryLogTest : testing::Test, LogHarness {};

TEST_F(DeliveryLogTest, AnswersPendingUntilCommit) {
  const Incarnation incarnation = restart_log();
  commit_text(1, "abc");
  commit_text(2, "x");
  append_text(1, "de");
  EXPECT_TRUE(log->has_uncommitted_records());
  EXPECT_EQ(find_delivery(1, incarnation), kPendingAnswer);
  EXPECT_EQ(find_delivery(2, incarnation), make_delivered_answer(1));
  EXPECT_EQ(find_delivery(3, incarnation), kNothingAnswer);
  log->flush_records();
  EXPECT_FALSE(log->has_uncommitted_records());
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(5));
}

TEST_F(DeliveryLogTest, SeparatesEpochsAndIncarnations) {
  const Incarnation first = restart_log();
  commit_text(1, "abc");
  log->append_record({ConnectionId{1}, Epoch{3}, StreamOffset{10}, StreamOffset{20}});
  log->append_record({ConnectionId{1}, Epoch{5}, StreamOffset{20}, StreamOffset{20}, to_bytes("report")});
  log->flush_records();
  append_text(1, "uncommitted");
  const Incarnation second = restart_log();
  EXPECT_THAT(log->get_recovery_warnings(), IsEmpty());
  EXPECT_EQ(find_delivery(1, first), make_delivered_answer(3));
  EXPECT_EQ(log->find_delivery({ConnectionId{1}, Epoch{3}, first}, {}), make_delivered_answer(20));
  EXPECT_EQ(log->find_delivery({ConnectionId{1}, Epoch{5}, first}, {}), kNothingAnswer);
  EXPECT_EQ(find_delivery(1, second), kNothingAnswer);
  EXPECT_EQ(find_delivery(1, Incarnation{7}), kUnknownAnswer);
  EXPECT_EQ(replay_text(disk).text, "abcreport");
}

TEST_F(DeliveryLogTest, GroupCommitIsOneWriteAndOneSync) {
  restart_log();
  disk.crash_after(2);
  for (std::uint64_t connection = 1; connection <= 20; ++connection) append_text(connection, "order");
  log->flush_records();
  log->flush_records();
  EXPECT_EQ(log->poll_committed_position(), 1);
  EXPECT_EQ(replay_text(disk).record_count, 20);
}

TEST_F(DeliveryLogTest, StoresRecordLargerThanJournalFile) {
  const Incarnation incarnation = restart_log();
  const std::string payload(100'000, 'x');
  commit_text(1, payload);
  commit_text(1, "y");
  restart_log();
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(100'001));
  EXPECT_EQ(replay_text(disk).text, payload + "y");
}

TEST_F(DeliveryLogTest, RetentionBySizeNeverTurnsDeliveryIntoNothing) {
  config.retention_size = 16 * config.segment_size;
  const Incarnation incarnation = restart_log();
  const std::uint64_t early_position = log->poll_committed_position();
  commit_text(1, "removed");
  for (int count = 0; count < 100; ++count) commit_text(2, std::string(1000, 'x'));
  const std::uint64_t late_position = log->poll_committed_position();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    EXPECT_LE(log->get_retained_size(), config.retention_size);
    std::uint64_t directory_size = 0;
    for (const auto& [name, image] : disk.take_snapshot()) directory_size += image.bytes.size();
    EXPECT_LE(directory_size, config.retention_size + 512);
    EXPECT_EQ(find_delivery(1, incarnation, {.first = early_position}), kUnknownAnswer);
    EXPECT_EQ(find_delivery(2, incarnation, {.first = early_position}), make_delivered_answer(100'000));
    EXPECT_EQ(find_delivery(3, incarnation, {.first = late_position}), kNothingAnswer);
    restart_log();
    log->flush_records();
  }
  EXPECT_TRUE(replay_text(disk).is_prefix_removed);
  EXPECT_THAT(replay_text(disk).damage, IsEmpty());
}

TEST_F(DeliveryLogTest, RetentionByAgeAppliesWithoutAppends) {
  config.retention_age = 1h;
  const Incarnation incarnation = restart_log();
  commit_text(1, "abc");
  now += 59min;
  restart_log();
  log->flush_records();
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(3));
  EXPECT_FALSE(replay_text(disk).is_prefix_removed);
  now += 2min;
  disk.run_due_workers();
  EXPECT_EQ(find_delivery(1, incarnation), kUnknownAnswer);
  EXPECT_EQ(replay_text(disk).text, "");
  EXPECT_TRUE(replay_text(disk).is_prefix_removed);
}

TEST_F(DeliveryLogTest, RejectsInvalidUse) {
  EXPECT_THAT([&] { log.emplace(disk, DeliveryLogConfig{.segment_size = 100}); },
              match_error("segment_size=100"));
  EXPECT_THAT([&] { log.emplace(disk, DeliveryLogConfig{.retention_size = 0}); },
              match_error("retention_size=0"));
  restart_log();
  const DeliveryRecord reversed{ConnectionId{1}, Epoch{1}, StreamOffset{2}, StreamOffset{1}};
  EXPECT_THAT([&] { log->append_record(reversed); }, match_error("begin_offset=2"));
  log->close();
  EXPECT_THAT([&] { append_text(1, "a"); }, match_error("close()"));
}

TEST(DeliveryLogCrashTest, CrashAtEachOperationOfStartCommitAndCloseLosesNothing) {
  for (std::uint64_t operation_count = 0, is_finished = 0; is_finished == 0; ++operation_count) {
    SCOPED_TRACE(operation_count);
    LogHarness harness(operation_count);
    const Incarnation first = harness.restart_log();
    harness.commit_each_byte(1, "abcdefg");
    harness.log.reset();
    harness.disk.crash_after(operation_count);
    std::string text = "abcdefg";
    try {
      harness.restart_log();
      for (int count = 0; count < 12; ++count, text += std::string(500, 'y'))
        harness.commit_text(2, std::string(500, 'y'));
      harness.log->close();
      is_finished = 1;
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("crashed"));
    }
    harness.log.reset();
    harness.disk.clear_faults();
    harness.disk.lose_power();
    harness.restart_log();
    EXPECT_EQ(harness.find_delivery(1, first), make_delivered_answer(7));
    const ReplayedText replayed = replay_text(harness.disk);
    EXPECT_THAT(replayed.text, testing::AnyOf(text, text + std::string(500, 'y')));
    EXPECT_THAT(replayed.damage, IsEmpty());
    EXPECT_THAT(replayed.uncertain_ends, IsEmpty());
  }
}

TEST(RecoverySizeTest, OlderChunksAreUnknownButReplayedAndExpired) {
  LogHarness harness;
  harness.config.recovery_size = harness.config.segment_size;
  const Incarnation incarnation = harness.restart_log();
  harness.commit_text(1, "old");
  const std::string text(1000, 'x');
  harness.commit_each_byte(2, text);
  const std::uint64_t position = harness.log->poll_committed_position();

  harness.restart_log();
  EXPECT_THAT(harness.log->get_recovery_warnings(), testing::IsEmpty());
  EXPECT_EQ(harness.find_delivery(1, incarnation), kUnknownAnswer);
  EXPECT_EQ(harness.find_delivery(1, incarnation, {position, position}).state, DeliveryState::kNothing);
  EXPECT_EQ(harness.find_delivery(2, incarnation), make_delivered_answer(text.size()));
  EXPECT_EQ(replay_text(harness.disk).text, "old" + text);

  harness.now += std::chrono::years{10};
  harness.restart_log();
  EXPECT_EQ(replay_text(harness.disk).text, "old" + text);

  harness.config.retention_age = std::chrono::years{5};
  harness.restart_log();
  EXPECT_EQ(replay_text(harness.disk).text, "");
}

}  // namespace
}  // namespace hst
