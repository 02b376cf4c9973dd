#pragma once

#include <map>

#include "hst/delivery_log.h"
#include "sim/simulator/environment.h"
#include "sim/simulator/event_contract.h"
#include "sim/simulator/host_config.h"
#include "sim/simulator/stream_worker.h"

namespace hst::sim {

// The model application of one process. It runs each connection's Workload through the public API and reports
// everything that it observes to the checkers. It never polls: a missing event stalls it.
class Application {
 public:
  struct Process {
    HostIndex host;
    std::string_view name;
    const HostConfig& config;
    Endpoint& endpoint;
    DeliveryLog* log;
    // Runs a task in the process: late if it is paused, and never if it has crashed.
    std::function<void(TimePoint, Scheduler::Task)> schedule_task;
  };

  Application(Environment& environment, Process process)
      : environment_(environment), process_(std::move(process)) {}

  void open_connection(ConnectionHistory& history, const HandoffTarget& server);
  // Does nothing if an attempt is running or the connection is closing.
  void start_handoff(ConnectionHandle handle, HostIndex target_host, const HandoffTarget& target);
  void cancel_handoff(const ConnectionHistory& history);
  void abort_connection(ConnectionHistory& history);
  // Makes the ending of this side due as soon as it has written everything.
  void end_stream_early(ConnectionHistory& history);
  // Tells the servers' applications which history belongs to each newly established connection.
  void publish_connection_ids();
  void handle_event(const Event& event);
  // Compares the Endpoint's view of the handles with their histories. Requires that no event is waiting.
  void verify_sessions();
  std::size_t get_session_count() const { return sessions_.size(); }

 private:
  enum class Phase : std::uint8_t { kInactive, kActive, kFreezeRequested, kAwaitingSync, kFrozen };
  struct Session {
    ConnectionHandle handle;
    Side side;
    EventContract contract;
    ConnectionHistory* history = nullptr;  // Null until an offer activates.
    Phase phase = Phase::kInactive;
    bool is_read_scheduled = false;
    bool has_unacknowledged_bytes = false;
    TimePoint scheduled_write_time = kNever;
    Epoch attempt_epoch;
    StreamOffset saved_offset;
  };

  TimePoint draw_time(Duration max_delay);
  StreamWorker get_worker(const Session& session) const;
  // Calls `action` with the session at `time`, if it still exists.
  template <typename Action>
  void schedule_action(const Session& session, TimePoint time, Action action);

  void dispatch_event(Session& session, const Event::Details& details);
  ConnectionInfo attach_history(Session& session);
  void handle_freeze_request(Session& session);
  void handle_outcome(Session& session, const HandoffFinished& finished);
  void handle_closed(Session& session, const Closed& closed);
  void answer_offer(Session& session);
  void freeze_session(Session& session);

  void write_stream(Session& session);
  void write_replies(Session& session);
  void handle_readable(Session& session);
  void schedule_read(Session& session);
  void read_stream(Session& session);
  void acknowledge_sessions();
  void verify_session(Session& session);

  Environment& environment_;
  Process process_;
  std::map<ConnectionHandle, Session> sessions_;
  std::vector<ConnectionHandle> unidentified_handles_;  // Client handles whose ID is not known yet.
  std::vector<ConnectionHandle> unacknowledged_handles_;
  ConnectionHandle last_verified_handle_;
};

}  // namespace hst::sim
