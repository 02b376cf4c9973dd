#pragma once

#include <deque>

#include "sim/simulator/application.h"
#include "sim/simulator/log_storage.h"

namespace hst::sim {

// One machine. It drives an Endpoint as an event loop would, and can pause, crash and restart.
class Host {
 public:
  Host(Environment& environment, const PeerIdentity& identity, std::string name, HostConfig config);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  HostIndex get_index() const { return index_; }
  const std::string& get_name() const { return name_; }
  // Changes to `endpoint` take effect at the next restart, and all others at once.
  HostConfig& get_config() { return config_; }
  HandoffTarget get_target() const;
  // Null unless the host has a delivery log.
  LogStorage* get_storage() const { return storage_.get(); }
  // The real time that the host's steps took, including its application and the checkers.
  Duration get_busy_time() const { return busy_time_; }
  bool is_running() const { return endpoint_ != nullptr; }
  // The next three require is_running().
  Endpoint& get_endpoint() { return *endpoint_; }
  Application& get_application() { return *application_; }
  // For measuring its memory. The simulation cannot continue.
  std::unique_ptr<Endpoint> release_endpoint() { return std::move(endpoint_); }

  // Runs `task` in the current process: late if it is paused, and never if it has crashed.
  void schedule_task(TimePoint time, Scheduler::Task task);
  void pause_process(Duration duration);
  // Does nothing while the host is down. A storage failure has the same effect, with kStorageFailureDowntime.
  void crash_process(Duration downtime, DiskFault fault = DiskFault::kNone);

  static constexpr Duration kStorageFailureDowntime = 500ms;

 private:
  void start_process(DiskFault fault);
  void trace_transition(const TraceRecord& record);
  void receive_datagram(Datagram datagram);
  void schedule_step(TimePoint time);
  void run_step();
  void run_due_tasks();
  // Each returns the number of events or datagrams.
  std::size_t run_application();
  std::size_t flush_datagrams(decltype(&Endpoint::poll_transmit) poll);

  Environment& environment_;
  std::string name_;
  HostConfig config_;
  HostIndex index_;
  std::shared_ptr<const Credentials> credentials_;
  std::unique_ptr<LogStorage> storage_;

  Duration busy_time_{};
  std::uint64_t crash_count_ = 0;
  Duration clock_offset_{};  // Differs for each process, so that a transferred timestamp is wrong.
  std::unique_ptr<DeliveryLog> log_;
  std::unique_ptr<Endpoint> endpoint_;
  std::unique_ptr<Application> application_;
  std::vector<Datagram> socket_buffer_;
  std::deque<Scheduler::Task> due_tasks_;
  TimePoint resume_time_;
  TimePoint step_time_ = kNever;
  bool has_woken_ = false;
  std::size_t immediate_step_count_ = 0;
};

}  // namespace hst::sim
