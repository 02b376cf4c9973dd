// What Endpoint::poll_event returns.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "hst/address.h"
#include "hst/credentials.h"
#include "hst/reason.h"
#include "hst/types.h"

namespace hst {

// Client: the handshake, or the resume, is complete.
struct Connected {
  PeerIdentity peer;
};

// Server: a client has completed its handshake. The first event of its handle.
struct Accepted {
  PeerIdentity peer;
};

// More bytes or the end of the stream have arrived. Edge-triggered: unread bytes do not repeat it, except
// when delivery starts again: after HandoffActivated, a handoff that was aborted or refused, or a stall.
struct Readable {};

// The send buffer has capacity again after a write() that was cut short, or after request_writable().
struct Writable {};

// Target: the first event of its handle. Answer with accept_handoff() or refuse_handoff(). Either
// HandoffActivated or Closed follows.
struct HandoffOffered {
  std::string source_name;          // For a resume, the lost owner.
  std::uint32_t state_version = 0;  // The EndpointConfig::state_version of the state's author.
  bool is_resume = false;           // The client has lost its owner, and the state comes from the log.
  Duration outage_duration{};  // For a resume: since the lost owner fell silent, as the client reports it.
};

// Source: delivery has stopped. Write the remaining replies, then call freeze().
struct FreezeRequested {
  Epoch epoch;  // Identifies the attempt.
};

// Target: this endpoint now owns the connection.
struct HandoffActivated {
  Bytes application_state;
  std::vector<Bytes> state_changes;  // After a resume: what record_change() added to that state, in order.
  std::uint32_t state_version = 0;
};

// Client: the owner has started a handoff. No action is required.
struct HandoffPreparing {
  Epoch epoch;
  SocketAddress target_address;
};

enum class HandoffOutcome : std::uint8_t {
  kCommitted,  // The target owns the connection.
  kAborted,    // The source still owns it.
  kRefused,    // The source still owns it, because the target refused.
  kUnknown,    // The connection ended here first. The target may own it.
};

// Source: exactly one for each start_handoff() that returned kOk. After kCommitted, Closed follows once
// the target and the client have confirmed. Client: exactly one for each HandoffPreparing.
struct HandoffFinished {
  Epoch epoch;
  HandoffOutcome outcome;
  std::string reason;  // Empty for kCommitted.
  // The target's, for kRefused. With kAborted, kNoTarget means that only the source hears the client.
  ReasonCode reason_code = ReasonCode::kUnspecified;
  Duration retry_delay{};
};

enum class CloseCause : std::uint8_t {
  kCompleted,             // Both directions ended, and every byte is saved.
  kClosedLocally,         // close() or abort().
  kClosedByPeer,          // The peer's close() or abort(); the reason is the peer's.
  kTimedOut,              // The liveness timeout expired.
  kHandshakeFailed,       // Client: no stream byte was sent.
  kOwnerLost,             // Client: every possible owner has restarted or dropped the connection.
  kFenced,                // Server: the client gave up and may have resumed, or its CLOSE was lost.
  kHandedOff,             // Source: the target and the client have confirmed the commit.
  kHandedOffUnconfirmed,  // Source: committed, but a party ended or fell silent before it confirmed.
  kOutcomeUnknown,        // Source: the target may or may not own the connection.
  kNeverActivated,        // Target: the offered handoff was refused, aborted or expired.
};

// The handle is invalid from here on. The event waits until every consumed byte is committed and, with
// deferred acknowledgement, acknowledged. With a replicated store, kTimedOut waits until the log group has
// confirmed that it has not fenced the connection. ReplicatedLog::get_resume_status() tells if a resume can
// follow.
struct Closed {
  CloseCause cause;
  std::string reason;
  StreamOffset saved_offset;  // The peer's application has the written bytes before this offset.
  StreamOffset sent_offset;   // It has none from this offset on. After a handoff, the target sends the rest.
  ReasonCode reason_code = ReasonCode::kUnspecified;
  Duration retry_delay{};
  Bytes unread_bytes;  // Client: what had arrived in order, and was neither consumed nor acknowledged.
  // Client: set if an authenticated server has closed the connection before Connected.
  std::shared_ptr<const Connected> handshake_result;
};

// What Endpoint::resume() needs to continue a failed connection, its undelivered bytes included.
struct ResumeState;

// Client: follows each Closed whose cause is not kCompleted. The servers' applications have exactly the bytes
// before `final_offset` and will never get more. It is empty if that could not be established.
struct FinalOffsetResolved {
  std::optional<StreamOffset> final_offset;
  // Set if the connection has a failover_timeout, and a member of its owner's log group may continue it.
  std::shared_ptr<const ResumeState> resume_state;
};

struct Event {
  using Details =
      std::variant<Readable, Writable, Connected, Accepted, HandoffOffered, FreezeRequested, HandoffActivated,
                   HandoffPreparing, HandoffFinished, Closed, FinalOffsetResolved>;
  ConnectionHandle handle;
  Details details;
};

// Combines lambdas into one visitor for std::visit.
template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

std::string_view to_string(HandoffOutcome outcome);
std::string_view to_string(CloseCause cause);

}  // namespace hst
