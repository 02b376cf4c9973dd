#pragma once

#include <mutex>
#include <thread>

#include "loadtest/report/host_sample.h"
#include "loadtest/runner/data_directory.h"
#include "loadtest/runner/round_trip_probe.h"

namespace hst::runner {

// Appends a HostSample to the data directory twice per second. The samples, the round trips and the syncs
// each have a thread, so that neither a slow disk nor the runner's own work counts as network delay.
class HostSampler {
 public:
  HostSampler(const HostPlan& plan, const DataDirectory& data);

  // Includes the process in the samples until it exits.
  void watch_process(const std::string& name, int pid);

 private:
  struct Process {
    int pid = 0;
    report::ProcessTimes times;  // At the previous sample.
  };

  void write_samples(const std::stop_token& stop);
  report::HostSample take_sample();
  void measure_syncs(const std::stop_token& stop);
  void record_round_trip(std::optional<Duration> round_trip_time);

  const DataDirectory& data_;
  Duration interval_;
  std::vector<int> core_numbers_;
  TimePoint sample_time_;
  report::CoreTimes core_times_;
  std::map<std::string, Process> processes_;

  std::mutex mutex_;  // Guards the next two members.
  std::map<std::string, int> new_pids_;
  report::ControlResults controls_;

  OwnedDescriptor sync_file_;
  EventLoop probe_loop_;
  RoundTripProbe probe_;
  std::vector<std::jthread> threads_;
};

// The samples of every start of this host in the run. Skips lines that a power loss cut short.
std::vector<report::HostSample> read_host_samples(const DataDirectory& data);

}  // namespace hst::runner
