// A DeliveryLog that commits through io_uring, on file systems that lose power, hang and fail.
#include "runtime/ring_worker.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mount.h>

#include <future>
#include <thread>

#include "hst/delivery_log.h"
#include "hst/error.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"
#include "tests/system/ring/loop_device.h"

namespace hst::runtime {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

struct RingLog {
  explicit RingLog(const std::filesystem::path& path) : RingLog(make_posix_file_system(path)) {}
  explicit RingLog(std::unique_ptr<LogFileSystem> base)
      : file_system(std::move(base)),
        log(*file_system, {.segment_size = 1 << 20,
                           .commit_worker_factory =
                               std::bind_front(create_ring_worker, std::ref(loop), std::ref(*file_system))}) {
    log.set_commit_callback([this, loop_thread = std::this_thread::get_id()] {
      if (std::this_thread::get_id() == loop_thread) ++loop_commit_count;
      loop.post([] {});
    });
  }

  void submit_record(std::size_t size = 100) {
    const Bytes payload(size, static_cast<std::uint8_t>(record_count));
    log.append_record(
        {ConnectionId{}, Epoch{1}, StreamOffset{record_count}, StreamOffset{record_count + 1}, payload});
    ++record_count;
    position = log.submit_batch();
  }
  bool is_committed() { return log.poll_committed_position() >= position; }
  bool wait_for_commit(Duration timeout = kTestTimeout) {
    return run_until(loop, [this] { return is_committed(); }, timeout);
  }
  void commit_records(int count, std::size_t size = 100) {
    for (int index = 0; index < count; ++index) {
      submit_record(size);
      ASSERT_TRUE(wait_for_commit());
    }
  }

  EventLoop loop;
  std::size_t loop_commit_count = 0;
  std::uint64_t record_count = 0;
  std::uint64_t position = 0;
  std::unique_ptr<LogFileSystem> file_system;
  DeliveryLog log;
};

// Verifies the records of RingLog::submit_record().
std::uint64_t count_records(const std::filesystem::path& path) {
  std::uint64_t count = 0;
  const ReplaySummary summary = replay_delivery_log(path, [&](const ReplayedRecord& record) {
    EXPECT_EQ(record.begin_offset.get_value(), count);
    EXPECT_EQ(std::ranges::count(record.payload, static_cast<std::uint8_t>(count++)), record.payload.size());
  });
  EXPECT_THAT(summary.damage, testing::IsEmpty());
  return count;
}

class RingWorkerTest : public testing::Test {
 protected:
  void SetUp() override {
    static const bool kHasLoopDevices = LoopDevice::is_permitted();
    if (!kHasLoopDevices) GTEST_SKIP() << "this user cannot mount a loop device";
    EventLoop loop;
    const std::string error =
        get_error_message([&] { create_ring_worker(loop, *make_posix_file_system("."), {}); });
    if (error != "no error") GTEST_SKIP() << error;
    outer_.emplace(directory_.get_path() / "outer.image", "256M");
    disk_.emplace(outer_->get_mount_point() / "disk.image", "64M");
    log_path_ = disk_->get_mount_point() / "log";
  }

  // The loop must keep running while `frozen` is frozen. If it blocks instead, the timeout ends the freeze.
  static void expect_commit_after_thaw(RingLog& ring, const LoopDevice& frozen) {
    std::promise<void> loop_result;
    auto thaw = std::async(std::launch::async, [&, future = loop_result.get_future()] {
      EXPECT_EQ(future.wait_for(20s), std::future_status::ready) << "the loop was blocked";
      frozen.set_frozen(false);
    });
    for (int index = 0; index < 3; ++index) {
      ring.submit_record();
      EXPECT_FALSE(ring.wait_for_commit(50ms));
    }
    EXPECT_GT(ring.log.get_statistics().current_sync_duration, 0s);
    loop_result.set_value();
    EXPECT_TRUE(ring.wait_for_commit());
  }

