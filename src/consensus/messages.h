// The messages that ReplicatedLogs exchange (docs/internals/replication.md, "Messages").
#pragma once

#include <optional>
#include <variant>

#include "consensus/commands.h"
#include "hst/replicated_log.h"

namespace hst {
constexpr LogNodeState get_last_enumerator(LogNodeState) { return LogNodeState::kStopping; }
}  // namespace hst

namespace hst::replication {

// --- Between nodes ---

struct NodeHealth {
  LogNodeState state = LogNodeState::kServing;
  bool is_disk_failed = false;  // Also while a sync has exceeded member_timeout.
  HST_WIRE_FIELDS(state, is_disk_failed)

  bool operator==(const NodeHealth&) const = default;
};

// The first message in each direction of a link.
struct Heartbeat {
  static constexpr std::uint8_t kType = 1;
  Incarnation incarnation;
  NodeHealth health;
  bool is_ping = false;  // The receiver answers with a Heartbeat.
  HST_WIRE_FIELDS(incarnation, health, is_ping)
};

// A part of the encoding of a large message.
struct Fragment {
  static constexpr std::uint8_t kType = 2;
  bool is_last = false;
  ByteView data;
  HST_WIRE_FIELDS(is_last, data)
};

// For storage::ChunkKeeper.
struct RepairMessage {
  static constexpr std::uint8_t kType = 3;
  ByteView data;
  HST_WIRE_FIELDS(data)
};

// For the AccountService.
struct AccountMessage {
  static constexpr std::uint8_t kType = 32;
  ByteView data;
  HST_WIRE_FIELDS(data)
};

// Asks a member of the successor's log to fence the successor of an ownership in `predecessor_log`.
struct SuccessorQuery {
  static constexpr std::uint8_t kType = 4;
  Incarnation predecessor_log;
  OwnershipKey predecessor;
  Successor successor;
  HST_WIRE_FIELDS(predecessor_log, predecessor, successor)
};

struct SuccessorReply {
  static constexpr std::uint8_t kType = 5;
  SuccessorQuery query;                  // With the newest group that the sender knows.
  std::optional<bool> is_replaceable;    // It was fenced before its activation. Empty while that is pending.
  bool lacks_entries = false;            // For a SessionQuery: only a node with the log's chunks can tell.
  std::optional<ReasonCode> close_code;  // For a SessionQuery: the client has closed the successor.
  HST_WIRE_FIELDS(query, is_replaceable, lacks_entries, close_code)
};

// A SuccessorQuery that leaves an activated successor running.
struct SessionQuery {
  static constexpr std::uint8_t kType = 40;
  SuccessorQuery query;
  HST_WIRE_FIELDS(query)
};

// A SuccessorQuery for a takeover, whose requester continues at an activated successor.
struct TakeoverQuery {
  static constexpr std::uint8_t kType = 70;
  SuccessorQuery query;
  HST_WIRE_FIELDS(query)
};

struct TakeoverReply {
  static constexpr std::uint8_t kType = 71;
  SuccessorReply reply;
  Secret status_key{};  // Of the successor, unless `group` is empty.
  LogGroup group;
  HST_WIRE_FIELDS(reply, status_key, group)
};

// Asks whether the receiver's disk has the record with that rank, which proposes it as a voter.
struct ProposalQuery {
  static constexpr std::uint8_t kType = 41;
  Incarnation log;
  std::uint64_t generation = 0;
  Term term = 0;
  std::uint64_t sequence = 0;
  HST_WIRE_FIELDS(log, generation, term, sequence)
};

struct ProposalConfirmation {
  static constexpr std::uint8_t kType = 42;
  ProposalQuery query;
  HST_WIRE_FIELDS(query)
};

// --- Within a log group ---

// The sender's generation.
struct GroupHeader {
  Incarnation log;
  std::uint64_t generation = 0;
  HST_WIRE_FIELDS(log, generation)
};

// How much of a log a node has in memory.
struct Progress {
  std::uint64_t generation = 0;  // Zero if it has nothing.
  Term accepted_term = 0;
  std::uint64_t end_index = 0;
  std::uint64_t commit_index = 0;
  HST_WIRE_FIELDS(generation, accepted_term, end_index, commit_index)

