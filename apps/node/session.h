#pragma once

#include <ranges>

#include "apps/node/rate_meter.h"
#include "apps/node/session_state.h"
#include "hst/event_loop.h"

namespace hst::node {

enum class SessionPhase : std::uint8_t {
  kLoggingOn,  // Admission: the logon request has not arrived.
  kOffered,    // Gateway: a handoff to this node is accepted but not activated.
  kActive,
  kFrozen,
  kHandedOff,  // Committed; the confirmations are outstanding.
  kClosing,
};

// A terminal's connection on this node.
struct Session {
  bool is_owned() const { return phase == SessionPhase::kActive || phase == SessionPhase::kFrozen; }

  ConnectionHandle handle;
  ConnectionId connection_id;
  Epoch epoch;
  SessionPhase phase = SessionPhase::kClosing;
  // Membership in the gateway's two queues.
  bool is_runnable = false;
  bool is_throttled = false;
  bool needs_input = false;  // The gateway's last turn left no complete order and no pending output.
  venue::AccountHash account_hash;
  SessionState state;
  RateMeter order_rate;
  TimePoint next_report_time;
  TimerId timer;  // The logon timeout, or the next report. Cancelled before the session is removed.
};

// Lookup is one array access. add_session() invalidates references.
class SessionTable {
 public:
  Session& add_session(ConnectionHandle handle, const ConnectionInfo& info, SessionPhase phase) {
    if (get_index(handle) >= slots_.size()) slots_.resize(get_index(handle) + 1);
    ++session_count_;
    return slots_[get_index(handle)] = {handle, info.id, info.epoch, phase};
  }

  void remove_session(Session& session) {
    --session_count_;
    session = {};
  }

  Session* find_session(ConnectionHandle handle) {
    const std::size_t index = get_index(handle);
    return index < slots_.size() && slots_[index].handle == handle ? &slots_[index] : nullptr;
  }

  bool is_empty() const { return session_count_ == 0; }
  std::size_t get_count() const { return session_count_; }

  auto get_sessions() const {
    return slots_ |
           std::views::filter([](const Session& session) { return session.handle != ConnectionHandle{}; });
  }

 private:
  std::vector<Session> slots_;
  std::size_t session_count_ = 0;
};

}  // namespace hst::node
