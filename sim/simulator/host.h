#pragma once

#include "sim/simulator/process.h"

namespace hst::sim {

// One node or client, whose process can pause, crash and restart.
class Host {
 public:
  static constexpr Duration kStorageFailureDowntime = 500ms;

  // The host is down until start_process().
  Host(Environment& environment, const PeerIdentity& identity, std::string name, HostConfig config);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  HostIndex get_index() const { return index_; }
  const std::string& get_name() const { return name_; }
  const std::string& get_machine() const { return config_.machine.empty() ? name_ : config_.machine; }
  // Changes to `endpoint` and `log` take effect at the next restart, and those to delays at once.
  HostConfig& get_config() { return config_; }
  const HostConfig& get_config() const { return config_; }
  HandoffTarget get_target() const;
  const std::shared_ptr<const Credentials>& get_credentials() const { return credentials_; }
  // Null unless the host has a delivery store.
  LogStorage* get_storage() const { return storage_.get(); }
  // The real time that the host's steps took, including its application and the checkers.
  Duration get_busy_time() const { return busy_time_; }
  bool is_running() const { return process_ != nullptr; }
  bool was_cloned() const { return was_cloned_; }
  // The next three require is_running().
  Process& get_process() const { return *process_; }
  Endpoint& get_endpoint() const { return process_->get_program().get_endpoint(); }
  template <typename ProgramType>
  ProgramType& get_program() const {
    return dynamic_cast<ProgramType&>(process_->get_program());
  }

  // Runs `task` in the current process: late if it is paused, and never if it has crashed.
  void schedule_task(TimePoint time, Scheduler::Task task);
  // The current process, and the original one while a clone runs.
  std::vector<Process*> list_processes() const;

  // Requires that the host is down. Applies `fault` to the disk first.
  void start_process(DiskFault fault = DiskFault::kNone);
  // The next four do nothing while the host is down.
  void set_cpu_costs(const CpuCosts& costs) { config_.cpu_costs = costs; }
  void pause_process(Duration duration);
  void kill_process();
  void crash_process(Duration downtime, DiskFault fault = DiskFault::kNone);
  // Pauses the process for `duration`. Meanwhile another one has its address and a block-level copy of its
  // disk, and neither can crash.
  void clone_process(Duration duration);

  // --- For the Process ---
  void add_busy_time(Duration duration) { busy_time_ += duration; }
  // Crashes the process for kStorageFailureDowntime.
  void handle_storage_failure(const Error& error);

 private:
  void record_crash();
  void trace_transition(const TraceRecord& record);

  Environment& environment_;
  std::string name_;
  HostConfig config_;
  HostIndex index_;
  std::shared_ptr<const Credentials> credentials_;
  Duration busy_time_{};
  bool was_cloned_ = false;
  std::unique_ptr<LogStorage> storage_;
  std::shared_ptr<Process> process_;
  // Set while the two above are those of a clone.
  std::unique_ptr<LogStorage> original_storage_;
  std::shared_ptr<Process> original_process_;
};

}  // namespace hst::sim
