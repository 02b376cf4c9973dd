#pragma once

#include <deque>

#include "sim/simulator/environment.h"
#include "sim/simulator/log_storage.h"
#include "sim/simulator/store_monitor.h"

namespace hst::sim {

class Host;

// One start of a host's program. It drives the Endpoint as an event loop would. Destroying it is a crash.
class Process : public std::enable_shared_from_this<Process> {
 public:
  // `storage` may be null, and must outlive the process.
  Process(Environment& environment, Host& host, LogStorage* storage);
  void start_program(EndpointConfig config);

  Environment& get_environment() const { return environment_; }
  Host& get_host() const { return host_; }
  Program& get_program() const { return *program_; }
  const OpenLog& get_log() const { return log_; }
  const StoreObservations& get_store_observations() const { return store_observations_; }
  // The process's own clock, whose origin is random, so that a transferred timestamp is wrong.
  TimePoint get_local_time() const { return environment_.scheduler.get_time() + clock_offset_; }

  // Runs `task` in a step at the simulation's `time`, or later if the process is paused.
  void schedule_task(TimePoint time, Scheduler::Task task);
  void receive_datagram(Datagram datagram);
  void pause_until(TimePoint resume_time);
  void spend_cpu_time(Duration duration) { step_cpu_time_ += duration; }
  Duration get_step_cpu_time() const { return step_cpu_time_; }
  // Of all finished steps.
  Duration get_total_cpu_time() const { return total_cpu_time_; }
  std::uint64_t get_socket_drop_count() const { return socket_drop_count_; }
  // Calls poll_transmit() once. Returns whether that sent a datagram.
  bool transmit_datagram();

 private:
  using SocketBuffer = std::deque<std::pair<Datagram, TimePoint>>;  // With their local arrival times.

  // Runs `method` at `time` unless the process has been destroyed.
  void schedule_call(TimePoint time, void (Process::*method)());
  // A node binds its port only after its fresh read.
  bool is_waiting_for_controller() const { return log_.node != nullptr && !log_.node->is_fresh(); }
  void append_to_socket(Datagram datagram);
  void schedule_step(TimePoint time);
  void schedule_disk_work();
  void run_disk_work();
  // Returns whether the due step has been postponed.
  bool wait_for_core();
  void run_step_if_due();
  void run_step_and_catch_failure();
  void run_step();
  void read_buffer(SocketBuffer& buffer);
  void read_socket();
  void run_due_tasks();
  // Each returns the number of events or datagrams.
  std::size_t dispatch_events();
  std::size_t flush_datagrams();

  Environment& environment_;
  Host& host_;
  LogStorage* storage_;
  Duration clock_offset_;
  SocketBuffer socket_buffer_;
  SocketBuffer link_socket_buffer_;
  std::deque<Scheduler::Task> due_tasks_;
  TimePoint resume_time_;
  TimePoint step_time_ = kNever;
  Duration step_cpu_time_{};
  Duration total_cpu_time_{};
  TimePoint arrival_queue_end_time_;
  std::uint64_t socket_drop_count_ = 0;
  std::uint64_t reported_drop_count_ = 0;
  TimePoint disk_work_time_ = kNever;
  TimePoint time_slice_end_;
  bool is_waiting_for_pool_ = false;
  bool has_woken_ = false;
  std::size_t immediate_step_count_ = 0;
  OpenLog log_;
  StoreObservations store_observations_;
  std::unique_ptr<DeliveryStore> monitored_store_;
  std::unique_ptr<Program> program_;
};

}  // namespace hst::sim