  // Of a quorum's copies of one generation, the one with the highest rank has every committed entry.
  std::pair<Term, std::uint64_t> get_rank() const { return {accepted_term, end_index}; }
};

// Whether a member's copy has all that its node has acknowledged, as far as the node can tell.
enum class CopyIntegrity : std::uint8_t {
  kIntact,
  kPossiblyLost,  // Its disk is damaged, or is not the original's, and no leader has renewed the copy since.
  kPossiblyEvicted,  // Only in stored states. It means the same.
};
constexpr CopyIntegrity get_last_enumerator(CopyIntegrity) { return CopyIntegrity::kPossiblyEvicted; }

// The sender's entries from `first_index` to its last one, which it has from the leader of `term`.
struct LogSuffix {
  Term term = 0;
  std::uint64_t first_index = 0;
  std::vector<storage::EntryView> entries;
  HST_WIRE_FIELDS(term, first_index, entries)
};

struct Append {
  static constexpr std::uint8_t kType = 6;
  // In place of a stream ID: the sender is not the leader, and only repeats what the leader has sent.
  static constexpr std::uint64_t kRelayed = 0;
  GroupHeader header;
  std::uint64_t stream_id = kRelayed;    // Changes when the leader has to start again with this receiver.
  std::optional<Generation> generation;  // Set if it ends a state transfer.
  LogSuffix suffix;
  std::uint64_t commit_index = 0;
  CopyIntegrity integrity = CopyIntegrity::kIntact;
  // The last entries before `commit_index` that some member has not synced. It only frees memory.
  std::uint64_t unsynced_count = 0;
  HST_WIRE_FIELDS(header, stream_id, generation, suffix, commit_index, integrity, unsynced_count)
};

// A part of a TablePass. An Append with the generation follows the last one.
struct StatePart {
  static constexpr std::uint8_t kType = 18;
  Incarnation log;
  std::uint64_t transfer_id = 0;  // Unique within the sender's process.
  std::uint64_t number = 0;       // From zero.
  ByteView data;
  HST_WIRE_FIELDS(log, transfer_id, number, data)
};

// The sender has synced the leader's entries before `end_index`.
struct Acknowledgement {
  static constexpr std::uint8_t kType = 7;
  GroupHeader header;
  Term term = 0;
  std::uint64_t end_index = 0;
  HST_WIRE_FIELDS(header, term, end_index)
};

// The sender lacks entries that precede an Append, whose other values this message repeats.
struct GapReport {
  static constexpr std::uint8_t kType = 8;
  GroupHeader header;
  Term term = 0;
  std::uint64_t stream_id = 0;
  Progress progress;
  HST_WIRE_FIELDS(header, term, stream_id, progress)
};

// Answers an Append or a VoteRequest whose term is obsolete.
struct Rejection {
  static constexpr std::uint8_t kType = 9;
  GroupHeader header;
  Term promised_term = 0;
  HST_WIRE_FIELDS(header, promised_term)
};

// Asks whether the sender has missed entries or a generation. It also serves as the pre-vote.
struct Poll {
  static constexpr std::uint8_t kType = 10;
  GroupHeader header;
  Progress progress;
  // Set for a pre-vote, which is granted if the leader has been silent for this long. Zero preempts it.
  std::optional<Duration> min_silence;
  Term highest_term = 0;  // That some member has promised. The leader of an earlier one may have given up.
  HST_WIRE_FIELDS(header, progress, min_silence, highest_term)
};

// It has the header of the message that it answers.
struct PollReply {
  static constexpr std::uint8_t kType = 11;
  GroupHeader header;
  Progress progress;
  Term promised_term = 0;
  bool is_granted = false;
  HST_WIRE_FIELDS(header, progress, promised_term, is_granted)
};

struct VoteRequest {
  static constexpr std::uint8_t kType = 12;
  GroupHeader header;
  Term term = 0;
  Progress progress;
  HST_WIRE_FIELDS(header, term, progress)
};

// The sender has synced its promise to accept no term before `term`.
struct Vote {
  static constexpr std::uint8_t kType = 13;
  GroupHeader header;
  Term term = 0;
  Progress progress;
  CopyIntegrity integrity = CopyIntegrity::kIntact;
  std::optional<LogSuffix> suffix;  // Set if the sender's copy ranks above the candidate's.
  HST_WIRE_FIELDS(header, term, progress, integrity, suffix)
};

// Asks the leader to append a FenceCommand or a ResumeCommand.
struct Proposal {
  static constexpr std::uint8_t kType = 14;
  GroupHeader header;
  ByteView command;
  HST_WIRE_FIELDS(header, command)
};

// The sender's record, for a member that has missed the end of its generation and reaches no controller.
struct Redirect {
  static constexpr std::uint8_t kType = 15;
  Generation generation;
  bool is_finished = false;
  HST_WIRE_FIELDS(generation, is_finished)
};

// Asks a member whether it has a sealed log.
struct SealQuery {
  static constexpr std::uint8_t kType = 16;
  Incarnation log;
  Duration age{};  // The time since the commit of the seal.
  HST_WIRE_FIELDS(log, age)
};

struct SealReply {
  static constexpr std::uint8_t kType = 17;
  Incarnation log;
  std::optional<Progress> progress;  // Empty if the sender's copy is restored, or if it will never hold one.
  HST_WIRE_FIELDS(log, progress)
};

// Each `process` has made the batches of its directory before `position` durable.
struct DiskReport {
  struct Position {
    Incarnation process;
    std::uint64_t position = 0;
    HST_WIRE_FIELDS(process, position)
  };
  static constexpr std::uint8_t kType = 50;
  std::vector<Position> positions;
  HST_WIRE_FIELDS(positions)
};

// It follows the first Heartbeat of a reconnection. The counts differ during a rolling change.
struct ReplicaCountReport {
  static constexpr std::uint8_t kType = 51;
  std::uint64_t replica_count = 0;
  HST_WIRE_FIELDS(replica_count)
};

using Message =
    std::variant<Heartbeat, Fragment, RepairMessage, SuccessorQuery, SuccessorReply, Append, Acknowledgement,
                 GapReport, Rejection, Poll, PollReply, VoteRequest, Vote, Proposal, Redirect, SealQuery,
                 SealReply, AccountMessage, SessionQuery, ProposalQuery, ProposalConfirmation, DiskReport,
                 ReplicaCountReport, StatePart, TakeoverQuery, TakeoverReply>;

// Decodes exactly one message. Its views point into `input`, and its Generation, if it has one, is valid.
std::optional<Message> decode_message(ByteView input);
// Null for a message that has none.
const GroupHeader* find_group_header(const Message& message);

}  // namespace hst::replication
