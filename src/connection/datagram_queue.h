#pragma once

#include "wire/packet.h"
#include "wire/peer_messages.h"

namespace hst::core {

// The unreliable messages that a peer link has yet to send.
class DatagramQueue {
 public:
  std::size_t get_size() const { return messages_.size() - head_; }

  // Drops `message` if the queue is full.
  void push(ByteView message) {
    if (messages_.size() < kMaxSize) messages_.insert(messages_.end(), message.begin(), message.end());
  }

  // Adds as many messages as fit into a datagram of the base size.
  void write_frames(OutgoingPacket& packet) {
    while (get_size() > 0) {
      const ByteView remainder = ByteView(messages_).subspan(head_);
      const ByteView message = remainder.first(get_peer_message_size(remainder));
      if (packet.get_size() + kFrameOverhead + message.size() > kBaseDatagramSize) return;
      packet.frames.write_tagged(DatagramFrame{message});
      head_ += message.size();
    }
    *this = {};
  }

 private:
  static constexpr std::size_t kMaxSize = std::size_t{4} << 20;
  static constexpr std::size_t kFrameOverhead = 4;

  Bytes messages_;
  std::size_t head_ = 0;
};

}  // namespace hst::core
