#include "tests/unit/chunks/chunk_harness.h"

namespace hst::storage {
namespace {

using Kind = ChunkEvent::Kind;

struct Holder {
  explicit Holder(std::uint64_t seed = 1) : disk(seed, [this] { return now; }) { restart_store(); }

  void restart_store() {
    store.emplace(disk, ChunkLimits{.size = 2000}, [] {});
    store->set_listener([this](const ChunkEvent& event) { events.push_back(event.kind); });
    store->poll_results();
  }
  void append_entries(IndexRange range, std::size_t order_size = 100) {
    for (std::uint64_t index = range.begin; index < range.end; ++index)
      store->append_entry(kGeneration, "owner", index, view_entry(make_log_entry(index, order_size)));
    store->poll_results();
  }
  void advance_time(Duration duration) {
    for (const TimePoint end = now + duration; now < end; store->poll_results()) {
      now = std::clamp(disk.get_next_deadline(), now, end);
      disk.run_due_workers();
    }
  }
  ChunkEntries read_entries(std::uint64_t index) {
    auto read = store->start_read(kLog, index, [](ChunkEntries entries) { return entries; });
    store->poll_results();
    return read ? read->get() : ChunkEntries{};
  }
  std::vector<IndexRange> list_ranges() const {
    std::vector<IndexRange> ranges;
    for (const ChunkInfo& chunk : store->get_catalog().list_chunks(kLog)) ranges.push_back(chunk.range);
    return ranges;
  }
  std::map<std::string, Bytes> read_files() const {
    std::map<std::string, Bytes> files;
    for (auto& [name, image] : disk.take_snapshot()) files[name] = std::move(image.bytes);
    return files;
  }
  ChunkInfo find_chunk(std::uint64_t index) const {
    return store->get_catalog().find_chunk(kLog, index).value();
  }

