#include "loadtest/runner/host_sampler.h"

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <fstream>
#include <nlohmann/json.hpp>

#include "loadtest/runner/proc_counters.h"
#include "support/cpu_affinity.h"

namespace hst::runner {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinSampleInterval = milliseconds{500};
// Reading the times of one process costs about 50 us.
constexpr Duration kIntervalPerNode = milliseconds{2};
constexpr Duration kSyncProbeInterval = milliseconds{200};
constexpr std::size_t kSyncSize = 4096;

// Returns false as soon as a stop is requested.
bool sleep_for(const std::stop_token& stop, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any{}.wait_for(lock, stop, duration, [&] { return stop.stop_requested(); });
}

// Returns the increase of a counter, and advances `previous`. Rounding can make a counter decrease.
std::uint64_t advance_counter(std::uint64_t& previous, std::uint64_t current) {
  const std::uint64_t increase = std::max(current, previous) - previous;
  previous += increase;
  return increase;
}

std::uint32_t to_microseconds(Duration duration) {
  return std::min<std::int64_t>(std::chrono::ceil<std::chrono::microseconds>(duration).count(), UINT32_MAX);
}

}  // namespace

HostSampler::HostSampler(const HostPlan& plan, const DataDirectory& data)
    : data_(data),
      interval_(std::max(kMinSampleInterval, std::ssize(plan.local_nodes) * kIntervalPerNode)),
      core_numbers_(list_allowed_cores()),
      sample_time_(read_clock()),
      core_times_(read_core_times(core_numbers_)),
      sync_file_(open_descriptor(data.get_sync_probe_file(), O_WRONLY | O_CREAT)),
      probe_(probe_loop_, plan.echo_address, plan.probed_addresses,
             [this](std::optional<Duration> time) { record_round_trip(time); }) {
  threads_.emplace_back([this](const std::stop_token& stop) { write_samples(stop); });
  threads_.emplace_back([this](const std::stop_token& stop) { measure_syncs(stop); });
  threads_.emplace_back([this](const std::stop_token& stop) {
    const std::stop_callback stop_loop(stop, [this] { probe_loop_.stop(); });
    probe_loop_.run();
  });
}

void HostSampler::watch_process(const std::string& name, int pid) {
  const std::scoped_lock lock(mutex_);
  new_pids_[name] = pid;
}

void HostSampler::write_samples(const std::stop_token& stop) {
  std::ofstream file(data_.get_host_samples_file(), std::ios::app);
  file << '\n';  // Ends a line that the previous process left incomplete.
  for (bool is_running = true; is_running;) {
    is_running = sleep_for(stop, interval_);
    file << nlohmann::json(take_sample()) << '\n' << std::flush;
  }
}

report::HostSample HostSampler::take_sample() {
  const TimePoint now = read_clock();
  const report::CoreTimes cores = read_core_times(core_numbers_);
  report::HostSample sample{
      .end_unix_ms =
          std::chrono::floor<milliseconds>(std::chrono::system_clock::now().time_since_epoch()).count(),
      .duration_ms = std::chrono::round<milliseconds>(now - std::exchange(sample_time_, now)).count(),
      .cores = {advance_counter(core_times_.busy_ms, cores.busy_ms),
                advance_counter(core_times_.steal_ms, cores.steal_ms),
                advance_counter(core_times_.idle_ms, cores.idle_ms)}};
  {
    const std::scoped_lock lock(mutex_);
    sample.controls = std::exchange(controls_, {});
    for (const auto& [name, pid] : std::exchange(new_pids_, {})) processes_[name] = {pid};
  }
  for (auto entry = processes_.begin(); entry != processes_.end();) {
    const std::optional<report::ProcessTimes> times = read_process_times(entry->second.pid);
    if (!times) {
      entry = processes_.erase(entry);
      continue;
    }
    report::ProcessTimes& previous = entry->second.times;
    sample.processes[entry->first] = {advance_counter(previous.user_ms, times->user_ms),
                                      advance_counter(previous.system_ms, times->system_ms),
                                      advance_counter(previous.core_wait_ms, times->core_wait_ms),
                                      advance_counter(previous.other_threads_ms, times->other_threads_ms)};
    ++entry;
  }
  return sample;
}

// It overwrites one block, so that no sync but the first changes the file's size.
void HostSampler::measure_syncs(const std::stop_token& stop) {
  const std::string block(kSyncSize, 'x');
  while (sleep_for(stop, kSyncProbeInterval)) {
    const TimePoint begin_time = read_clock();
    if (pwrite(sync_file_.get(), block.data(), block.size(), 0) != std::ssize(block) ||
        fdatasync(sync_file_.get()) != 0)
      continue;
    const std::uint32_t duration_us = to_microseconds(read_clock() - begin_time);
    const std::scoped_lock lock(mutex_);
    controls_.syncs_us.push_back(duration_us);
  }
}

void HostSampler::record_round_trip(std::optional<Duration> round_trip_time) {
  const std::scoped_lock lock(mutex_);
  if (round_trip_time) {
    controls_.round_trips_us.push_back(to_microseconds(*round_trip_time));
  } else {
    ++controls_.lost_probe_count;
  }
}

std::vector<report::HostSample> read_host_samples(const DataDirectory& data) {
  std::vector<report::HostSample> samples;
  std::ifstream file(data.get_host_samples_file());
  for (std::string line; std::getline(file, line);) {
    const auto row = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (row.is_array()) samples.push_back(row);
  }
  return samples;
}

}  // namespace hst::runner
