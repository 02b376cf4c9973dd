// The contents of an AccountMessage (docs/internals/account-protocol.md, "Messages").
#pragma once

#include "ownership/account_state.h"

namespace hst::replication {

// The `failover_timeout` of a claim or query that fences no silent node, and waits for the seal of its log
// instead.
inline constexpr Duration kInfiniteFailoverTimeout = core::clamp_to_wire_range(Duration::max());

// Invites a claim with a higher epoch.
struct ClaimInvitation {
  static constexpr std::uint8_t kType = 1;
  std::string account;
  Epoch epoch;
  HST_WIRE_FIELDS(account, epoch)
};

struct Claim {
  static constexpr std::uint8_t kType = 2;
  std::string account;
  Successor successor;
  Duration failover_timeout{};
  bool has_sessions = false;
  bool keeps_sessions = false;
  HST_WIRE_FIELDS(account, successor, failover_timeout, has_sessions, keeps_sessions)
};

enum class ClaimResult : std::uint8_t {
  kAbsent,         // The sender knows nothing about the account.
  kRedirected,     // The holders know more.
  kPending,        // The sender is committing a fence or a successor.
  kRefused,        // The sender owns the account, and keeps it.
  kStaleEpoch,     // A claim needs a higher epoch than the reply has.
  kElsewhere,      // The account exists, and the sender holds no row of it. It may name its next owner.
  kPartitionHeld,  // The sender holds a row of the account's partition, whose owner is among the holders.
};
constexpr ClaimResult get_last_enumerator(ClaimResult) { return ClaimResult::kPartitionHeld; }

struct ClaimReply {
  static constexpr std::uint8_t kType = 3;
  std::string account;
  Epoch claim_epoch;
  ClaimResult result = ClaimResult::kAbsent;
  Epoch known_epoch;  // The highest of the account that the sender knows.
  std::vector<std::string> holder_names;
  bool owns_partition = false;
  HST_WIRE_FIELDS(account, claim_epoch, result, known_epoch, holder_names, owns_partition)
};

// The claim is the committed successor of the last of the state's predecessors.
struct Grant {
  static constexpr std::uint8_t kType = 4;
  Epoch claim_epoch;
  Incarnation claim_log;
  AccountState state;
  HST_WIRE_FIELDS(claim_epoch, claim_log, state)
};

// Asks a member of the successor's log whether it was activated, and to fence it if it has been abandoned.
struct ActivationQuery {
  static constexpr std::uint8_t kType = 5;
  std::string account;
  Successor successor;
  Duration failover_timeout{};
  HST_WIRE_FIELDS(account, successor, failover_timeout)
};

struct ActivationReply {
  static constexpr std::uint8_t kType = 6;
  std::string account;
  Successor successor;  // With the newest group that the sender knows.
  bool is_replaceable = false;
  HST_WIRE_FIELDS(account, successor, is_replaceable)
};

struct RetireRequest {
  static constexpr std::uint8_t kType = 7;
  std::string account;
  RowReference row;
  HST_WIRE_FIELDS(account, row)
};

struct RetireReply {
  static constexpr std::uint8_t kType = 8;
  RetireRequest request;  // With the newest group that the sender knows.
  bool is_retired = false;
  HST_WIRE_FIELDS(request, is_retired)
};

struct BootstrapQuery {
  static constexpr std::uint8_t kType = 9;
  std::uint64_t round = 0;
  HST_WIRE_FIELDS(round)
};

struct BootstrapReply {
  static constexpr std::uint8_t kType = 10;
  std::uint64_t round = 0;
  bool has_seen_accounts = false;
  bool is_first_node = false;  // In its own directory, so it may create the registry itself.
  std::vector<Incarnation> unsealed_logs;
  HST_WIRE_FIELDS(round, has_seen_accounts, is_first_node, unsealed_logs)
};

// From a refused claimant whose sessions cannot move to the owner.
struct ReleaseRequest {
  static constexpr std::uint8_t kType = 11;
  std::string account;
  HST_WIRE_FIELDS(account)
};

// The data of a SessionEndMessage.
struct SessionEndFrame {
  static constexpr std::uint8_t kType = 12;
  std::string account;
  Bytes data;
  HST_WIRE_FIELDS(account, data)
};

// Asks which node owns the account. A member of a silent owner's log takes it.
struct LocationQuery {
  static constexpr std::uint8_t kType = 20;
  std::string account;
  std::uint64_t id = 0;
  Duration failover_timeout{};
  bool creates_account = false;
  HST_WIRE_FIELDS(account, id, failover_timeout, creates_account)
};

struct LocationReply {
  static constexpr std::uint8_t kType = 21;
  std::uint64_t query_id = 0;
  ClaimReply details;  // Only the owner answers kRefused.
  bool is_unregistered = false;
  HST_WIRE_FIELDS(query_id, details, is_unregistered)
};

// For the Server's messages between accounts.
struct MessageFrame {
  static constexpr std::uint8_t kType = 22;
  ByteView data;
  HST_WIRE_FIELDS(data)
};

using AccountMessageBody =
    std::variant<ClaimInvitation, Claim, ClaimReply, Grant, ActivationQuery, ActivationReply, RetireRequest,
                 RetireReply, BootstrapQuery, BootstrapReply, ReleaseRequest, SessionEndFrame, LocationQuery,
                 LocationReply, MessageFrame>;

}  // namespace hst::replication
