#pragma once

#include "stream/offset_buffer.h"
#include "wire/peer_messages.h"

namespace hst::core {

// Large transfers have their own peer link, so that they delay no other handoff.
enum class Lane : std::uint8_t { kControl, kBulk };

// One attempt's access to the other server. It stays bound to the links that it started with: after they
// break, nothing is sent, so no OFFER or STATE can reach a target twice.
class PeerPort {
 public:
  // The largest chunk data that send_datagram takes.
  static constexpr std::size_t kMaxDatagramChunkSize = 1120;

  virtual ~PeerPort() = default;
  virtual void send_message(Lane lane, const PeerMessage::Body& body) = 0;
  // Unreliable, and may overtake other messages.
  virtual void send_datagram(const PeerMessage::Body& body) = 0;
  // The part of the bulk lane's stream that the target has yet to read. The first call opens the lane, and
  // the connection is updated whenever the backlog shrinks.
  virtual OffsetRange get_bulk_backlog() = 0;

  // The datagram overtakes messages that wait for a retransmission; the stream repeats until confirmed.
  void send_verdict(Verdict verdict) {
    send_datagram(VerdictMessage{verdict});
    send_message(Lane::kControl, VerdictMessage{verdict});
  }
};

}  // namespace hst::core