  TemporaryDirectory directory_;
  std::optional<LoopDevice> outer_;  // Holds the image of `disk_`, so freezing it makes that device hang.
  std::optional<LoopDevice> disk_;
  std::filesystem::path log_path_;
};

TEST_F(RingWorkerTest, LargeBatchesUseTheThread) {
  RingLog ring(log_path_);
  ring.commit_records(200);
  EXPECT_EQ(ring.loop_commit_count, 200);
  ring.commit_records(3, CommitWorker::kMaxWriteSize);
  EXPECT_EQ(ring.loop_commit_count, 200);
  ring.commit_records(1);
  EXPECT_EQ(count_records(log_path_), 204);
}

TEST_F(RingWorkerTest, OverlappingSubmissionsAndFlushesKeepTheirOrder) {
  RingLog ring(log_path_);
  for (int index = 0; index < 3000; ++index) {
    ring.submit_record(index % 500 == 0 ? 300'000 : index);
    if (index % 3 == 0) ring.loop.run_once(read_clock() + 100us);
    if (index % 97 == 0) ring.log.flush_records();
  }
  ring.log.close();
  EXPECT_EQ(count_records(log_path_), 3000);
}

TEST_F(RingWorkerTest, LogInMemoryCommitsWithinOneIteration) {
  const std::filesystem::path memory_path = disk_->get_mount_point() / "memory";
  create_directory(memory_path);
  ASSERT_EQ(mount("tmpfs", memory_path.c_str(), "tmpfs", 0, "size=16m"), 0);  // It is detached with `disk_`.
  RingLog ring(memory_path / "log");
  ring.commit_records(100);
  ring.submit_record();
  ring.loop.run_once(TimePoint::min());
  EXPECT_TRUE(ring.is_committed());
  EXPECT_EQ(count_records(memory_path / "log"), 101);
}

TEST_F(RingWorkerTest, EveryCommitFlushesTheDeviceCache) {
  RingLog ring(log_path_);
  ring.commit_records(100);
  for (int index = 0; index < 20; ++index) {
    const std::uint64_t flush_count = disk_->read_flush_count();
    ring.commit_records(1);
    EXPECT_GT(disk_->read_flush_count(), flush_count);
  }
}

TEST_F(RingWorkerTest, CommitsSurviveAPowerLoss) {
  // With data=journal, ext4 buffers direct writes like a volatile write cache.
  LoopDevice device(directory_.get_path() / "cached.image", "64M", "data=journal,commit=3600");
  RingLog ring(device.get_mount_point() / "log");
  ring.commit_records(5);
  EXPECT_EQ(ring.loop_commit_count, 5);
  device.lose_power();
  EXPECT_EQ(count_records(device.get_mount_point() / "log"), 5);
}

TEST_F(RingWorkerTest, FrozenFileSystemDoesNotBlockTheLoop) {
  RingLog ring(log_path_);
  ring.commit_records(2);
  disk_->set_frozen(true);
  expect_commit_after_thaw(ring, *disk_);
  EXPECT_EQ(count_records(log_path_), 5);
}

// A write updates its file's timestamps, which waits while the journal is writing that inode.
TEST_F(RingWorkerTest, HangingJournalDoesNotBlockTheLoop) {
  RingLog ring(log_path_);
  std::this_thread::sleep_for(20ms);
  ring.commit_records(2);
  outer_->set_frozen(true);
  const auto journal_commit = std::async(std::launch::async, [&] {
    const int descriptor = open((log_path_ / "other").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
    EXPECT_EQ(fsync(descriptor), 0);
    close(descriptor);
  });
  std::this_thread::sleep_for(100ms);
  expect_commit_after_thaw(ring, *outer_);
  EXPECT_EQ(count_records(log_path_), 5);
}

TEST_F(RingWorkerTest, FailedWriteIsNotCommitted) {
  RingLog ring(log_path_);
  ring.commit_records(2);
  disk_->shut_down();
  EXPECT_THAT(get_error_message([&] { ring.commit_records(1); }), HasSubstr("Input/output error"));
}

TEST_F(RingWorkerTest, WriteToAReplacedDirectoryIsNotCommitted) {
  RingLog ring(log_path_);
  ring.commit_records(2);
  rename(log_path_, disk_->get_mount_point() / "original");
  copy(disk_->get_mount_point() / "original", log_path_);
  EXPECT_THAT(get_error_message([&] { ring.commit_records(1); }), HasSubstr("removed, moved or replaced"));
}

TEST_F(RingWorkerTest, ActiveInterceptionSeesTheSyncsOnAThread) {
  std::atomic<bool> is_active = false;
  RingLog ring(intercept_syncs(
      make_posix_file_system(log_path_),
      [&] {
        if (is_active) throw Error(ErrorKind::kStorage, "injected failure");
      },
      [&] { return is_active.load(); }));
  ring.commit_records(2);
  EXPECT_EQ(ring.loop_commit_count, 2);
  is_active = true;
  EXPECT_THAT(get_error_message([&] { ring.commit_records(1); }), HasSubstr("injected failure"));
}

// The open file of a write in progress keeps its lock after its process has ended.
TEST_F(RingWorkerTest, RecoveryWaitsForTheWriteOfAKilledProcess) {
  RingLog(log_path_).commit_records(2);
  std::vector<std::filesystem::path> files;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(log_path_)) {
    if (path.filename().native().starts_with("journal-")) files.push_back(path);
  }
  ASSERT_FALSE(files.empty());
  const int descriptor = open(std::ranges::min(files).c_str(), O_RDWR | O_CLOEXEC);
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = 4096};
  ASSERT_EQ(fcntl(descriptor, F_OFD_SETLK, &lock), 0);
  const auto recovery = std::async(std::launch::async, [&] { DeliveryLog{log_path_}; });
  EXPECT_EQ(recovery.wait_for(500ms), std::future_status::timeout);
  close(descriptor);
  EXPECT_EQ(recovery.wait_for(kTestTimeout), std::future_status::ready);
}

}  // namespace
}  // namespace hst::runtime
