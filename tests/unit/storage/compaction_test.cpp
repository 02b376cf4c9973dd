#include "storage/forwarding_file_system.h"
#include "tests/unit/storage/group_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;
using storage::GenerationId;
using testing::ElementsAre;
using testing::IsEmpty;

// Each entry has `order_count` orders, and a reply and a state change after each.
storage::Entry make_trading_entry(std::string_view order, int order_count = 1) {
  storage::Entry entry{.term = 1};
  const std::string reply = "reply" + std::string(140, 'r');
  for (int index = 0; index < order_count; ++index) {
    storage::encode_record(make_record(1, 0, order), entry.data);
    storage::encode_record({ConnectionId{1}, Epoch{1}, OutputRecord{.data = to_bytes(reply)}}, entry.data);
    storage::encode_record({ConnectionId{1}, Epoch{1}, StateRecord{.data = to_bytes("state")}}, entry.data);
  }
  return entry;
}

struct CompactionTest : testing::Test, GroupHarness {
  CompactionTest() {
    disk.set_block_size(4096);
    config.segment_size = 256 << 10;
    config.uncompacted_size = 0;
  }

  // One commit for each order. Returns their text.
  std::string trade(GenerationId id, storage::IndexRange range, bool is_closed = true) {
    std::string text;
    group->open_generation(id, range.begin, {"a", "b", "c"});
    for (std::uint64_t index = range.begin; index < range.end; ++index) {
      const std::string order = std::to_string(index) + std::string(100, 'o');
      group->append_entry(id, index, view_entry(make_trading_entry(order)));
      group->mark_committed(id, index + 1);
      group->submit_changes();
      advance_time(1us);
      text += order;
    }
    if (is_closed) group->release_generation(id);
    group->flush_changes();
    return text;
  }

  // Finishes the active segment, and waits for the compactions.
  void compact_segments() {
    ++filler_generation;
    write_closed_generation({kOtherLog, filler_generation}, filler_generation * 70, std::string(70, 'x'),
                            {"b", "a"});
    advance_time(1s);
  }

  bool has_text_on_disk(std::string_view text) const {
    return std::ranges::any_of(disk.take_snapshot(), [&](const auto& file) {
      return to_text(file.second.bytes).find(text) != std::string_view::npos;
    });
  }

  void corrupt_order(std::string_view prefix) {
    sim::MemoryDisk::Snapshot files = disk.take_snapshot();
    for (auto& [file_name, image] : files) {
      if (const std::size_t offset = to_text(image.bytes).find(prefix); offset != std::string_view::npos)
        image.bytes[offset] ^= 1;
    }
    disk.restore_snapshot(files, sim::MemoryDisk::RestoreMode::kBlockLevel);
  }

  std::uint64_t filler_generation = 0;
};

TEST_F(CompactionTest, ClosedGenerationKeepsOnlyItsOrders) {
  constexpr std::uint64_t kOrderCount = 2000;
  restart_storage();
  const std::string text = trade({kLog, 1}, {0, kOrderCount});
  compact_segments();
  EXPECT_FALSE(has_text_on_disk("reply"));
  EXPECT_LT(group->get_statistics().retained_size - config.segment_size, text.size() + 60 * kOrderCount);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    EXPECT_TRUE(read_text(kLog) == text);
    EXPECT_TRUE(read_text(kLog, 1234) == text.substr(text.find("1234o")));
    EXPECT_TRUE(replay_text(disk).text == text);
    EXPECT_THAT(replay_text(disk).damage, IsEmpty());
    restart_storage();
    EXPECT_THAT(group->get_recovery_warnings(), IsEmpty());
  }
}

TEST_F(CompactionTest, OpenGenerationIsRecoveredWhole) {
  restart_storage();
  trade({kLog, 1}, {0, 200}, /*is_closed=*/false);
  compact_segments();
  ASSERT_LT(group->get_statistics().retained_size, 2 * config.segment_size);
  restart_storage();
  const std::vector<storage::Entry> entries = group->take_recovered_generations().at(0).entries;
  ASSERT_EQ(entries.size(), 200);
  EXPECT_EQ(entries[100].data, make_trading_entry("100" + std::string(100, 'o')).data);
}

TEST_F(CompactionTest, GenerationWhoseReleaseIsLostIsNotRecoveredWithoutItsReplies) {
  restart_storage();
  trade({kLog, 1}, {0, 200}, /*is_closed=*/false);
  const sim::MemoryDisk::Snapshot old_files = disk.take_snapshot();
  group->release_generation({kLog, 1});
  compact_segments();
  group.reset();
  sim::MemoryDisk::Snapshot files = old_files;
  files[storage::get_segment_name(2)] = disk.take_snapshot().at(storage::get_segment_name(2));
  disk.restore_snapshot(files, sim::MemoryDisk::RestoreMode::kBlockLevel);
  restart_storage();
  EXPECT_THAT(group->get_recovery_warnings(), testing::Contains(testing::HasSubstr("unreadable")));
  EXPECT_LT(group->take_recovered_generations().at(0).entries.size(), 20);
}

TEST_F(CompactionTest, OrdersKeepTheirRecordIndexes) {
  restart_storage();
  group->open_generation({kLog, 1}, 0, {"a"});
  group->append_entry({kLog, 1}, 0, view_entry(make_trading_entry("order", 3)));
  group->mark_committed({kLog, 1}, 1);
  group->release_generation({kLog, 1});
  compact_segments();
  ASSERT_FALSE(has_text_on_disk("reply"));
  const storage::Entry entry = get_source().start_read(kLog, 0)->get().at(0);
  std::vector<int> order_indexes;
  ByteView data = entry.data;
  for (int index = 0; const auto record = storage::decode_record(data); ++index) {
    if (std::holds_alternative<DeliveryRecord>(*record)) order_indexes.push_back(index);
  }
  EXPECT_THAT(order_indexes, ElementsAre(0, 3, 6));
}

