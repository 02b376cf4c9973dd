// Compares the ways in which an event loop can start a commit and learn of its end.
// Build it with `g++ -O2 -std=c++20 -pthread`, and run it on one CPU of an idle machine with a scratch path.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <thread>
#include <vector>

namespace {

constexpr int kCommitCount = 500;
constexpr int kBatchSize = 1536;
constexpr int kFileSize = 4 << 20;
alignas(4096) char buffer[256 << 10] = {1};

enum class Executor { kInline, kThread, kNativeAio };
struct Design {
  const char* name;
  Executor executor;
  bool is_direct = false;
  bool is_one_call = false;  // RWF_DSYNC instead of fdatasync().
  int prewrite_size = sizeof buffer;
};

void check_call(bool has_succeeded) {
  if (has_succeeded) return;
  std::perror("a system call failed");
  std::abort();
}

double read_microseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

double read_kernel_thread_microseconds() {
  double total = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::string name;
    double nanoseconds = 0;
    std::ifstream(entry.path() / "comm") >> name;
    if (name.starts_with("kworker") || name.starts_with("jbd2") || name.starts_with("ksoftirq"))
      std::ifstream(entry.path() / "schedstat") >> nanoseconds;
    total += nanoseconds / 1e3;
  }
  return total;
}

int create_segment(const char* path, const Design& design) {
  const int file = open(path, O_RDWR | O_CREAT | O_EXCL, 0600);
  for (int size = 0; size < kFileSize; size += design.prewrite_size)
    check_call(write(file, buffer, design.prewrite_size) == design.prewrite_size);
  check_call(fsync(file) == 0);
  if (design.is_direct)
    check_call(posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED) == 0 && fcntl(file, F_SETFL, O_DIRECT) == 0);
  return file;
}

void commit_batch(int file, int index, const Design& design) {
  const iovec data{buffer, kBatchSize};
  check_call(pwritev2(file, &data, 1, index * kBatchSize, design.is_one_call ? RWF_DSYNC : 0) == kBatchSize);
  check_call(design.is_one_call || fdatasync(file) == 0);
}

void submit_batch(aio_context_t context, int file, int index, int completion_event) {
  iocb request{};
  request.aio_lio_opcode = IOCB_CMD_PWRITE;
  request.aio_fildes = file;
  request.aio_buf = reinterpret_cast<std::uintptr_t>(buffer);
  request.aio_nbytes = kBatchSize;
  request.aio_offset = index * kBatchSize;
  request.aio_rw_flags = RWF_DSYNC;
  request.aio_flags = IOCB_FLAG_RESFD;
  request.aio_resfd = completion_event;
  iocb* requests[] = {&request};
  check_call(syscall(SYS_io_submit, context, 1, requests) == 1);
}

// Returns the sorted latencies.
std::vector<double> run_commits(int file, const Design& design) {
  const int completion_event = eventfd(0, 0);
  aio_context_t context = 0;
  check_call(syscall(SYS_io_setup, 1, &context) == 0);
  std::mutex mutex;
  std::condition_variable condition;
  int submitted_count = 0;
  const std::jthread worker([&] {
    for (int index = 0; design.executor == Executor::kThread && index < kCommitCount; ++index) {
      std::unique_lock lock(mutex);
      condition.wait(lock, [&] { return submitted_count > index; });
      lock.unlock();
      commit_batch(file, index, design);
      eventfd_write(completion_event, 1);
    }
  });
  std::vector<double> latencies;
  for (int index = 0; index < kCommitCount; ++index) {
    usleep(1000);
    const double start_time = read_microseconds(CLOCK_MONOTONIC);
    eventfd_t count = 0;
    io_event result{};
    switch (design.executor) {
      case Executor::kInline:
        commit_batch(file, index, design);
        break;
      case Executor::kThread:
        mutex.lock();
        ++submitted_count;
        mutex.unlock();
        condition.notify_one();
        eventfd_read(completion_event, &count);
        break;
      case Executor::kNativeAio:
        submit_batch(context, file, index, completion_event);
        eventfd_read(completion_event, &count);
        check_call(syscall(SYS_io_getevents, context, 1, 1, &result, nullptr) == 1 &&
                   result.res == kBatchSize);
    }
    latencies.push_back(read_microseconds(CLOCK_MONOTONIC) - start_time);
  }
  std::ranges::sort(latencies);
  return latencies;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return std::fputs("usage: sync_submission SCRATCH_PATH\n", stderr), 2;
  using enum Executor;
  for (const Design& design : {Design{"inline", kInline},
                               {"thread", kThread},
                               {"thread_small_folios", kThread, false, false, 4096},
                               {"thread_direct", kThread, true},
                               {"thread_dsync", kThread, true, true},
                               {"native_aio", kNativeAio, true, true}}) {
    const int file = create_segment(arguments[1], design);
    const double initial_kernel_time = read_kernel_thread_microseconds();
    const double initial_process_time = read_microseconds(CLOCK_PROCESS_CPUTIME_ID);
    const std::vector<double> latencies = run_commits(file, design);
    const double process_time = read_microseconds(CLOCK_PROCESS_CPUTIME_ID) - initial_process_time;
    std::printf("%-20s process %.0f us, kernel threads %.0f us, p50 %.0f us, p99 %.0f us\n", design.name,
                process_time / kCommitCount,
                (read_kernel_thread_microseconds() - initial_kernel_time) / kCommitCount,
                latencies[kCommitCount / 2], latencies[kCommitCount * 99 / 100]);
    close(file);
    unlink(arguments[1]);
  }
}
