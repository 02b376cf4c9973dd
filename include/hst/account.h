// State that all sessions of an account share, and that outlives them. See docs/concepts/accounts.md.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "hst/error.h"
#include "hst/mailbox.h"
#include "hst/message.h"
#include "hst/session_end.h"
#include "hst/types.h"

namespace hst {

namespace server {
class AccountHost;
}

// How far the account's state includes the input of one of its connections.
struct SessionProgress {
  ConnectionId connection;
  StreamOffset input_offset;  // Like a Connector's offsets, it excludes the logon request.
  bool is_final = false;      // Account::end_session() has been called for it.

  bool operator==(const SessionProgress&) const = default;
};

enum class ChangeOutcome : std::uint8_t {
  kCommitted,  // Every later owner has the changes.
  kVoid,       // No later owner has them, so they may be repeated there.
  kUnknown,    // This node has stopped, or its log was sealed, before it could learn the outcome.
};

// One node owns the account, and only that node runs the handlers of its sessions. A turn's changes to the
// account commit together with its input and output. Each owner has an object of its own, which the
// Application creates or restores. The constructor must not call the non-virtual functions below.
class Account {
 public:
  using OutcomeCallback = std::function<void(ChangeOutcome)>;

  Account() = default;
  virtual ~Account() = default;
  Account(const Account&) = delete;
  Account& operator=(const Account&) = delete;

  // This node now owns the account, with or without a session. Its changes are saved.
  virtual void handle_activation() {}
  // The last call on an activated object: the account has moved, or its uncommitted changes are void. Its
  // changes are discarded.
  virtual void handle_deactivation() {}
  // Runs once for each message, in the order of each sender, as a turn of its own. An exception discards the
  // turn's changes and messages, and returns `message` to `sender`. So does the default, without the cost of
  // restoring the account.
  virtual void handle_message(std::string_view sender, ByteView message);
  // Runs once, as a turn, for each message of this account that `receiver` will never handle.
  virtual void handle_returned_message(std::string_view /*receiver*/, ByteView /*message*/, ReturnReason) {}
  // Runs once for each session that has had a turn, after its last order and its own last handler, also if
  // its gateway has crashed. Its changes are saved.
  virtual void handle_session_end(ConnectionId /*connection*/, const SessionEnd& /*end*/) {}
  // Returns what Application::restore_account() needs, in the format of ApplicationProtocol::state_version.
  virtual Bytes save_state() const = 0;

  const std::string& get_name() const;
  // Needed only after a change through a pointer that no lookup has just returned.
  void mark_state_changed();
  // Calls `callback` once, later, with the outcome of the changes since the lookup that has just returned
  // this object. An isolated owner learns only afterwards that its changes are void, so code outside a
  // session's handlers needs this before it confirms a change to another system.
  void request_outcome(OutcomeCallback callback);

  // Keep no reference, as for the account itself.
  Mailbox& get_mailbox();

  // Commits with the current turn, or with the other changes since the lookup. Then `receiver` handles the
  // message, or it is returned, exactly once (P8). Returns kLimitExceeded above get_send_capacity(), and
  // kInvalidArgument for an invalid account name or above kMaxAccountMessageSize.
  [[nodiscard]] Status send_message(std::string_view receiver, ByteView message);
  // What the unconfirmed messages to `receiver` leave of kMaxOutboxSize. A message needs its size plus
  // kAccountMessageOverhead.
  std::size_t get_send_capacity(std::string_view receiver) const;
  // Three consecutive owners have failed within 200 ms of their first message, which may be the cause. The
  // account returns all messages with ReturnReason::kSuspended until end_suspension().
  bool is_suspended() const;
  void end_suspension();

  // The sessions that have not ended and the latest others, oldest first.
  std::vector<SessionProgress> list_sessions() const;
  // The connection handles no further input on any node, and is closed. Returns its final offset if it is
  // listed. It must not be the connection whose handler is running.
  std::optional<StreamOffset> end_session(ConnectionId connection);

 private:
  friend class IncrementalAccount;
  friend class server::AccountHost;
  server::AccountHost& get_host() const;

  server::AccountHost* host_ = nullptr;
};

// An Account's whole state is logged after each turn that has looked it up. An account with a large state
// derives from this class instead, and then the cost of an order does not depend on that size.
class IncrementalAccount : public Account {
 public:
  // Repeats each recorded change on the restored state, under the constructor's rules.
  virtual void apply_change(ByteView change, std::uint32_t state_version) = 0;
  // Must describe every change of what save_state() returns.
  void record_change(ByteView change);
};

}  // namespace hst
