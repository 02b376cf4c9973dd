// The messages with which the TCP and QUIC peers move a connection. Each is framed as a venue::Report.
#pragma once

#include <cstring>

#include "apps/venue/messages.h"
#include "bench/transports/sockets.h"

namespace hst::bench {

struct PeerMessage {
  enum class Type : std::uint32_t {
    kRedirect,  // Source to terminal: connect to the other gateway.
    // Only a pipelined handoff has the others.
    kContinue,   // Terminal to target, behind the logon: hold the orders until kState.
    kEnd,        // Terminal to source: no order follows.
    kState,      // Source to target: every order before kEnd is committed.
    kReplicate,  // Not for a handoff. Owner to member: the rest of the stream is log records.
  };

  Type type = Type::kRedirect;
  // For kState.
  std::uint32_t order_count = 0;
  venue::AccountHash account;
};

inline void append_peer_message(Bytes& output, const PeerMessage& message) {
  venue::append_message(output, {}, venue::Report{.size = venue::kHeaderSize + sizeof message});
  std::memcpy(&output[output.size() - sizeof message], &message, sizeof message);
}

// `body` is that of the venue::Report.
inline PeerMessage parse_peer_message(ByteView body) {
  PeerMessage message;
  check_condition(body.size() == sizeof message, "a peer message has the wrong size");
  std::memcpy(static_cast<void*>(&message), body.data(), sizeof message);
  return message;
}

}  // namespace hst::bench
