#pragma once

#include <map>

#include "sim/simulator/endpoint_monitor.h"
#include "sim/simulator/stream_worker.h"

namespace hst::sim {

// The model application of one process. It runs each connection's Workload through the public API. It never
// polls: a missing event stalls it.
class Application final : public Program {
 public:
  Application(Process& process, EndpointConfig config)
      : process_(process), monitor_(process, std::move(config)) {}

  EndpointMonitor& get_monitor() { return monitor_; }
  void open_connection(ConnectionHistory& history, const HandoffTarget& server);
  void cancel_handoff(const ConnectionHistory& history);
  void abort_connection(const ConnectionHistory& history);
  // Makes the ending of this side due as soon as it has written everything.
  void end_stream_early(ConnectionHistory& history);
  // Makes a sequence of random calls, and then catches up with the workloads.
  void make_random_calls();

  Endpoint& get_endpoint() override { return monitor_.get_endpoint(); }
  void handle_input() override { monitor_.record_input(); }
  void handle_event(const Event& event) override;
  void run_due_work() override;
  void handle_transmit() override { monitor_.record_batch_end(); }
  std::size_t get_session_count() const override {
    return monitor_.get_states().size() + pending_resume_count_;
  }

 private:
  struct Timers {
    bool is_read_scheduled = false;
    bool is_acknowledgement_scheduled = false;
    std::optional<Epoch> failed_freeze_epoch;
    TimePoint write_time = kNever;
  };
  using Action = std::function<void(const HandleState&)>;

  TimePoint draw_time(Duration max_delay);
  // Calls `action` at `time`, if the handle still exists.
  void schedule_action(ConnectionHandle handle, TimePoint time, Action action);

  void dispatch_event(const HandleState& state, const Event::Details& details);
  void answer_offer(const HandleState& state);
  void handle_freeze_request(const HandleState& state, Epoch epoch);
  void freeze_connection(const HandleState& state, Epoch epoch);
  void schedule_resume(ConnectionHistory& history, std::shared_ptr<const ResumeState> resume_state);

  void write_stream(const HandleState& state);
  void schedule_read(const HandleState& state);
  void read_stream(const HandleState& state);
  void schedule_acknowledgement(const HandleState& state);
  void acknowledge_stream(const HandleState& state);

  Process& process_;
  const HostConfig& config_ = process_.get_host().get_config();
  Scheduler& scheduler_ = process_.get_environment().scheduler;
  EndpointMonitor monitor_;
  std::map<ConnectionHandle, Timers> timers_;
  std::size_t pending_resume_count_ = 0;
};

}  // namespace hst::sim
