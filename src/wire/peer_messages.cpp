#include "wire/peer_messages.h"

#include "hst/events.h"

namespace hst::core {
namespace {

constexpr std::size_t kPrefixSize = 4;

std::size_t get_payload_size(const PeerMessage::Body& body) {
  return std::visit(Overloaded{
                        [](const ChunkMessage& chunk) { return chunk.data.size(); },
                        [](const StateMessage& message) { return message.state.application_state.size(); },
                        [](const StoreMessage& message) { return message.data.size(); },
                        [](const BackgroundMessage& message) { return message.data.size(); },
                        [](const auto&) { return std::size_t{0}; },
                    },
                    body);
}

}  // namespace

ByteView encode_peer_message(const PeerMessage& message, Bytes& buffer) {
  buffer.resize(std::max(buffer.size(), get_payload_size(message.body) + kMaxPeerMessageOverhead));
  Writer writer(buffer);
  writer.write_zeros(kPrefixSize);
  writer.write(message.attempt);
  std::visit([&](const auto& body) { writer.write_tagged(body); }, message.body);
  Writer(buffer).write_fixed<kPrefixSize>(writer.get_size() - kPrefixSize);
  return writer.get_bytes();
}

std::size_t get_peer_message_size(ByteView input) {
  const std::size_t size = kPrefixSize + Reader(input).read_fixed<kPrefixSize>();
  return size <= input.size() ? size : 0;
}

std::optional<PeerMessage> decode_peer_message(ByteView input) {
  Reader reader(input);
  const std::size_t size = kPrefixSize + reader.read_fixed<kPrefixSize>();
  PeerMessage message;
  reader.read(message.attempt);
  reader.read_alternative(reader.read_fixed<1>(), message.body);
  if (!reader.is_valid() || size != input.size() || !reader.get_remainder().empty()) return std::nullopt;
  return message;
}

}  // namespace hst::core
