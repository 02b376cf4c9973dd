#include "runtime/loop_monitor.h"

#include <sys/resource.h>

#include <utility>

#include "support/logging.h"
#include "support/units.h"

namespace hst::runtime {
namespace {

constexpr Duration kStallThreshold = std::chrono::milliseconds{50};
// The maximum covers between one and two windows, so a scraper with this interval misses no stall.
constexpr Duration kMaximumWindow = std::chrono::minutes{1};
// Reading the CPU clock is a system call. A stall's CPU time is too high by at most this interval.
constexpr Duration kCpuSampleInterval = std::chrono::milliseconds{5};

void collect_process_metrics(MetricWriter& writer) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  const Duration cpu_time = std::chrono::seconds{usage.ru_utime.tv_sec + usage.ru_stime.tv_sec} +
                            std::chrono::microseconds{usage.ru_utime.tv_usec + usage.ru_stime.tv_usec};
  writer.write_value("process_cpu_seconds_total", "User and system CPU time.", to_seconds(cpu_time));
  writer.write_value("hst_peak_resident_memory_bytes", "Peak resident set size.", usage.ru_maxrss * 1024);
}

}  // namespace

LoopMonitor::LoopMonitor(EventLoop& loop) : loop_(loop) {
  loop.set_iteration_callback(std::bind_front(&LoopMonitor::handle_iteration, this));
}

void LoopMonitor::handle_iteration(const IterationProfile& profile) {
  const TimePoint now = loop_.get_time() + profile.duration;
  iteration_duration_.add_sample(profile.duration);
  if (now - window_start_time_ >= kMaximumWindow) {
    window_start_time_ = now;
    previous_maximum_ = std::exchange(current_maximum_, {});
  }
  current_maximum_ = std::max(current_maximum_, profile.duration);

  if (now - cpu_sample_time_ < kCpuSampleInterval) return;
  cpu_sample_time_ = now;
  const Duration previous_cpu_time = std::exchange(sampled_cpu_time_, read_thread_cpu_time());
  cpu_microseconds_.add_events(now, (sampled_cpu_time_ - previous_cpu_time) / std::chrono::microseconds{1});
  if (profile.duration < kStallThreshold) return;
  log_warning("event loop stalled",
              {{"duration", profile.duration},
               {"cpu_time", std::min(sampled_cpu_time_ - previous_cpu_time, profile.duration)},
               {"work", profile.longest_work_class},
               {"work_duration", profile.longest_work_duration}});
}

void LoopMonitor::collect_metrics(MetricWriter& writer) const {
  writer.write_histogram("hst_loop_iteration_seconds",
                         "Time from a wake-up of the event loop to its next wait.", iteration_duration_);
  writer.write_value("hst_loop_longest_iteration_seconds",
                     "The longest iteration of the last one to two minutes.",
                     to_seconds(std::max(current_maximum_, previous_maximum_)));
  collect_process_metrics(writer);
}

}  // namespace hst::runtime
