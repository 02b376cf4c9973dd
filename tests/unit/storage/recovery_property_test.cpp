#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tests/unit/storage/log_harness.h"

namespace hst {
namespace {

using sim::MemoryDisk;

constexpr std::uint64_t kConnectionCount = 3;

std::uint64_t draw_below(std::uint64_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::uint64_t>(0, limit));
}

// The block size, and whether the log is idle for long enough to end its chunks.
using Layout = std::tuple<std::uint64_t, bool>;

// Runs processes that crash at random disk operations, and keeps the range of correct final offsets.
struct CrashHistory : LogHarness {
  struct OffsetRange {
    std::uint64_t acknowledged = 0;
    std::uint64_t appended = 0;
  };

  explicit CrashHistory(const Layout& layout) : LogHarness(draw_below(1'000'000)) {
    disk.set_block_size(std::get<0>(layout));
    has_long_pauses = std::get<1>(layout);
  }

  void run_until_crash() {
    disk.crash_after(draw_below(121));
    try {
      const Incarnation incarnation = restart_log();
      offsets.clear();
      while (true) commit_random_batch(incarnation);
    } catch (const Error&) {
      log.reset();
    }
    disk.clear_faults();
    if (draw_below(2) == 0) disk.lose_power();
    now += std::chrono::seconds(2);
  }

  void commit_random_batch(Incarnation incarnation) {
    const std::chrono::milliseconds idle_time(has_long_pauses && draw_below(4) == 0 ? 120'000
                                                                                    : draw_below(3000));
    now += idle_time;
    if (draw_below(30) == 0) disk.fail_next_sync();
    disk.set_full(draw_below(10) == 0);
    try {
      commit_random_records(incarnation);
    } catch (const Error& error) {
      const bool is_failed_sync = std::string_view{error.what()}.ends_with("input/output error");
      if (is_failed_sync && idle_time > std::chrono::seconds(1)) ambiguous_incarnations.insert(incarnation);
      throw;
    }
  }

  void commit_random_records(Incarnation incarnation) {
    for (std::uint64_t record_count = 1 + draw_below(3); record_count > 0; --record_count) {
      const std::uint64_t connection = draw_below(kConnectionCount);
      append_text(connection, std::string(1 + draw_below(std::uint64_t{1} << draw_below(13)), 'x'));
      ranges[make_ownership(connection, incarnation)].appended = offsets[connection];
    }
    log->flush_records();
    for (const auto& [connection, offset] : offsets) {
      ranges[make_ownership(connection, incarnation)].acknowledged = offset;
    }
    if (draw_below(5) == 0) snapshot = disk.take_snapshot();
  }

  // Restarts, and returns the number of avoidable unknown answers. A known answer must never change.
  std::size_t check_answers() {
    restart_log();
    std::size_t unknown_count = 0;
    for (auto& [ownership, range] : ranges) {
      const DeliveryAnswer answer = log->find_delivery(ownership, {});
      if (answer == kUnknownAnswer) {
        if (!ambiguous_incarnations.contains(ownership.incarnation)) ++unknown_count;
      } else {
        check_answer(answer, range);
      }
    }
    log.reset();
    return unknown_count;
  }

  static void check_answer(DeliveryAnswer answer, OffsetRange& range) {
    const std::uint64_t end_offset = answer.end_offset.get_value();
    RC_ASSERT(answer != kPendingAnswer);
    RC_ASSERT(end_offset >= range.acknowledged);
    RC_ASSERT(end_offset <= range.appended);
    range = {end_offset, end_offset};
  }

  bool has_long_pauses = false;
  std::map<OwnershipId, OffsetRange> ranges;
  // A failed sync can leave a new change time and no data, exactly as a restore in place does.
  std::set<Incarnation> ambiguous_incarnations;
  MemoryDisk::Snapshot snapshot;
};

void check_crashes(const Layout& layout) {
  CrashHistory history(layout);
  for (int crash_count = 0; crash_count < 12; ++crash_count) {
    history.run_until_crash();
    if (draw_below(2) == 0) RC_ASSERT(history.check_answers() == 0U);
  }
  RC_ASSERT(history.check_answers() == 0U);

  std::map<OwnershipId, std::uint64_t> end_offsets;
  const ReplaySummary summary = replay_delivery_log(history.disk, [&](const ReplayedRecord& record) {
    std::uint64_t& end_offset = end_offsets[{record.connection, record.epoch, record.incarnation}];
    RC_ASSERT(record.begin_offset.get_value() == end_offset);
    end_offset = record.end_offset.get_value();
  });
  RC_ASSERT(summary.damage == std::vector<std::string>{});
  for (const auto& entry : history.ranges) RC_ASSERT(end_offsets[entry.first] == entry.second.acknowledged);
}

void check_damage_and_retention(const Layout& layout) {
  CrashHistory history(layout);
  history.config.retention_size = std::uint64_t{4096} << draw_below(8);
  for (int crash_count = 0; crash_count < 12; ++crash_count) {
    history.run_until_crash();
    if (draw_below(3) == 0) {
      const auto mode =
          draw_below(2) == 0 ? MemoryDisk::RestoreMode::kCopy : MemoryDisk::RestoreMode::kInPlace;
      history.disk.restore_snapshot(history.snapshot, mode);
    }
    for (std::uint64_t fault_count = draw_below(4); fault_count > 0; --fault_count) {
      history.disk.corrupt_random_file(static_cast<MemoryDisk::Corruption>(draw_below(5)));
    }
    if (draw_below(4) != 0) history.check_answers();
  }
}

using RecoveryProperty = testing::TestWithParam<Layout>;

TEST_P(RecoveryProperty, CrashesResolveAndAgreeWithReplay) {
  EXPECT_TRUE(rc::check([] { check_crashes(GetParam()); }));
}

TEST_P(RecoveryProperty, DamageAndRetentionNeverGiveWrongAnswer) {
  EXPECT_TRUE(rc::check([] { check_damage_and_retention(GetParam()); }));
}

INSTANTIATE_TEST_SUITE_P(Layouts, RecoveryProperty,
                         testing::Combine(testing::Values<std::uint64_t>(512, 4096), testing::Bool()));

}  // namespace
}  // namespace hst
