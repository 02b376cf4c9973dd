#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <optional>

#include "server/rate_meter.h"
#include "server/session_state.h"
#include "server/timer.h"

namespace hst::server {

class AccountHost;
class MailboxHost;
class MoveOperation;
class SessionRunner;

// The same for all sessions that an account has on this node at one time.
using AccountKey = StrongInteger<struct AccountKeyTag>;

enum class SessionPhase : std::uint8_t {
  kLoggingOn,       // Admission: the logon request has not arrived.
  kAuthenticating,  // Admission: the Authenticator has the request.
  kOffered,         // A handoff or resume to this node is accepted but not committed.
  kActive,
  kFrozen,
  kHandedOff,  // Committed; the confirmations are outstanding.
  kClosing,
};

// A SessionPhase whose assignments maintain a count of the owned connections. A scan for that count would
// stall a large gateway at each status request.
class CountedPhase {
 public:
  operator SessionPhase() const { return phase_; }
  CountedPhase& operator=(SessionPhase phase) {
    update_state(phase, owned_count_);
    return *this;
  }
  // `owned_count` may be null.
  void set_counter(std::size_t* owned_count) { update_state(phase_, owned_count); }
  bool is_owned() const { return phase_ == SessionPhase::kActive || phase_ == SessionPhase::kFrozen; }

 private:
  void update_state(SessionPhase phase, std::size_t* owned_count) {
    if (owned_count_ != nullptr && is_owned()) --*owned_count_;
    phase_ = phase;
    owned_count_ = owned_count;
    if (owned_count_ != nullptr && is_owned()) ++*owned_count_;
  }

  std::size_t* owned_count_ = nullptr;
  SessionPhase phase_ = SessionPhase::kClosing;
};

// Whether the connection failed, as opposed to an end that its client or server chose.
inline bool is_failure(CloseCause cause) {
  return cause == CloseCause::kTimedOut || cause == CloseCause::kFenced ||
         cause == CloseCause::kOutcomeUnknown;
}

// A terminal's connection on this node, and the Server's side of its Session.
class SessionHost {
 public:
  // What the SessionRunner keeps between turns.
  struct TurnFlags {
    bool is_runnable = false;   // In the TurnQueue.
    bool is_throttled = false;  // In the queue for read_rate_limit.
    bool is_input_paused = false;
    bool is_input_ended = false;  // handle_end_of_input() has run.
    bool needs_input = false;     // The last turn left no complete message and no output.
    bool has_unrecorded_changes = false;
    bool needs_checkpoint = false;  // A change cannot describe what happened.
    bool awaits_account = false;    // No handler runs until this node owns the account.
    bool is_resumable = false;
    bool is_deactivated = false;  // No further handler runs, although the connection may still send.
    // The Session object has changes of orders that were not saved, so it must not reach the account.
    bool has_discarded_turn = false;
  };

  bool is_owned() const { return phase.is_owned(); }
  // From Session::handle_activation() to Session::handle_deactivation().
  bool is_activated() const { return runner != nullptr; }
  bool has_live_session() const { return session && !flags.is_deactivated; }
  std::uint64_t get_unsaved_size(StreamOffset saved_offset) const {
    return written_offset.get_value() - std::min(saved_offset, written_offset).get_value() +
           state.output.get_size();
  }
  // Null unless this node has the session's account, and that has used its mailbox.
  MailboxHost* find_mailbox() const;
  bool has_unsent_entries() const;
  void attach_session(SessionRunner& session_runner) {
    runner = &session_runner;
    session->host_ = this;
  }

  ConnectionHandle handle;
  ConnectionId connection_id;
  Epoch epoch;
  CountedPhase phase;
  ActivationCause activation_cause = ActivationCause::kLogon;
  TurnFlags flags;
  // The size of `state.output` at the freeze, or when the last handler of this turn returned. The later bytes
  // are discarded if the session leaves, or if the running handler throws.
  std::uint32_t complete_output_size = 0;
  std::uint32_t incomplete_input_size = 0;  // handle_input() has seen these unread bytes, and needs more.
  StreamOffset written_offset;              // Where `state.output` begins in the stream.
  AccountKey account_key;
  absl::InlinedVector<MoveOperation*, 2> scheduled_operations;  // Those that have yet to request its move.
  TimePoint activation_time;
  // The accounts that an operator disconnected in the phase kOffered, in which the account may be unknown.
  std::unique_ptr<std::vector<std::string>> disconnected_accounts;
  SessionState state;
  std::unique_ptr<ChangeEncoder> changes;  // Set while an activated session is resumable.
  SessionRunner* runner = nullptr;
  AccountHost* account = nullptr;  // Set while this node owns the account, if the application has accounts.
  RateMeter order_rate;
  // The logon timeout, the session's next timer or the close timeout. Cancelled before the host is removed.
  TimerQueue::Key timer;
  std::unique_ptr<Session> session;  // Null at an admission node before the first handoff, and after a move.
};

}  // namespace hst::server
