// DeliveryLog while its syncs take time.
#include <atomic>
#include <mutex>
#include <thread>

#include "storage/forwarding_file_system.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/storage/log_harness.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

struct AsyncCommitTest : testing::Test, LogHarness {
  AsyncCommitTest() {
    config.segment_size = 16 << 20;
    disk.set_sync_delay([this] { return sync_delay; });
  }

  std::uint64_t submit_text(std::string_view text) {
    append_text(1, text);
    const std::uint64_t position = log->submit_batch();
    disk.run_due_workers();
    return position;
  }

  Duration sync_delay = 10ms;
};

TEST_F(AsyncCommitTest, BatchesSubmittedDuringSyncShareTheNext) {
  const Incarnation incarnation = restart_log();
  int callback_count = 0;
  log->set_commit_callback([&] { ++callback_count; });
  log->take_sync_durations();
  const std::uint64_t position = submit_text("a");
  EXPECT_EQ(submit_text("b"), position + 1);
  EXPECT_EQ(submit_text("c"), position + 2);
  advance_time(9ms);
  EXPECT_EQ(log->poll_committed_position(), position - 1);
  EXPECT_EQ(log->get_statistics().current_sync_duration, 9ms);
  advance_time(1ms);
  EXPECT_EQ(log->poll_committed_position(), position);
  EXPECT_EQ(find_delivery(1, incarnation), kPendingAnswer);
  advance_time(10ms);
  EXPECT_EQ(log->poll_committed_position(), position + 2);
  EXPECT_EQ(find_delivery(1, incarnation), make_delivered_answer(3));
  EXPECT_EQ(callback_count, 2);
  EXPECT_THAT(log->take_sync_durations(), testing::ElementsAre(10ms, 10ms));
  EXPECT_EQ(log->get_statistics().current_sync_duration, 0ms);
}

TEST_F(AsyncCommitTest, FailedSyncIsReportedThroughTheCallback) {
  restart_log();
  int callback_count = 0;
  log->set_commit_callback([&] { ++callback_count; });
  disk.fail_next_sync();
  submit_text("a");
  advance_time(10ms);
  EXPECT_EQ(callback_count, 1);
  EXPECT_THAT([&] { log->poll_committed_position(); }, match_error("input/output error"));
  EXPECT_EQ(replay_text(disk).text, "");
}

