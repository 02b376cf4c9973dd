// The log's memory and disk usage while ownerships accumulate.
#include <malloc.h>

#include <thread>

#include "storage/forwarding_file_system.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/log_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

// Connection N delivers N bytes.
void commit_ownerships(DeliveryLog& log, std::uint64_t first_connection, std::uint64_t last_connection) {
  for (std::uint64_t connection = first_connection; connection <= last_connection; ++connection) {
    log.append_record({ConnectionId{connection}, Epoch{1}, StreamOffset{}, StreamOffset{connection}});
    if (connection % 500 == 0) log.flush_records();
  }
  log.flush_records();
}

DeliveryAnswer wait_for_answer(DeliveryLog& log, std::uint64_t connection) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  DeliveryAnswer answer = kPendingAnswer;
  while (answer == kPendingAnswer && std::chrono::steady_clock::now() < deadline) {
    answer = log.find_delivery(make_ownership(connection, log.get_incarnation()), {});
  }
  return answer;
}

struct IndexFileTest : testing::Test, LogHarness {
  IndexFileTest() { config.segment_size = 64 << 10; }

  std::size_t get_index_size() const { return disk.take_snapshot().at("index").bytes.size(); }
  std::size_t get_directory_size() const {
    std::size_t size = 0;
    for (const auto& [name, image] : disk.take_snapshot()) size += image.bytes.size();
    return size;
  }
};

TEST_F(IndexFileTest, EvictedOwnershipsKeepTheirAnswers) {
  const Incarnation incarnation = restart_log();
  commit_ownerships(*log, 1, 6000);
  ASSERT_GT(get_index_size(), 0);
  for (std::uint64_t connection = 1; connection <= 6000; ++connection) {
    ASSERT_EQ(wait_for_answer(*log, connection), make_delivered_answer(connection));
  }
  EXPECT_EQ(find_delivery(7000, incarnation, {.first = log->poll_committed_position()}), kNothingAnswer);
  EXPECT_EQ(find_delivery(7000, incarnation), kPendingAnswer);
  EXPECT_EQ(find_delivery(7000, incarnation), kNothingAnswer);
}

