// CPU time per order and latency of ways to make 200-byte orders durable. Orders are Poisson arrivals on a
// socket, and each is answered after its sync.
// g++ -std=c++20 -O2 log_sync.cpp -luring && ./a.out DESIGN ORDERS_PER_SECOND [COMMIT_INTERVAL_US]
#include <fcntl.h>
#include <liburing.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "cpu_clock.h"

constexpr double kDurationUs = 1e6;
constexpr std::size_t kFileSize = 32 << 20;
alignas(4096) char buffer[4 << 20];

// The kernel's worker threads, which finish asynchronous writes.
double read_kernel_thread_time() {
  double time = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::string name;
    double nanoseconds = 0;
    std::ifstream(entry.path() / "comm") >> name;
    std::ifstream(entry.path() / "schedstat") >> nanoseconds;
    if (name.starts_with("kworker") || name.starts_with("jbd2") || name.starts_with("ksoftirqd"))
      time += nanoseconds / 1e3;
  }
  return time;
}

void send_orders(int socket, double rate) {
  prctl(PR_SET_TIMERSLACK, 1UL);
  std::mt19937 random(getpid());
  const double start_time = read_microseconds(CLOCK_MONOTONIC);
  for (double time = start_time; time < start_time + kDurationUs;
       time += std::exponential_distribution{rate / 1e6}(random)) {
    if (const double delay = time - read_microseconds(CLOCK_MONOTONIC); delay > 1) usleep(delay);
    const double send_time = read_microseconds(CLOCK_MONOTONIC);
    write(socket, &send_time, sizeof send_time);
  }
}

int main(int argument_count, char** arguments) {
  // append, fallocate, prewritten, prewritten_4k, direct, direct_dsync, direct_thread or direct_uring
  const std::string design = arguments[1];
  const double rate = std::atof(arguments[2]);
  const double commit_interval = argument_count > 3 ? std::atof(arguments[3]) : 0;
  char path[] = "log_sync.XXXXXX";
  const int file = mkstemp(path);
  std::fill_n(buffer, sizeof buffer, 1);
  if (design == "fallocate") {
    require_success(fallocate(file, 0, 0, kFileSize) == 0, "fallocate");
  } else if (design != "append") {
    if (design.starts_with("direct")) require_success(fcntl(file, F_SETFL, O_DIRECT) == 0, "O_DIRECT");
    const std::size_t chunk_size = design == "prewritten_4k" ? 4096 : 256 << 10;
    for (std::size_t offset = 0; offset < kFileSize; offset += chunk_size)
      pwrite(file, buffer, chunk_size, offset);
  }
  fsync(file);

  int sockets[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  if (fork() == 0) return send_orders(sockets[1], rate), 0;
  close(sockets[1]);

  std::vector<double> pending, syncing, latencies;
  std::size_t offset = 0, size = 0, sync_count = 0;
  const auto write_batch = [&] {
    const iovec vector{buffer, size};
    require_success(pwritev2(file, &vector, 1, offset, design == "direct_dsync" ? RWF_DSYNC : 0) > 0,
                    "write");
    if (design != "direct_dsync") fdatasync(file);
  };
  const auto finish_batch = [&] {
    for (const double time : syncing) latencies.push_back(read_microseconds(CLOCK_MONOTONIC) - time);
    syncing.clear();
    offset += size;
    ++sync_count;
  };
  const int request_event = eventfd(0, 0), completion_event = eventfd(0, 0);
  eventfd_t value;
  io_uring ring;
  if (design == "direct_uring") {
    errno = -io_uring_queue_init(8, &ring, 0);
    require_success(errno == 0, "io_uring_queue_init");
  } else if (design == "direct_thread") {
    std::thread([&] {
      for (eventfd_t request; eventfd_read(request_event, &request) == 0; eventfd_write(completion_event, 1))
        write_batch();
    }).detach();
  }

  const double initial_kernel_time = read_kernel_thread_time();
  const double initial_cpu_time = read_microseconds(CLOCK_PROCESS_CPUTIME_ID);
  for (;;) {
    pollfd descriptors[] = {{sockets[0], POLLIN},
                            {design == "direct_uring" ? ring.ring_fd : completion_event, POLLIN}};
    poll(descriptors, 2, -1);
    if (descriptors[1].revents) {
      design == "direct_uring" ? io_uring_cq_advance(&ring, 1) : void(eventfd_read(completion_event, &value));
      finish_batch();
    }
    if (descriptors[0].revents) {
      double times[512];
      const ssize_t read_size = read(sockets[0], times, sizeof times);
      if (read_size <= 0) break;
      pending.insert(pending.end(), times, times + read_size / sizeof(double));
    }
    if (pending.empty() || !syncing.empty()) continue;
    syncing.swap(pending);
    size = (syncing.size() * 200 + 40 + 511) / 512 * 512;
    if (design == "direct_uring") {
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_write(entry, file, buffer, size, offset);
      entry->rw_flags = RWF_DSYNC;
      io_uring_submit(&ring);
    } else if (design == "direct_thread") {
      eventfd_write(request_event, 1);
    } else {
      const double next_commit_time = read_microseconds(CLOCK_MONOTONIC) + commit_interval;
      write_batch();
      finish_batch();
      if (const double delay = next_commit_time - read_microseconds(CLOCK_MONOTONIC); delay > 1)
        usleep(delay);
    }
  }
  const double cpu_time = read_microseconds(CLOCK_PROCESS_CPUTIME_ID) - initial_cpu_time;
  std::ranges::sort(latencies);
  // CPU per order of the process and of kernel threads, orders per sync, p50 and p99; times in microseconds.
  std::printf("%s %.0f %.0f: %.1f+%.1f %.1f %.0f %.0f\n", design.c_str(), rate, commit_interval,
              cpu_time / latencies.size(),
              (read_kernel_thread_time() - initial_kernel_time) / latencies.size(),
              1.0 * latencies.size() / sync_count, latencies[latencies.size() / 2],
              latencies[latencies.size() * 99 / 100]);
  unlink(path);
  wait(nullptr);
}
