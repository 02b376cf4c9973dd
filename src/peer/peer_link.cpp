#include "peer/peer_link.h"

#include <algorithm>

namespace hst::core {

void PeerLink::send_message(const PeerMessage& message) {
  const ByteView bytes = encode_peer_message(message, context_.message_buffer);
  if (use_connection().write(bytes).size < bytes.size())
    abort({ReasonCode::kBufferLimit, "the peer link's send buffer is full"});
}

void PeerLink::send_datagram(const PeerMessage& message) {
  use_connection().send_datagram(encode_peer_message(message, context_.message_buffer));
}

void PeerLink::queue_background_message(Bytes message) {
  background_size_ += message.size();
  background_queue_.push_back(std::move(message));
}

void PeerLink::flush_background_messages(BackgroundPacer& pacer) {
  while (!background_queue_.empty()) {
    const ByteView remainder = ByteView(background_queue_.front()).subspan(background_offset_);
    const std::size_t size = pacer.acquire_bytes(use_connection(), remainder.size());
    const bool is_last = size == remainder.size();
    if (size > 0) send_message({.body = BackgroundMessage{is_last, remainder.first(size)}});
    background_size_ -= size;
    background_offset_ = is_last ? 0 : background_offset_ + size;
    if (!is_last) return;
    background_queue_.pop_front();
  }
}

std::optional<Bytes> PeerLink::add_background_part(const BackgroundMessage& part) {
  background_input_.insert(background_input_.end(), part.data.begin(), part.data.end());
  return part.is_last ? std::optional(std::exchange(background_input_, {})) : std::nullopt;
}

void PeerLink::read_messages(const std::function<void(const PeerMessage&)>& handler) {
  while (const std::size_t size = get_peer_message_size(connection_.peek())) {
    const std::optional<PeerMessage> message = decode_peer_message(connection_.peek().first(size));
    if (!message) return abort({ReasonCode::kProtocolViolation, "malformed peer message"});
    use_connection().consume(size, {});
    handler(*message);
  }
}

void PeerLink::verify_peer(const std::string& name, const PeerIdentity& identity) {
  const auto& key_filter = context_.config.peer_key_filter;
  const auto& filter = context_.config.peer_filter;
  const bool is_established = connection_.get_info().id != ConnectionId{};
  if (filter && !name.empty() && !filter(name)) {
    abort({ReasonCode::kUnauthorized, fmt::format("{} is not a member of the cluster", name)});
  } else if (key_filter && !identity.key_fingerprint.empty() &&
             !std::ranges::all_of(identity.list_chain_fingerprints(), std::cref(key_filter))) {
    abort({ReasonCode::kUnauthorized,
           fmt::format("the certificate of {} is revoked, or the revocation list is unknown", name)});
  } else if (is_established && !connection_.get_peer_capabilities().contains(Capability::kStoreVersion3)) {
    abort({ReasonCode::kProtocolViolation, "the servers run incompatible releases"});
  }
}

}  // namespace hst::core
