// Carries messages of any size on one link of a PeerNetwork.
#pragma once

#include <deque>
#include <optional>

#include "consensus/messages.h"

namespace hst::replication {

// The end of the messages that have been sent on `link` so far.
struct SendPosition {
  PeerLinkId link;
  std::uint64_t offset = 0;
};

class MessageLink {
 public:
  MessageLink(PeerNetwork& network, PeerLinkId id) : network_(network), id_(id) {}

  PeerLinkId get_id() const { return id_; }
  // The bytes that the peer has not confirmed. Senders of large messages bound it.
  std::size_t get_backlog_size() const { return queued_size_ + network_.get_backlog_size(id_); }
  SendPosition get_send_position() const { return {id_, sent_size_}; }
  // Whether this link is still sending a message before `position`.
  bool is_in_backlog(const SendPosition& position) const {
    return position.link == id_ && get_backlog_size() > sent_size_ - position.offset;
  }

  // Takes the buffer of a large `message` instead of copying it.
  void send_message(Bytes& message);
  bool has_queue() const { return !queue_.empty(); }
  bool can_flush() const { return !queue_.empty() && has_network_capacity(); }
  // Passes queued bytes to the network while that has capacity.
  void flush_queue();
  // Returns the encoded message that `fragment` completes.
  std::optional<Bytes> add_fragment(const Fragment& fragment);

 private:
  bool has_network_capacity() const;

  PeerNetwork& network_;
  PeerLinkId id_;
  std::deque<Bytes> queue_;
  std::size_t front_offset_ = 0;  // The part of the first queued message that has been sent.
  std::size_t queued_size_ = 0;
  std::uint64_t sent_size_ = 0;  // Of all messages, queued or not.
  Bytes partial_message_;
};

}  // namespace hst::replication