  TimePoint now;
  sim::MemoryDisk disk;
  std::vector<Kind> events;
  std::optional<ChunkStore> store;
};

TEST(ChunkStoreTest, EntriesAreReadableBeforeAndAfterTheirChunkIsSynced) {
  Holder holder;
  holder.disk.set_sync_delay([] { return std::chrono::milliseconds{1}; });
  holder.append_entries({0, 25});
  for (const std::uint64_t expected_required_index : {0, 20}) {
    EXPECT_EQ(holder.store->get_required_index(kLog), expected_required_index);
    EXPECT_TRUE(holder.store->get_indexes(kLog).contains_range({0, 25}));
    auto read = holder.store->start_read(kLog, 13, [](ChunkEntries entries) { return entries; });
    holder.advance_time(std::chrono::seconds{1});
    const ChunkEntries entries = read.value().get();
    EXPECT_EQ(entries.range, (IndexRange{13, 20}));
    expect_log_entries(entries);
  }
  EXPECT_EQ(holder.events, (std::vector{Kind::kAdded, Kind::kAdded}));
}

TEST(ChunkStoreTest, PowerLossAtAnyOperationLeavesTheSameFiles) {
  Holder reference;
  reference.append_entries({0, 30});
  for (std::uint64_t operation_count = 0; operation_count < 25; ++operation_count) {
    SCOPED_TRACE(operation_count);
    Holder holder(operation_count);
    holder.disk.crash_after(operation_count);
    holder.append_entries({0, 25});
    const std::uint64_t required_index = holder.store->get_required_index(kLog);
    holder.store.reset();
    holder.disk.lose_power();
    holder.disk.clear_faults();
    holder.restart_store();
    // The journal may begin earlier, within a chunk.
    holder.append_entries({required_index - std::min<std::uint64_t>(required_index, 3), 30});
    EXPECT_EQ(holder.read_files(), reference.read_files());
  }
}

TEST(ChunkStoreTest, SkippedEntriesAndDepartureLoseNoAppendedEntry) {
  Holder holder;
  holder.append_entries({0, 4});
  holder.append_entries({16, 23});
  holder.store->close_log(kLog);
  holder.store->poll_results();
  EXPECT_EQ(holder.list_ranges(), (std::vector<IndexRange>{{0, 4}, {16, 20}, {20, 23}}));
  EXPECT_EQ(holder.store->get_required_index(kLog), UINT64_MAX);
}

TEST(ChunkStoreTest, RequestsOneMarkForSizeOrAge) {
  Holder holder;
  holder.append_entries({0, 1});
  EXPECT_FALSE(holder.store->poll_mark(kLog, 1));
  holder.advance_time(ChunkLimits{}.age);
  EXPECT_TRUE(holder.store->poll_mark(kLog, 9));
  holder.append_entries({1, 9});
  EXPECT_FALSE(holder.store->poll_mark(kLog, 10));
  holder.append_entries({9, 11});
  EXPECT_FALSE(holder.store->poll_mark(kLog, 11));
  holder.append_entries({11, 12}, 2000);
  EXPECT_TRUE(holder.store->poll_mark(kLog, 12));
}

TEST(ChunkStoreTest, FullDiskDelaysAWriteButNoRemoval) {
  Holder holder;
  holder.append_entries({0, 10});
  holder.disk.set_full(true);
  holder.append_entries({10, 20});
  holder.store->set_floor(kLog, 10);
  holder.advance_time(std::chrono::seconds{3});
  EXPECT_EQ(holder.events, (std::vector{Kind::kAdded, Kind::kRemoved}));
  EXPECT_EQ(holder.store->get_required_index(kLog), 10);
  holder.disk.set_full(false);
  holder.advance_time(std::chrono::seconds{2});
  EXPECT_EQ(holder.list_ranges(), (std::vector<IndexRange>{{10, 20}}));
}

TEST(ChunkStoreTest, FloorSurvivesARestartAndExpiresLaterCopies) {
  Holder holder;
  holder.append_entries({0, 30});
  holder.store->set_floor(kLog, 10);
  holder.store->set_floor(kLog, 25);
  holder.restart_store();
  EXPECT_EQ(holder.store->get_floor(kLog), 25);
  const ChunkWriter copy = make_chunk({0, 10});
  holder.store->install_chunk(copy.get_info(), join_file_parts(copy));
  holder.store->flush_changes();
  EXPECT_EQ(holder.list_ranges(), (std::vector<IndexRange>{{20, 30}}));
  EXPECT_EQ(holder.read_files().size(), 2);
}

TEST(ChunkStoreTest, InstallsOnlyTheNamedIntactFile) {
  Holder source;
  source.append_entries({0, 20});
  const ChunkInfo chunk = source.find_chunk(0);
  const Bytes file = source.store->start_file_read(chunk, 0, SIZE_MAX).get();
  Bytes damaged_file = file;
  damaged_file.back() ^= 1;

  Holder target;
  target.store->install_chunk(chunk, damaged_file);
  target.store->install_chunk(source.find_chunk(10), file);
  target.store->install_chunk(chunk, file);
  target.store->poll_results();
  EXPECT_EQ(target.events, (std::vector{Kind::kRejected, Kind::kRejected, Kind::kAdded}));
  EXPECT_EQ(target.read_files(), (std::map<std::string, Bytes>{{format_chunk_name(chunk), file}}));
}

TEST(ChunkStoreTest, DamagedChunkServesItsOtherBlocksUntilItIsReplaced) {
  constexpr std::size_t kOrderSize = 70'000;  // Each is a block.
  Holder holder;
  holder.append_entries({0, 10}, kOrderSize);
  const ChunkInfo chunk = holder.find_chunk(0);
  const auto intact_files = holder.read_files();
  holder.disk.fail_reads_at(format_chunk_name(chunk), 2 * kOrderSize + kOrderSize / 2);

  EXPECT_TRUE(holder.read_entries(2).is_empty());
  EXPECT_EQ(holder.events, (std::vector{Kind::kAdded, Kind::kDamaged}));
  EXPECT_FALSE(holder.store->get_indexes(kLog).contains(2));
  EXPECT_TRUE(holder.store->get_indexes(kLog).contains_range({3, 10}));
  holder.restart_store();
  EXPECT_TRUE(holder.list_ranges().empty());
  EXPECT_EQ(holder.read_entries(0).range, (IndexRange{0, 2}));
  EXPECT_FALSE(holder.read_entries(3).is_empty());

  holder.store->install_chunk(chunk, intact_files.begin()->second);
  holder.store->poll_results();
  EXPECT_FALSE(holder.read_entries(2).is_empty());
  EXPECT_TRUE(holder.read_files() == intact_files);
}

TEST(ChunkStoreTest, ScrubberFindsADeletedFileWithinSeconds) {
  Holder holder;
  holder.append_entries({0, 30});
  holder.advance_time(std::chrono::minutes{1});
  holder.disk.remove_file(format_chunk_name(holder.find_chunk(10)));
  holder.advance_time(std::chrono::seconds{6});
  EXPECT_EQ(holder.list_ranges(), (std::vector<IndexRange>{{0, 10}, {20, 30}}));
  EXPECT_EQ(std::ranges::count(holder.events, Kind::kDamaged), 1);
}

TEST(ChunkStoreTest, ScrubberFindsDamagedAndMissingFilesWithinADay) {
  Holder holder;
  holder.append_entries({0, 30});
  holder.advance_time(std::chrono::seconds{1});
  holder.disk.fail_reads_at(format_chunk_name(holder.find_chunk(0)), 500);
  holder.disk.remove_file(format_chunk_name(holder.find_chunk(20)));
  holder.advance_time(ChunkScrubber::kPassInterval);
  EXPECT_EQ(holder.list_ranges(), (std::vector<IndexRange>{{10, 20}}));
  EXPECT_EQ(std::ranges::count(holder.events, Kind::kDamaged), 2);
}

}  // namespace
}  // namespace hst::storage
