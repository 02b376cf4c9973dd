#include "runtime/ring_worker.h"

#include <fmt/core.h>
#include <liburing.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <thread>
#include <utility>

#include "hst/error.h"

namespace hst::runtime {
namespace {

int check_ring_result(int result, std::string_view action) {
  if (result >= 0) return result;
  throw Error(ErrorKind::kSystem,
              fmt::format("cannot {} io_uring: {}", action, std::generic_category().message(-result)));
}

// One direct write at a time. With RWF_DSYNC, it completes only after the device has flushed its cache.
class WriteRing {
 public:
  WriteRing() { check_ring_result(io_uring_queue_init(1, &ring_, 0), "set up"); }
  ~WriteRing() { io_uring_queue_exit(&ring_); }
  WriteRing(const WriteRing&) = delete;
  WriteRing& operator=(const WriteRing&) = delete;

  // It is readable while a result waits.
  int get_descriptor() const { return ring_.ring_fd; }

  void prepare_write(int descriptor, std::uint64_t offset, ByteView bytes) {
    std::memcpy(buffer_->bytes.data(), bytes.data(), bytes.size());
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_write(entry, descriptor, buffer_->bytes.data(), bytes.size(), offset);
    entry->rw_flags = RWF_DSYNC;
    // Otherwise ext4 updates the file's timestamps inside io_uring_submit(), and waits there for its journal.
    entry->flags |= IOSQE_ASYNC;
  }

  void submit_write() {
    if (io_uring_sq_ready(&ring_) > 0) check_ring_result(io_uring_submit(&ring_), "submit to");
  }

  void wait_for_result() {
    submit_write();
    io_uring_cqe* completion = nullptr;
    int result = 0;
    while ((result = io_uring_wait_cqe(&ring_, &completion)) == -EINTR) continue;
    check_ring_result(result, "wait for");
  }

  // The written size, or a negated errno value.
  std::optional<int> take_result() {
    io_uring_cqe* completion = nullptr;
    if (io_uring_peek_cqe(&ring_, &completion) != 0) return std::nullopt;
    const int result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    return result;
  }

 private:
  struct alignas(LogFileSystem::kDefaultBlockSize) AlignedBuffer {
    std::array<std::uint8_t, CommitWorker::kMaxWriteSize> bytes;
  };

  const std::unique_ptr<AlignedBuffer> buffer_ = std::make_unique_for_overwrite<AlignedBuffer>();
  io_uring ring_{};
};

// The loop and the thread take turns: request_blocking_step() passes the steps to the thread, and
// start_write() returns them to the loop. A step follows each change, so a wake() that races with one may
// reach either side.
class RingWorker final : public CommitWorker {
 public:
  RingWorker(EventLoop& loop, LogFileSystem& file_system, Step step)
      : loop_(loop),
        step_(std::move(step)),
        thread_(file_system.create_worker([this] { return run_thread_step(); })) {
    loop_.watch_descriptor(
        ring_.get_descriptor(), {.is_readable = true}, [this](Readiness) { handle_completion(); }, "commit");
  }
  ~RingWorker() override {
    stop_steps();
    loop_.unwatch_descriptor(ring_.get_descriptor());
  }

  void wake() override {
    if (is_on_thread_) return thread_->wake();
    is_woken_ = true;
    schedule_steps();
  }

  void wait_until_idle() override {
    while (!is_stopped_) {
      if (is_on_thread_) {
        thread_->wait_until_idle();
        if (is_on_thread_) return;
      }
      if (is_write_pending_) ring_.wait_for_result();
      run_loop_steps();
      if (!is_on_thread_ && !is_write_pending_ && !is_woken_) return;
    }
  }

  void stop_steps() override {
    if (std::exchange(is_stopped_, true)) return;
    thread_->stop_steps();
    loop_.cancel_timer(timer_);
    // The kernel reads the buffer until the write ends.
    if (is_write_pending_) ring_.wait_for_result();
    ring_.take_result();
  }

  bool request_blocking_step() override {
    is_thread_requested_ = !is_on_thread_;
    return !is_thread_requested_;
  }

  void start_write(DirectDescriptor descriptor, std::uint64_t offset, ByteView bytes) override {
    is_loop_requested_ = true;
    is_write_pending_ = !descriptor.is_in_memory;
    if (is_write_pending_) return ring_.prepare_write(descriptor.value, offset, bytes);
    const ssize_t size = pwrite(descriptor.value, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    write_result_ = size < 0 ? -errno : static_cast<int>(size);
  }

  int get_write_result() const override { return write_result_; }

 private:
  Duration run_thread_step() {
    if (!is_on_thread_) return Duration::max();
    is_loop_requested_ = false;
    const Duration delay = step_();
    if (!is_loop_requested_) return delay;
    is_woken_ = true;
    is_on_thread_ = false;
    schedule_steps();
    return Duration::max();
  }

  // On the loop's thread, the iteration's datagrams leave first: a member needs longer than the local disk.
  void schedule_steps() {
    if (is_scheduled_.exchange(true)) return;
    auto callback = [weak_self = std::weak_ptr(self_)] {
      const auto self = weak_self.lock();
      if (!self) return;
      RingWorker& worker = **self;
      worker.is_scheduled_ = false;
      worker.run_loop_steps();
      if (!worker.is_on_thread_) worker.ring_.submit_write();
    };
    if (std::this_thread::get_id() == loop_thread_) return loop_.post_after_sending(callback, "commit");
    loop_.post(callback, "commit");
  }

  void handle_completion() {
    run_loop_steps();
    if (!is_on_thread_ && is_write_pending_) schedule_steps();
  }

  void run_loop_steps() {
    if (is_stopped_ || is_on_thread_) return;
    if (is_write_pending_) {
      const std::optional<int> result = ring_.take_result();
      if (!result) return;
      write_result_ = *result;
      is_write_pending_ = false;
    } else if (!is_woken_) {
      return;
    }
    is_woken_ = false;
    loop_.cancel_timer(timer_);
    Duration delay{};
    while (delay <= Duration::zero() && !is_write_pending_ && !is_thread_requested_) delay = step_();
    if (std::exchange(is_thread_requested_, false)) {
      is_on_thread_ = true;
      thread_->wake();
    } else if (!is_write_pending_ && delay != Duration::max()) {
      constexpr Duration kMaxDelay = std::chrono::hours{24};  // A longer one could overflow the deadline.
      timer_ = loop_.add_timer(read_clock() + std::min(delay, kMaxDelay), [this] { wake(); }, "commit");
    }
  }

  EventLoop& loop_;
  const std::thread::id loop_thread_ = std::this_thread::get_id();
  const Step step_;
  // Expires with this object, which a posted callback can outlive.
  const std::shared_ptr<RingWorker*> self_ = std::make_shared<RingWorker*>(this);
  std::atomic<bool> is_on_thread_ = true;
  std::atomic<bool> is_woken_ = false;
  std::atomic<bool> is_scheduled_ = false;
  // Of the side that runs the steps.
  WriteRing ring_;
  bool is_write_pending_ = false;
  bool is_thread_requested_ = false;
  bool is_loop_requested_ = false;
  int write_result_ = 0;
  // Of the loop.
  TimerId timer_;
  bool is_stopped_ = false;

  const std::unique_ptr<LogWorker> thread_;
};

}  // namespace

std::unique_ptr<CommitWorker> create_ring_worker(EventLoop& loop, LogFileSystem& file_system,
                                                 LogWorker::Step step) {
  return std::make_unique<RingWorker>(loop, file_system, std::move(step));
}

}  // namespace hst::runtime
