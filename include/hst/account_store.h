// What a Server needs from its log to give each account one owner. ReplicatedLog provides it, and
// docs/internals/account-protocol.md describes it. Applications use hst/account.h instead.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "hst/account.h"
#include "hst/replicated_store.h"

namespace hst {

class MessageStore;

// This node now owns the account. A new account has an empty checkpoint and no change.
struct AccountAcquired {
  Epoch epoch;  // Names this ownership among those of all accounts in this node's log.
  std::uint32_t state_version = 0;
  Bytes checkpoint;
  std::vector<Bytes> changes;
};

// A fence has ended the ownership. Its uncommitted records are void.
struct AccountLost {};

// Another node claims an account that this node owns. Answer with release_account() or refuse_claim(), or not
// at all.
struct AccountRequested {
  std::string claimant;
  bool has_sessions = false;  // Otherwise the claim only answers offer_account().
  bool keeps_sessions = false;
  // See request_release().
  bool has_unmovable_sessions = false;
};

// The account stays at `owner`. The claim continues.
struct AccountRefused {
  std::string owner;
};

// Between the Servers that deliver and apply the end of one of the account's sessions.
struct SessionEndMessage {
  std::string node_name;  // The other node, which may be this one.
  Bytes data;
};

struct AccountEvent {
  std::string account;
  std::variant<AccountAcquired, AccountLost, AccountRequested, AccountRefused, SessionEndMessage> details;
};

struct AccountClaim {
  std::vector<std::string> hints;  // The nodes to ask first, in that order.
  // As for a connection: an owner that has been silent for a third of it is fenced.
  Duration failover_timeout{};
  bool keeps_sessions = false;  // This node is a gateway that does not drain.
  // The nodes to ask next. They can have only an existing account. A sweep of all nodes follows.
  std::vector<std::string> former_placements;
};

// Every call can change ReplicatedStore::get_next_deadline(), and none calls back.
class AccountStore {
 public:
  // The registry lists the accounts that exist. Each partition of it moves like an account, under a name that
  // no account can have.
  static std::string get_partition_name(std::string_view account);
  static bool is_partition_name(std::string_view name) { return name.starts_with('\0'); }

  virtual MessageStore& get_message_store() = 0;
  // Creates the registry if this is the cluster's first node and no node has ever had one.
  virtual void start_bootstrap() = 0;
  virtual bool has_events() const = 0;
  virtual std::optional<AccountEvent> poll_event() = 0;
  // Whether `node_name` serves and is not silent. The first call for a node starts to monitor it.
  virtual bool probe_node(const std::string& node_name) = 0;

  // Searches for the account, which is created if it does not exist, until AccountAcquired or cancel_claim().
  virtual void claim_account(const std::string& account, AccountClaim claim) = 0;
  // AccountAcquired may still follow.
  virtual void cancel_claim(const std::string& account) = 0;
  // Tells `owner`, which has refused the claim, that this node's sessions cannot move there.
  virtual void request_release(const std::string& account, const std::string& owner) = 0;
  // It can be lost.
  virtual void send_session_end_message(const std::string& account, const SessionEndMessage& message) = 0;

  // The position of the batch with the latest record, or empty if that ownership has been lost.
  virtual std::optional<std::uint64_t> find_end_position(Epoch account_epoch) const = 0;
  // Of the ownership's records in the batch at `position`. Empty while it is undecided.
  virtual std::optional<ChangeOutcome> find_outcome(Epoch account_epoch, std::uint64_t position) const = 0;

  // --- For an owned account. They do nothing if it has been lost. ---

  // Invites `target` to claim the account.
  virtual void offer_account(const std::string& account, const std::string& target) = 0;
  // Ends the ownership behind the open batch. Returns false and does nothing unless `claimant` has a claim.
  // `is_idle` means that no session is known to need the account there, so this node takes it back soon if
  // `claimant` falls silent before the activation commits.
  virtual bool release_account(const std::string& account, const std::string& claimant, bool is_idle) = 0;
  // Ends the ownership behind the open batch, without a successor. Any claim can then take the account.
  virtual void abandon_account(const std::string& account) = 0;
  virtual void refuse_claim(const std::string& account, const std::string& claimant) = 0;
  // Appends to the Endpoint's open batch.
  virtual void record_state(Epoch account_epoch, const StateRecord& record) = 0;
  // In the open batch, the records of the account and of the connection's ownership depend on each other. A
  // fence that voids those of one fences the other too.
  virtual void bind_connection(Epoch account_epoch, ConnectionId connection, Epoch connection_epoch) = 0;

 protected:
  ~AccountStore() = default;
};

}  // namespace hst
