// What a Server needs from its log for messages between accounts (docs/internals/messages.md). Applications
// use hst/account.h instead.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "hst/account_store.h"

namespace hst {

// The result of MessageStore::locate_account().
struct AccountLocated {
  std::string account;
  // Its owner at some time after that call. Empty if the account did not exist at some time after the call.
  std::string node_name;
};

struct FrameReceived {
  std::string node_name;
  Bytes frame;
};

using MessageEvent = std::variant<AccountLocated, FrameReceived>;

// Like AccountStore, every call can change ReplicatedStore::get_next_deadline(), and none calls back.
class MessageStore {
 public:
  virtual bool has_events() const = 0;
  // Requires has_events().
  virtual MessageEvent take_event() = 0;

  // `node_name` may be this node. A frame can be lost.
  virtual void send_frame(const std::string& node_name, ByteView frame) = 0;
  // Searches until AccountLocated or cancel_location(). The members of a silent owner's log take the account.
  // With `creates_account`, an account that does not exist is created.
  virtual void locate_account(const std::string& account, AccountClaim options, bool creates_account) = 0;
  virtual void cancel_location(const std::string& account) = 0;

  // Appends a record for the feed to the open batch, unless the ownership has been lost.
  virtual void record_message(Epoch account_epoch, ByteView payload) = 0;
  // A checkpoint in parts: remove_obsolete_state() removes the account's checkpoint, and the changes that
  // precede the last call of mark_obsolete_state(). No checkpoint may be recorded in between.
  virtual void mark_obsolete_state(Epoch account_epoch) = 0;
  virtual void remove_obsolete_state(Epoch account_epoch) = 0;

 protected:
  ~MessageStore() = default;
};

}  // namespace hst
