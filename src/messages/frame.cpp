#include "messages/frame.h"

namespace hst::messages {

void write_receipts(Bytes& output, std::size_t window_size, std::span<const Receipt> receipts) {
  write_integer(output, receipts.size());
  if (!receipts.empty()) write_integer(output, window_size);
  for (const Receipt& receipt : receipts) {
    write_integer(output, receipt.batch_number);
    write_integer(output, receipt.rejected_indexes.size());
    for (const std::size_t index : receipt.rejected_indexes) write_integer(output, index);
  }
}

void write_envelope(Bytes& output, const Envelope& envelope) {
  write_bytes(output, to_bytes(envelope.receiver));
  write_bytes(output, to_bytes(envelope.header.sender));
  write_integer(output, envelope.header.sequence_number);
  write_reason(output, envelope.header.return_reason);
  write_bytes(output, envelope.data);
}

Frame decode_frame(ByteView input) {
  FieldReader reader(input);
  Frame frame;
  const std::uint64_t receipt_count = reader.read_integer();
  if (receipt_count > 0) frame.window_size = reader.read_integer();
  while (frame.receipts.size() < receipt_count) {
    Receipt& receipt = frame.receipts.emplace_back(Receipt{reader.read_integer(), {}});
    for (std::uint64_t count = reader.read_integer(); count > 0; --count)
      receipt.rejected_indexes.push_back(reader.read_integer());
  }
  if (!reader.is_at_end()) frame.batch_number = reader.read_integer();
  while (!reader.is_at_end()) {
    frame.envelopes.push_back({to_text(reader.read_bytes()),
                               {to_text(reader.read_bytes()), reader.read_integer(), reader.read_reason()},
                               reader.read_bytes()});
  }
  return frame;
}

}  // namespace hst::messages
