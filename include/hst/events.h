// What Endpoint::poll_event returns.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "hst/address.h"
#include "hst/credentials.h"
#include "hst/types.h"

namespace hst {

// Client: the handshake is complete.
struct Connected {};

// Server: a client has completed its handshake. The first event of its handle.
struct Accepted {
  PeerIdentity peer;
};

// More bytes or the end of the stream have arrived. Edge-triggered: unread bytes do not repeat it, except
// after HandoffActivated and after a handoff that was aborted or refused.
struct Readable {};

// The send buffer has capacity again after a write() that was cut short, or after request_writable().
struct Writable {};

// Target: the first event of its handle. Answer with accept_handoff() or refuse_handoff(). Either
// HandoffActivated or Closed follows.
struct HandoffOffered {
  std::string source_name;
};

// Source: delivery has stopped. Acknowledge every consumed byte, write the replies, then call freeze().
struct FreezeRequested {};

// Target: this endpoint now owns the connection.
struct HandoffActivated {
  Bytes application_state;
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
};

enum class CloseCause : std::uint8_t {
  kCompleted,             // Both directions ended, and every byte is saved.
  kClosedLocally,         // close() or abort().
  kClosedByPeer,          // The peer's close() or abort(); `reason` is the peer's text.
  kTimedOut,              // The liveness timeout expired.
  kHandshakeFailed,       // Client: no stream byte was sent.
  kOwnerLost,             // Client: every possible owner has restarted or dropped the connection.
  kFenced,                // Server: the client gave up, or closed but its CLOSE was lost.
  kHandedOff,             // Source: the target and the client have confirmed the commit.
  kHandedOffUnconfirmed,  // Source: committed, but a party ended or fell silent before it confirmed.
  kOutcomeUnknown,        // Source: the target may or may not own the connection.
  kNeverActivated,        // Target: the offered handoff was refused, aborted or expired.
};

// The handle is invalid from here on. With deferred acknowledgement, the event waits until the application
// has acknowledged every byte that it consumed.
struct Closed {
  CloseCause cause;
  std::string reason;
  StreamOffset saved_offset;  // The peer's application has the written bytes before this offset.
  StreamOffset sent_offset;   // It has none from this offset on.
};

// Client: follows each Closed whose cause is not kCompleted. The servers' applications have exactly the bytes
// before `final_offset` and will never get more. It is empty if that could not be established.
struct FinalOffsetResolved {
  std::optional<StreamOffset> final_offset;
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
