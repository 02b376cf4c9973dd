// What two nodes exchange: receipts for the batches of one direction, and at most one batch of the other.
#pragma once

#include <span>
#include <vector>

#include "messages/codec.h"

namespace hst::messages {

// A sender may have this many bytes of batches without a receipt, until it gets a window.
inline constexpr std::size_t kMinWindowSize = std::size_t{8} << 10;

struct Envelope {
  std::string_view receiver;
  MessageHeader header;
  ByteView data;
};

// The receiver of each other message of the batch has committed the turn for it.
struct Receipt {
  std::uint64_t batch_number = 0;
  std::vector<std::size_t> rejected_indexes;  // In ascending order.
};

struct Frame {
  std::size_t window_size = 0;  // Valid with a receipt.
  std::vector<Receipt> receipts;
  std::optional<std::uint64_t> batch_number;
  std::vector<Envelope> envelopes;  // A batch without one only asks for a receipt.
};

// A frame is write_receipts(), and for a batch then its number as an integer, and write_envelope() for each.
void write_receipts(Bytes& output, std::size_t window_size, std::span<const Receipt> receipts);
void write_envelope(Bytes& output, const Envelope& envelope);
// The result refers to `input`. Throws Error if that is malformed.
Frame decode_frame(ByteView input);

}  // namespace hst::messages
