// The application's side of one terminal's connection. See docs/guides/integration.md.
#pragma once

#include <optional>
#include <string>

#include "hst/account.h"
#include "hst/events.h"
#include "hst/reason.h"
#include "hst/types.h"

namespace hst {

namespace server {
class SessionHost;
}

// Names a session on one node until it leaves. Never reused, so it is safe to keep across callbacks.
using SessionId = ConnectionHandle;

enum class ActivationCause : std::uint8_t { kLogon, kHandoff, kResume };

enum class WriteStatus : std::uint8_t {
  kAccepted,  // The bytes are part of the stream, and move with the connection.
  kHeld,      // The session is frozen. They are accepted if it stays, and undelivered if it leaves.
  kRejected,  // The stream has ended, so they are undelivered.
};

// Each node that owns the connection has an object of its own, which the Application creates or restores.
// That happens before the vote, so the constructor must have no external effect and must not call the
// non-virtual functions below.
//
// A handler's output, its changes to the state and the record of its input commit together or not at all.
// If a handler throws, its connection is closed.
class Session {
 public:
  Session() = default;
  virtual ~Session() = default;
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  // --- Handlers. None of the first six runs while the session is frozen or the log cannot commit. ---

  // This node now owns the session. It precedes the other handlers.
  virtual void handle_activation(ActivationCause /*cause*/) {}
  // Handles the first message of `input` and returns its size, or returns 0 if it is incomplete. Each message
  // counts as one order. It is not called while written bytes wait for send capacity.
  virtual std::size_t handle_input(ByteView input) = 0;
  // The client has finished its direction, and `unread_input` is an incomplete message or empty. The default
  // calls finish(), or close() if there is such a message. It waits for the unsent entries of a subscription,
  // and runs again after each activation.
  virtual void handle_end_of_input(ByteView unread_input);
  virtual void handle_timer(std::uint64_t /*timer_key*/) {}
  // Follows request_writable(), once get_send_capacity() is not zero, on whichever node then owns the
  // session.
  virtual void handle_writable() {}
  // Follows subscribe(), once for each entry of the account's Mailbox, in order, while get_send_capacity() is
  // not zero. The terminal acknowledges the entry by acknowledging what this call writes.
  virtual void handle_mailbox_entry(const MailboxEntry& entry) { write(entry.data); }
  // Returns written bytes that no node will send. The default logs an error.
  virtual void handle_undelivered_output(ByteView output);
  // The last call on an activated object. With accounts, the call with `end.is_final` has the account: if
  // that is elsewhere, or this object is gone, its owner restores the session from the log for that call.
  virtual void handle_deactivation(const SessionEnd& /*end*/) {}
  // Returns what Application::restore_session() needs, in the format of ApplicationProtocol::state_version.
  virtual Bytes save_state() const = 0;

  // --- Calls for handlers, and for any other code on the server's thread. ---

  // Takes all of `data`. What exceeds the send buffer is queued, and a queue beyond
  // ServerSettings::max_queued_output_size closes the connection.
  WriteStatus write(ByteView data);
  WriteStatus write(std::string_view text) { return write(to_bytes(text)); }
  // How much a producer of bulk output should write now, before it calls request_writable().
  std::size_t get_send_capacity() const;
  void request_writable();
  // Ends the outgoing direction after the written bytes.
  void finish();
  // Reads no further input, and ends the connection after the written bytes, on whichever node then owns it.
  void close(const Reason& reason = {});

  // Calls handle_timer(timer_key) once, no sooner than after `delay`, on whichever node then owns the
  // session. Replaces a pending timer with that key.
  void set_timer(std::uint64_t timer_key, Duration delay);
  void cancel_timer(std::uint64_t timer_key);
  // Stops the calls of handle_input() until resume_input() or the next activation.
  void pause_input();
  void resume_input();
  // Inside handle_input(): the log and the feed get `record`, which may be empty, instead of the message.
  void replace_record(ByteView record);
  // Inside one of the first six handlers: this session reads the account's Mailbox as `subscriber`, on
  // whichever node, and the subscriber's earlier session ends as by Account::end_session(). It starts at
  // `next_number`, or else at the subscriber's first unacknowledged entry. Returns false and changes nothing
  // if the mailbox has no such subscriber, has released that entry, or has yet to get the one before it.
  [[nodiscard]] bool subscribe(std::string_view subscriber, std::optional<std::uint64_t> next_number = {});
  // Needed only after code outside the handlers has changed the state and has called nothing else.
  void mark_state_changed();

  SessionId get_id() const;
  ConnectionId get_connection_id() const;
  const std::string& get_account() const;
  // With ApplicationProtocol::has_accounts: the object that the Application has made for get_account(). The
  // first six handlers always have it. Keep no reference, because the account can leave and return.
  template <std::derived_from<Account> AccountType>
  AccountType& get_account_state() const {
    return static_cast<AccountType&>(expose_account());
  }
  bool has_account_state() const;
  // This node's monotonic clock, whose readings do not belong in the saved state.
  TimePoint get_time() const;

 private:
  friend class IncrementalSession;
  friend class server::SessionHost;
  server::SessionHost& get_host() const;
  Account& expose_account() const;

  server::SessionHost* host_ = nullptr;
};

// If its client can resume, a Session's whole state is logged after each turn of handlers. A session with a
// large state derives from this class instead, and then the cost of an order does not depend on that size.
class IncrementalSession : public Session {
 public:
  // After a resume, repeats each recorded change on the restored state, under the constructor's rules.
  virtual void apply_change(ByteView change, std::uint32_t state_version) = 0;
  // Must describe every change of what save_state() returns. Does nothing unless is_resumable().
  void record_change(ByteView change);
  bool is_resumable() const;
};

}  // namespace hst
