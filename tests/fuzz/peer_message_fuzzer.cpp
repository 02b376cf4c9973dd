// The input is a peer link's stream. Its chunks and STATE are also imported, as a target does.
#include "stream/receive_buffer.h"
#include "stream/send_buffer.h"
#include "tests/fuzz/round_trip.h"

namespace hst::core {
namespace {

constexpr std::size_t kBufferSize = 4096;

std::optional<Bytes> transcode_message(ByteView input) {
  const std::optional<PeerMessage> message = decode_peer_message(input);
  if (!message) return std::nullopt;
  Bytes encoding;
  encoding.resize(encode_peer_message(*message, encoding).size());
  return encoding;
}

// Returns false once the target has voted.
bool import_message(const PeerMessage::Body& body, ReceiveBuffer& receive_buffer, SendBuffer& send_buffer) {
  if (const auto* chunk = std::get_if<ChunkMessage>(&body)) {
    return chunk->direction == Direction::kFromClient ? receive_buffer.import_chunk(*chunk)
                                                      : send_buffer.import_chunk(*chunk);
  }
  const auto* message = std::get_if<StateMessage>(&body);
  if (!message) return true;
  const TransferredState& state = message->state;
  if (receive_buffer.import_state(state) && send_buffer.import_state(state)) {
    const std::size_t unsaved_size = send_buffer.get_view(send_buffer.get_unsaved_range()).size();
    HST_CHECK(state.delivered_offset + receive_buffer.peek().size() >= state.received_offset &&
                  send_buffer.exclude_fin(state.saved_offset) + unsaved_size == state.written_offset,
              "an accepted STATE has unread_size={} and unsaved_size={}, which differ from its offsets",
              receive_buffer.peek().size(), unsaved_size);
  }
  return false;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  BufferBudget budget{.quota = {.limit = 2 * kBufferSize}};
  ReceiveBuffer receive_buffer(kBufferSize, budget);
  SendBuffer send_buffer(kBufferSize, budget);
  for (ByteView input(data, size); const std::size_t message_size = get_peer_message_size(input);) {
    check_round_trip(input.first(message_size), transcode_message);
    const std::optional<PeerMessage> message = decode_peer_message(input.first(message_size));
    if (!message || !import_message(message->body, receive_buffer, send_buffer)) break;
    input = input.subspan(message_size);
  }
  return 0;
}

}  // namespace hst::core
