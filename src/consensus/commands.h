// The entries of a replicated log (docs/internals/replication.md, "Entries").
#pragma once

#include <memory>
#include <optional>
#include <variant>

#include "consensus/generation.h"
#include "storage/chunks/chunk_boundary.h"
#include "wire/peer_messages.h"
#include "wire/successor.h"

namespace hst::replication {

// One ownership within a log.
using OwnershipKey = core::ConnectionEpoch;

inline OwnershipKey to_key(const OwnershipId& ownership) { return {ownership.connection, ownership.epoch}; }

// The rows of accounts have the ID that no connection has.
inline constexpr ConnectionId kAccountConnection{0};
inline OwnershipKey make_account_key(Epoch epoch) { return {kAccountConnection, epoch}; }

using storage::kCommandEntryKind;
using storage::kRecordsEntryKind;
// The first entry of a generation, which has no effect. A stored one can have a snapshot as its data.
inline constexpr std::uint8_t kBeginEntryKind = storage::kSnapshotEntryKind;

// The owner shares a batch with its entry until that is committed.
using SharedBytes = std::shared_ptr<const Bytes>;
using Entry = storage::BasicEntry<SharedBytes>;

inline SharedBytes share_bytes(Bytes bytes) { return std::make_shared<const Bytes>(std::move(bytes)); }
inline Entry make_begin_entry(std::uint64_t position, SystemTime time) {
  return {kFirstTerm, position, kBeginEntryKind, share_bytes({}), time};
}
inline storage::EntryView to_storage_entry(const Entry& entry) {
  return {entry.term, entry.position, entry.kind, *entry.data, entry.time};
}

// The ownership's later records are void.
struct FenceCommand {
  static constexpr std::uint8_t kType = 1;
  OwnershipKey ownership;
  HST_WIRE_FIELDS(ownership)
};

using core::Successor;

// Takes the members from `group`, which may be null, if that is newer.
void update_group(Successor& successor, const LogGroup* group);

// Sets the successor of a fenced ownership, if its current one has `replaced_epoch`.
struct ResumeCommand {
  static constexpr std::uint8_t kType = 2;
  OwnershipKey ownership;
  Epoch replaced_epoch;  // Zero for no successor.
  Successor successor;
  HST_WIRE_FIELDS(ownership, replaced_epoch, successor)
};

// Removes the state of an account's row, whose successor has been activated.
struct RetireCommand {
  static constexpr std::uint8_t kType = 7;
  OwnershipKey ownership;
  HST_WIRE_FIELDS(ownership)
};

using storage::MarkCommand;
using storage::SealCommand;

// Removes the ownerships that have ended before `end_index`. Only the owner appends it.
struct ExpireCommand {
  static constexpr std::uint8_t kType = 4;
  std::uint64_t end_index = 0;
  HST_WIRE_FIELDS(end_index)
};

// The last entry of a generation.
struct CloseCommand {
  static constexpr std::uint8_t kType = storage::kCloseCommandType;
  std::vector<Member> next_members;
  HST_WIRE_FIELDS(next_members)
};

// The last entry of a generation of a sealed log. The next one repeats the SealCommand after its first entry.
struct MoveCommand {
  static constexpr std::uint8_t kType = storage::kMoveCommandType;
  std::vector<Member> next_members;
  HST_WIRE_FIELDS(next_members)
};

using Command = std::variant<FenceCommand, ResumeCommand, SealCommand, ExpireCommand, CloseCommand,
                             MoveCommand, RetireCommand, MarkCommand>;

// Null unless `command` ends its generation.
const std::vector<Member>* find_next_members(const Command& command);
Bytes encode_command(const Command& command);
std::optional<Command> decode_command(ByteView input);

}  // namespace hst::replication