TEST_F(AsyncCommitTest, NewFileThatIsAheadPausesBetweenItsParts) {
  sync_delay = 1ms;
  restart_log();
  // The last commit starts the third file, whose successor has 16 parts.
  for (int index = 0; index < 6; ++index) {
    advance_time(1s);
    submit_text(std::string(60'000, 'x'));
  }
  advance_time(100 * sync_delay);
  EXPECT_THAT(disk.list_files(), testing::Contains("partial-journal"));
  advance_time(1s);
  EXPECT_THAT(disk.list_files(), testing::Not(testing::Contains("partial-journal")));
}

TEST_F(AsyncCommitTest, IdleLogExpiresItsOpenChunk) {
  config.retention_age = 1min;
  restart_log();
  submit_text("abc");
  advance_time(59s);
  EXPECT_EQ(replay_text(disk).text, "abc");
  advance_time(3s);
  EXPECT_EQ(replay_text(disk).text, "");
  EXPECT_TRUE(replay_text(disk).is_prefix_removed);
  const std::vector<std::string> files = disk.list_files();
  advance_time(10min);
  EXPECT_EQ(disk.list_files(), files);
}

TEST_F(AsyncCommitTest, IdleLogMeasuresFreeSpace) {
  restart_log();
  EXPECT_GT(log->get_statistics().available_size, 0);
  disk.set_full(true);
  advance_time(1s);
  EXPECT_EQ(log->get_statistics().available_size, 0);
}

// Counts the disk calls of the thread that created it.
class CallCountingFileSystem final : public storage::ForwardingFileSystem {
 public:
  using ForwardingFileSystem::ForwardingFileSystem;

  std::unique_ptr<LogFile> open_file(const std::string& name) override {
    count_call();
    return ForwardingFileSystem::open_file(name);
  }
  std::unique_ptr<LogFile> create_file(const std::string& name) override {
    count_call();
    return std::make_unique<File>(ForwardingFileSystem::create_file(name), *this);
  }
  void sync_directory() override {
    count_call();
    ForwardingFileSystem::sync_directory();
  }
  std::uint64_t get_available_size() const override {
    count_call();
    return ForwardingFileSystem::get_available_size();
  }

  int take_call_count() { return std::exchange(call_count_, 0); }

 private:
  struct File final : storage::ForwardingFile {
    File(std::unique_ptr<LogFile> base, CallCountingFileSystem& parent)
        : ForwardingFile(std::move(base)), file_system(parent) {}
    std::size_t read_at(std::uint64_t offset, MutableByteView buffer) const override {
      file_system.count_call();
      return ForwardingFile::read_at(offset, buffer);
    }
    void write_at(std::uint64_t offset, ByteView bytes) override {
      file_system.count_call();
      ForwardingFile::write_at(offset, bytes);
    }
    void sync_data() override {
      file_system.count_call();
      ForwardingFile::sync_data();
    }
    CallCountingFileSystem& file_system;
  };

  void count_call() const {
    if (std::this_thread::get_id() == thread_) ++call_count_;
  }

  const std::thread::id thread_ = std::this_thread::get_id();
  mutable int call_count_ = 0;
};

TEST(WorkerThreadTest, CallerMakesNoDiskCall) {
  const TemporaryDirectory directory;
  CallCountingFileSystem file_system(make_posix_file_system(directory.get_path()));
  DeliveryLog log(file_system, {.retention_size = 1 << 20});
  EXPECT_GT(file_system.take_call_count(), 0);
  // Until there have been rotations, expiries and evictions.
  const OwnershipId first = make_ownership(1, log.get_incarnation());
  std::uint64_t connection = 0;
  ASSERT_TRUE(wait_until([&] {
    for (int index = 0; index < 500; ++index) log.append_record(make_record(++connection, 0, "order"));
    log.flush_records();
    log.get_statistics();
    return file_size(directory.get_path() / "index") > 0 && log.find_delivery(first, {}) == kUnknownAnswer;
  }));
  EXPECT_EQ(file_system.take_call_count(), 0);
}

TEST(WorkerThreadTest, HangingSyncBlocksNoCallAndHidesItsRecords) {
  const TemporaryDirectory directory;
  std::mutex sync_mutex;
  std::atomic<bool> has_sync_started = false;
  const auto file_system = intercept_syncs(make_posix_file_system(directory.get_path()), [&] {
    has_sync_started = true;
    const std::lock_guard lock(sync_mutex);
  });
  DeliveryLog log(*file_system);
  log.append_record(make_record(1, 0, "abc"));
  log.flush_records();

  std::unique_lock hang(sync_mutex);
  has_sync_started = false;
  log.append_record(make_record(1, 3, "def"));
  const std::uint64_t position = log.submit_batch();
  ASSERT_TRUE(wait_until([&] { return has_sync_started.load(); }));
  log.append_record(make_record(1, 6, "ghi"));
  log.submit_batch();
  EXPECT_LT(log.poll_committed_position(), position);
  EXPECT_EQ(log.find_delivery(make_ownership(1, log.get_incarnation()), {}), kPendingAnswer);
  EXPECT_EQ(replay_text(directory.get_path()).text, "abc");
  EXPECT_THAT(replay_text(directory.get_path()).uncertain_ends, testing::IsEmpty());

  hang.unlock();
  ASSERT_TRUE(wait_until([&] { return !log.has_uncommitted_records(); }));
  EXPECT_EQ(replay_text(directory.get_path()).text, "abcdefghi");
}

}  // namespace
}  // namespace hst
