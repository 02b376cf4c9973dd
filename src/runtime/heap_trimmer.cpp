#include "runtime/heap_trimmer.h"

#include <malloc.h>

#include <algorithm>
#include <utility>

#include "support/units.h"

namespace hst::runtime {
namespace {

// Trimming a large, fragmented heap takes milliseconds, so the interval is this multiple of its cost.
constexpr int kTrimIntervalFactor = 5000;
constexpr Duration kMinTrimInterval = std::chrono::seconds{2};
constexpr Duration kMaxTrimInterval = std::chrono::minutes{1};
// A loop is busy if it uses more than a core divided by this. A trim would stall its orders for up to 30 ms,
// and release pages that it is about to use again.
constexpr int kBusyCpuDivisor = 10;
// It must also send this many stream bytes per second, or the keepalives of idle connections would count.
constexpr double kMinBusySendRate = 4096;
constexpr Duration kBusyRetryDelay = std::chrono::milliseconds{500};

}  // namespace

HeapTrimmer::HeapTrimmer(EventLoop& loop, const Endpoint& endpoint) : loop_(loop), endpoint_(endpoint) {
  schedule_trim(kMinTrimInterval);
}

void HeapTrimmer::schedule_trim(Duration delay) {
  const auto callback = [this, delay, start_cpu_time = read_thread_cpu_time(),
                         start_size = endpoint_.get_statistics().stream_bytes_sent] {
    const auto sent_size = static_cast<double>(endpoint_.get_statistics().stream_bytes_sent - start_size);
    const bool is_busy = read_thread_cpu_time() - start_cpu_time > delay / kBusyCpuDivisor &&
                         sent_size > kMinBusySendRate * to_seconds(delay);
    is_busy ? schedule_trim(kBusyRetryDelay) : trim_heap();
  };
  timer_ = loop_.add_timer(read_clock() + delay, callback, "trim_heap");
}

void HeapTrimmer::trim_heap() {
  const Duration start_cpu_time = read_thread_cpu_time();
  malloc_trim(0);
  const Duration latest_cpu_time = read_thread_cpu_time() - start_cpu_time;
  // A single slow call has released the pages of a burst, and the rest of that burst may follow.
  const Duration cpu_time = std::min(std::exchange(last_trim_cpu_time_, latest_cpu_time), latest_cpu_time);
  schedule_trim(std::clamp(kTrimIntervalFactor * cpu_time, kMinTrimInterval, kMaxTrimInterval));
}

}  // namespace hst::runtime
