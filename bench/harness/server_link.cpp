#include "bench/harness/server_link.h"

#include <utility>

namespace hst::bench {

ServerLink::ServerLink(Implementation implementation, const TransportConfig& config,
                       const SocketAddress& address, std::optional<PeerMessage> first_message)
    : transport_(create_transport(implementation, config)), unopened_address_(address) {
  if (first_message) append_peer_message(unsent_data_, *first_message);
}

void ServerLink::send_data(ByteView data) {
  if (stream_ != nullptr) return stream_->send_data(data);
  unsent_data_.insert(unsent_data_.end(), data.begin(), data.end());
  if (const auto address = std::exchange(unopened_address_, std::nullopt))
    transport_->open_stream(0, *address, *this);
}

void ServerLink::send_acknowledgement(Stream& stream, std::uint64_t size) {
  stream.send_data({reinterpret_cast<const std::uint8_t*>(&size), sizeof size});
}

void ServerLink::handle_connect(Stream& stream) {
  stream_ = &stream;
  stream.send_data(std::exchange(unsent_data_, {}));
}

std::size_t ServerLink::handle_data(Stream&, ByteView data) {
  std::size_t offset = 0;
  for (std::uint64_t size = 0; data.size() - offset >= sizeof size; offset += sizeof size) {
    std::memcpy(&size, &data[offset], sizeof size);
    acknowledged_size_ += size;
  }
  return offset;
}

}  // namespace hst::bench
