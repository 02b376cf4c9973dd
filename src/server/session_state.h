// The state that the Server gives its Endpoint: for a handoff, as a checkpoint, and as changes to a
// checkpoint.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "hst/application.h"
#include "server/output_queue.h"
#include "server/session_timers.h"

namespace hst::server {

// What moves with a connection, besides the result of Session::save_state(). The rare parts are pointers, to
// keep idle connections small.
struct SessionState {
  std::string account;
  std::unique_ptr<Logon> logon;          // Until a gateway has answered it.
  bool is_pinned = false;                // A deliberate move took it away from its account's gateway.
  bool is_finished = false;              // The stream ends after `output`.
  bool needs_writable = false;           // handle_writable() has yet to follow request_writable().
  std::unique_ptr<Reason> close_reason;  // The connection closes after `output`.
  OutputQueue output;
  SessionTimers timers;
  // `close_reason` also waits for what handle_writable() has yet to write. A new owner infers it from the
  // reason.
  bool has_pending_replies = false;
  bool has_ended = false;                     // The log has the session's end, so only output follows.
  std::uint32_t send_capacity_at_freeze = 0;  // Not encoded.
};

// The views refer to the HandoffActivated, or to `unpacked_state`.
struct DecodedState {
  SessionState state;
  ByteView application_state;
  std::vector<ByteView> application_changes;
  std::unique_ptr<Bytes> unpacked_state;
};

// Timers are encoded as the time that remains at `now`, because nodes share no clock.
Bytes encode_session_state(const SessionState& state, ByteView application_state, TimePoint now);
// A change that sets `close_reason`.
Bytes encode_close_change(const Reason& reason);
// Applies the Server's own changes to the checkpoint. Throws Error if either is malformed.
DecodedState decode_session_state(const HandoffActivated& activated, TimePoint now);

// Throws if the application does, or cannot read the state.
std::unique_ptr<Session> restore_session(Application& application, const DecodedState& decoded,
                                         std::uint32_t state_version);
// Stands in for a session that has ended, while its connection sends the remaining output. It saves `state`.
std::unique_ptr<Session> make_ended_session(Bytes state);

// Requires a state that decode_session_state() accepts, or an empty one. Empty if the session has ended.
std::string decode_session_account(ByteView state);

// Collects how a resumable session differs from what its log holds.
class ChangeEncoder {
 public:
  void add_timer(std::uint64_t key, Duration delay);
  void add_timer_removal(std::uint64_t key);
  void add_application_state(ByteView state);
  void add_application_change(ByteView change);
  // The first `size` bytes of the OutputQueue were removed. Bytes that never waited there cost nothing.
  void add_output_removal(std::size_t size);

  void prefetch_buffer() const { __builtin_prefetch(change_.data(), /*rw=*/1); }
  std::size_t get_recorded_output_size() const { return recorded_output_size_; }
  // Completes the change. The result is valid until reset_changes().
  ByteView finish_change(const SessionState& state);
  // The log now holds `state`.
  void reset_changes(const SessionState& state);

 private:
  Bytes change_;
  std::size_t recorded_output_size_ = 0;  // The log has this prefix of the OutputQueue.
  bool has_recorded_writable_request_ = false;
};

}  // namespace hst::server
