#pragma once

#include "stream/offset_buffer.h"
#include "wire/peer_messages.h"

namespace hst::core {

// Large transfers have their own peer link, so that they delay no other handoff.
enum class LinkKind : std::uint8_t { kControl, kBulk };

// One attempt's access to the other server. It stays bound to the links that it started with: after they
// break, nothing is sent, so no OFFER or STATE can reach a target twice.
class PeerSender {
 public:
  // The largest chunk data that forward_chunk takes.
  static constexpr std::size_t kMaxDatagramChunkSize = 1120;

  virtual ~PeerSender() = default;
  virtual void send_message(LinkKind link_kind, const PeerMessage::Body& body) = 0;
  void send_vote(Vote vote) { send_message(LinkKind::kControl, VoteMessage{vote}); }
  // Reliable while the control link has little to send, and otherwise a datagram.
  virtual void forward_chunk(ChunkMessage chunk) = 0;
  // The part of the bulk link's stream that the target has yet to read. The first call opens the link, and
  // the connection is updated whenever the backlog shrinks.
  virtual OffsetRange get_bulk_backlog() = 0;
  // What overload has recently added to an exchange with the other server.
  virtual Duration get_overload_delay() const = 0;
  // Of the control link. Zero once it has failed.
  virtual Duration get_rtt() const = 0;
  // Whether the target has accepted offers ahead of this attempt's since the last call.
  virtual bool poll_offer_progress() = 0;
  // Ends the attempt, which receives nothing afterwards. send_message() still works on the control link.
  virtual void end_attempt() = 0;
};

}  // namespace hst::core