TEST_F(IndexFileTest, SearchFromLatePositionDoesNotAnswerForEarlierOne) {
  const Incarnation incarnation = restart_log();
  commit_ownerships(*log, 1, 20'000);
  const std::uint64_t position = log->poll_committed_position();
  commit_ownerships(*log, 20'001, 40'000);
  ASSERT_EQ(find_delivery(1, incarnation, {.first = position}), kPendingAnswer);
  ASSERT_EQ(find_delivery(1, incarnation, {.first = position}), kNothingAnswer);
  EXPECT_EQ(wait_for_answer(*log, 1), make_delivered_answer(1));
}

TEST_F(IndexFileTest, NewestOfSeveralEvictedEntriesAnswers) {
  restart_log();
  for (std::uint64_t round = 1; round <= 3; ++round) {
    commit_text(1, "ab");
    commit_ownerships(*log, round * 100'000, round * 100'000 + 20'000);
  }
  EXPECT_EQ(wait_for_answer(*log, 1), make_delivered_answer(6));
}

TEST_F(IndexFileTest, SearchResultDoesNotReplaceLaterRecord) {
  const Incarnation incarnation = restart_log();
  commit_ownerships(*log, 2, 20'000);
  ASSERT_EQ(find_delivery(1, incarnation), kPendingAnswer);
  commit_text(1, "ab");
  commit_ownerships(*log, 20'001, 40'000);
  EXPECT_EQ(wait_for_answer(*log, 1), make_delivered_answer(2));
}

TEST_F(IndexFileTest, FullDiskKeepsEntriesInMemory) {
  config.segment_size = 1 << 20;
  const Incarnation incarnation = restart_log();
  disk.set_full(true);
  commit_ownerships(*log, 1, 6000);
  EXPECT_EQ(get_index_size(), 0);
  for (std::uint64_t connection = 1; connection <= 6000; ++connection) {
    ASSERT_EQ(find_delivery(connection, incarnation), make_delivered_answer(connection));
  }
}

TEST_F(IndexFileTest, RetentionSizeIncludesIndexFile) {
  config.retention_size = 8 * config.segment_size;
  restart_log();
  for (std::uint64_t connection = 1; connection < 100'000; connection += 500) {
    commit_ownerships(*log, connection, connection + 499);
    ASSERT_LE(get_directory_size(), config.retention_size + config.segment_size);
  }
  EXPECT_GT(get_index_size(), 0);
  EXPECT_EQ(wait_for_answer(*log, 1), kUnknownAnswer);
  EXPECT_EQ(wait_for_answer(*log, 96'000), make_delivered_answer(96'000));
}

// With a sync delay, the workers of a MemoryDisk run only in advance_time() and in blocking calls.
TEST_F(IndexFileTest, StalledWriteFailsTheLogOnlyAfterBothItsTimeoutAndItsBacklogLimit) {
  config.segment_size = 16 << 20;
  restart_log();
  disk.set_sync_delay([] { return 1ms; });
  std::uint64_t connection = 0;
  const auto submit_ownerships = [&](std::uint64_t count) {
    for (; count > 0; --count) {
      log->append_record({ConnectionId{++connection}, Epoch{1}, StreamOffset{}, StreamOffset{1}});
      if (connection % 1024 == 0) log->submit_batch();
    }
  };
  submit_ownerships(4096);
  disk.set_clock_offset(61s);
  EXPECT_NO_THROW(submit_ownerships(4096));
  disk.set_clock_offset(59s);
  EXPECT_NO_THROW(submit_ownerships(1 << 20));
  disk.set_clock_offset(61s);
  EXPECT_THAT([&] { submit_ownerships(2048); }, match_error("memory/index"));
  EXPECT_THAT([&] { log->poll_committed_position(); }, match_error("memory/index"));
}

struct ResourceBoundTest : testing::Test {
  TemporaryDirectory root;
  const std::string directory = root.get_path() / "log";
};

TEST_F(ResourceBoundTest, MemoryDoesNotGrowWithOwnerships) {
  const auto get_heap_size = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  DeliveryLog log(directory);
  commit_ownerships(log, 1, 10'000);
  const std::size_t early_size = get_heap_size();
  commit_ownerships(log, 10'001, 100'000);
  EXPECT_LT(get_heap_size(), early_size + (1 << 20));
  EXPECT_EQ(wait_for_answer(log, 1), make_delivered_answer(1));
}

TEST_F(ResourceBoundTest, DamagedIndexFileNeverTurnsDeliveryIntoNothing) {
  DeliveryLog log(directory);
  commit_ownerships(log, 1, 10'000);
  const std::uintmax_t size = std::filesystem::file_size(directory + "/index");
  std::filesystem::resize_file(directory + "/index", 0);
  std::filesystem::resize_file(directory + "/index", size);
  for (std::uint64_t connection = 1; connection <= 1000; ++connection) {
    ASSERT_THAT(wait_for_answer(log, connection),
                testing::AnyOf(kUnknownAnswer, make_delivered_answer(connection)));
  }
  EXPECT_EQ(wait_for_answer(log, 1), kUnknownAnswer);
  EXPECT_EQ(wait_for_answer(log, 10'000), make_delivered_answer(10'000));
}

// Delays each expiry, and records the directory's size whenever a file is complete.
class SlowExpiryFileSystem final : public storage::ForwardingFileSystem {
 public:
  explicit SlowExpiryFileSystem(const std::string& path)
      : ForwardingFileSystem(make_posix_file_system(path, {})) {}

  std::uint64_t get_max_size() const { return max_size_; }

  void expire_file(const std::string& name) override {
    std::this_thread::sleep_for(20ms);
    ForwardingFileSystem::expire_file(name);
  }
  void rename_file(const std::string& old_name, const std::string& new_name) override {
    std::uint64_t size = 0;
    for (const std::string& name : list_files()) {
      if (const auto file = open_file(name)) size += file->get_status().size;
    }
    max_size_ = std::max(max_size_.load(), size);
    ForwardingFileSystem::rename_file(old_name, new_name);
  }

 private:
  std::atomic<std::uint64_t> max_size_ = 0;
};

TEST_F(ResourceBoundTest, DirectoryNeverExceedsRetentionSizeByMoreThanAQuarter) {
  constexpr std::uint64_t kSegmentSize = 256 << 10;
  SlowExpiryFileSystem file_system(directory);
  const std::string payload(30'000, 'x');
  for (int start_count = 0; start_count < 5; ++start_count) {
    DeliveryLog log(file_system, {.retention_size = 4 * kSegmentSize});
    for (std::uint64_t connection = 1; connection <= 50; ++connection) {
      log.append_record(make_record(connection, 0, payload));
      log.flush_records();
    }
  }
  EXPECT_LE(file_system.get_max_size(), 5 * kSegmentSize);
}

}  // namespace
}  // namespace hst
