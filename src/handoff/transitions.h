// The three parties' state machines as tables (protocol.md, "Handoff"). A trigger that has no row in the
// current state is stale or a duplicate, and has no effect.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace hst::core {

enum class Trigger : std::uint8_t {
  // A vote has arrived; in the order of the Vote enumeration.
  kCommitVote,
  kAbortVote,
  kCommitOutcome,
  kAbortOutcome,

  kAccept,
  kRefuse,
  kProbeAck,
  kReady,
  kCopyDone,
  kFreeze,
  kState,   // STATE has left the source and its records are committed, or it has arrived at the target.
  kCancel,  // A local reason to abort: a timeout, a failed peer link, a limit or the application.
  kEnd,     // The connection has ended at this party, for example by a fence or the liveness timeout.
};

inline constexpr std::array kTriggerNames{
    "commit_vote", "abort_vote", "commit_outcome", "abort_outcome", "accept", "refuse", "probe_ack",
    "ready",       "copy_done",  "freeze",         "state",         "cancel", "end"};

template <typename State>
struct Transition {
  State from;
  Trigger trigger;
  State to;
};

struct SourceTable {
  // SourceHandoff compares states by this order.
  enum class State : std::uint8_t {
    kOffering,
    kPreparing,
    kCopying,       // The client has consented; large buffers are still on their way.
    kFreezing,      // Delivery has stopped; the application saves its state.
    kTransferring,  // Frozen; it waits for the last commit, or for the bulk link.
    kAwaitingVote,
    kVotedAbort,
    kReleased,
    kUnknown,
    kAborted,
    kRefused,
  };
  using enum State;
  using enum Trigger;

  static constexpr std::string_view kName = "source";
  static constexpr std::array kStateNames{"offering",     "preparing",     "copying",     "freezing",
                                          "transferring", "awaiting_vote", "voted_abort", "released",
                                          "unknown",      "aborted",       "refused"};
  static constexpr auto kTransitions = std::to_array<Transition<State>>({
      // The client learns no vote on a provisional STATE, so up to the last commit the source aborts alone.
      {kOffering, kAccept, kPreparing},
      {kOffering, kRefuse, kRefused},
      {kOffering, kAbortOutcome, kAborted},
      {kOffering, kCancel, kAborted},
      {kOffering, kEnd, kAborted},
      {kPreparing, kReady, kCopying},
      {kPreparing, kAbortOutcome, kAborted},
      {kPreparing, kCancel, kAborted},
      {kPreparing, kEnd, kAborted},
      {kCopying, kCopyDone, kFreezing},
      {kCopying, kAbortOutcome, kAborted},
      {kCopying, kCancel, kAborted},
      {kCopying, kEnd, kAborted},
      {kFreezing, kFreeze, kTransferring},
      {kFreezing, kAbortOutcome, kAborted},
      {kFreezing, kCancel, kAborted},
      {kFreezing, kEnd, kAborted},
      {kTransferring, kState, kAwaitingVote},
      {kTransferring, kRefuse, kRefused},
      {kTransferring, kAbortOutcome, kAborted},
      {kTransferring, kCancel, kAborted},
      {kTransferring, kEnd, kAborted},
      // From here on it resumes only on another party's abort.
      {kAwaitingVote, kCommitVote, kReleased},
      {kAwaitingVote, kCommitOutcome, kReleased},
      {kAwaitingVote, kAbortOutcome, kAborted},
      {kAwaitingVote, kRefuse, kRefused},
      {kAwaitingVote, kCancel, kVotedAbort},
      {kAwaitingVote, kEnd, kUnknown},
      // It has voted, so the target's vote decides nothing.
      {kVotedAbort, kCommitOutcome, kReleased},
      {kVotedAbort, kAbortOutcome, kAborted},
      {kVotedAbort, kRefuse, kRefused},
      {kVotedAbort, kEnd, kUnknown},
  });
};

struct TargetTable {
  // The states after kActive are failures.
  enum class State : std::uint8_t {
    kOffered,
    kPrepared,
    kVotedCommit,
    kActive,
    kAborted,
    kRefused,
    kForgotten
  };
  using enum State;
  using enum Trigger;

  static constexpr std::string_view kName = "target";
  static constexpr std::array kStateNames{"offered", "prepared", "voted_commit", "active",
                                          "aborted", "refused",  "forgotten"};
  static constexpr auto kTransitions = std::to_array<Transition<State>>({
      {kOffered, kAccept, kPrepared},
      {kOffered, kRefuse, kRefused},
      {kOffered, kAbortOutcome, kAborted},
      {kOffered, kCancel, kAborted},
      {kOffered, kEnd, kAborted},
      {kPrepared, kState, kVotedCommit},
      {kPrepared, kRefuse, kRefused},
      {kPrepared, kAbortVote, kAborted},
      {kPrepared, kAbortOutcome, kAborted},
      {kPrepared, kCancel, kAborted},
      {kPrepared, kEnd, kAborted},
      // It has voted, so it can no longer abort alone, and expiry is not a vote.
      {kVotedCommit, kCommitOutcome, kActive},
      {kVotedCommit, kAbortOutcome, kAborted},
      {kVotedCommit, kEnd, kForgotten},
  });
};

struct ClientTable {
  enum class State : std::uint8_t { kProbing, kConsented, kCommitted, kAborted, kAbandoned };
  using enum State;
  using enum Trigger;

  static constexpr std::string_view kName = "client";
  static constexpr std::array kStateNames{"probing", "consented", "committed", "aborted", "abandoned"};
  static constexpr auto kTransitions = std::to_array<Transition<State>>({
      {kProbing, kProbeAck, kConsented},
      {kProbing, kAbortOutcome, kAborted},
      {kProbing, kEnd, kAbandoned},
      // The client copies the first vote that it receives, which decides. It has no timeout of its own.
      {kConsented, kCommitVote, kCommitted},
      {kConsented, kCommitOutcome, kCommitted},
      {kConsented, kAbortVote, kAborted},
      {kConsented, kAbortOutcome, kAborted},
      {kConsented, kEnd, kAbandoned},
  });
};

}  // namespace hst::core