TEST_F(CompactionTest, SingleCopyKeepsItsAnswers) {
  const Incarnation incarnation = restart_log();
  commit_text(2, "first");
  const std::string text(1000, 'x');
  for (std::size_t index = 0; index < text.size(); ++index) {
    commit_text(1, "x");
    advance_time(1us);
  }
  EXPECT_LT(log->get_retained_size() - config.segment_size, 128 * text.size());
  restart_log();
  EXPECT_THAT(log->get_recovery_warnings(), IsEmpty());
  EXPECT_EQ(find_delivery(2, incarnation), make_delivered_answer(5));
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(text.size()));
  EXPECT_EQ(read_text(incarnation), "first" + text);
  EXPECT_EQ(replay_text(disk).text, "first" + text);
  log.reset();
  corrupt_order("first");
  restart_log();
  EXPECT_EQ(find_delivery(2, incarnation), kUnknownAnswer);
}

TEST_F(CompactionTest, DamageIsReportedAndLeavesTheCatalogWithoutAReader) {
  restart_storage();
  trade({kLog, 1}, {0, 200});
  compact_segments();
  group.reset();
  corrupt_order("100oo");
  EXPECT_THAT(replay_text(disk).damage, testing::Contains(testing::HasSubstr("corrupt batch")));
  restart_storage();
  advance_time(1s);
  const std::vector<storage::IndexRange> ranges = get_source().list_logs().at(0).ranges;
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_LE(ranges[0].end, 100);
  EXPECT_GT(ranges[1].begin, 100);
}

TEST_F(CompactionTest, DamagedSegmentKeepsItsReadableOrders) {
  config.uncompacted_size = UINT64_MAX;
  restart_storage();
  trade({kLog, 1}, {0, 200});
  compact_segments();
  group.reset();
  corrupt_order("100oo");
  config.uncompacted_size = 0;
  restart_storage();
  EXPECT_FALSE(get_source().start_read(kLog, 100)) << "recovery must discard the damaged entry";
  advance_time(1s);
  EXPECT_LT(group->get_statistics().retained_size, 4 * config.segment_size);
  for (int index = 101; index < 200; ++index) EXPECT_TRUE(has_text_on_disk(std::to_string(index) + "oo"));
}

TEST_F(CompactionTest, CompactionDoesNotPostponeEndTime) {
  restart_storage();
  trade({kLog, 1}, {0, 20});
  group->mark_sealed(kLog, 20);
  group->flush_changes();
  const SystemTime end_time = get_source().list_logs().at(0).end_time;
  advance_time(1h);
  compact_segments();
  ASSERT_FALSE(has_text_on_disk("reply"));
  restart_storage();
  EXPECT_GT(get_source().list_logs().at(0).end_time, SystemTime{});
  EXPECT_LE(get_source().list_logs().at(0).end_time, end_time);
}

TEST_F(CompactionTest, DiskHistoryIncludesProcessesBeforeCompactedSegments) {
  restart_storage();
  const Incarnation first_process = group->get_incarnation();
  restart_storage();
  trade({kLog, 1}, {0, 200});
  compact_segments();
  ASSERT_FALSE(has_text_on_disk("reply"));
  restart_storage();
  EXPECT_TRUE(group->get_disk_history().is_intact_since(first_process));
}

TEST_F(CompactionTest, CompactionDoesNotPostponeExpiry) {
  config.retention_age = 1h;
  config.uncompacted_size = UINT64_MAX;
  restart_storage();
  trade({kLog, 1}, {0, 200});
  advance_time(50min);
  config.uncompacted_size = 0;
  restart_storage();
  advance_time(1s);
  ASSERT_LT(group->get_statistics().retained_size, 2 * config.segment_size);
  restart_storage();
  group->set_consent_index(kLog, UINT64_MAX);
  advance_time(11min);
  EXPECT_THAT(get_source().list_logs().at(0).ranges, IsEmpty());
}

// Counts the files that it opens.
class OpenCountingFileSystem final : public storage::ForwardingFileSystem {
 public:
  using ForwardingFileSystem::ForwardingFileSystem;
  std::unique_ptr<LogFile> open_file(const std::string& name) override {
    ++open_count;
    return ForwardingFileSystem::open_file(name);
  }
  std::uint64_t open_count = 0;
};

TEST_F(CompactionTest, RestartDoesNotOpenMoreFilesAsTheLogGrows) {
  config.segment_size = 32 << 10;
  config.recovery_size = config.segment_size;
  auto memory_disk = std::make_unique<sim::MemoryDisk>(2, [this] { return now; });
  sim::MemoryDisk& other_disk = *memory_disk;
  OpenCountingFileSystem file_system(std::move(memory_disk));
  restart_storage();
  std::string text;
  for (std::uint64_t number = 0; number < 100; ++number)
    text += trade({kLog, number + 1}, {number * 20, number * 20 + 20});
  advance_time(1s);
  group.reset();
  ASSERT_GT(disk.list_files().size(), 400);
  other_disk.restore_snapshot(disk.take_snapshot(), sim::MemoryDisk::RestoreMode::kBlockLevel);
  group.emplace(file_system, config, name, *this);
  EXPECT_LT(file_system.open_count, 80);
  EXPECT_THAT(get_source().list_logs().at(0).ranges, ElementsAre(storage::IndexRange{0, 2000}));
  EXPECT_TRUE(read_text(kLog) == text);
  group.reset();
}

}  // namespace
}  // namespace hst
