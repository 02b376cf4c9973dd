#include "feed/frame_channel.h"

namespace hst::feed {
namespace {

// Waiting until half of `buffer` is consumed keeps the cost linear.
void discard_prefix(Bytes& buffer, std::size_t& offset) {
  if (2 * offset < buffer.size()) return;
  buffer.erase(buffer.begin(), buffer.begin() + static_cast<std::ptrdiff_t>(std::exchange(offset, 0)));
}

}  // namespace

void FrameChannel::append_input(ByteView bytes) {
  discard_prefix(input_, input_offset_);
  input_.insert(input_.end(), bytes.begin(), bytes.end());
}

void FrameChannel::consume_output(std::size_t size) {
  output_offset_ += size;
  discard_prefix(output_, output_offset_);
}

void FrameChannel::receive_bytes(Endpoint& endpoint, ConnectionHandle handle) {
  const ByteView bytes = endpoint.peek(handle);
  if (bytes.empty()) return;
  append_input(bytes);
  (void)endpoint.consume(handle, bytes.size());
  if (const auto info = endpoint.get_info(handle)) (void)endpoint.acknowledge(handle, info->consumed_offset);
}

void FrameChannel::send_bytes(Endpoint& endpoint, ConnectionHandle handle) {
  // A consumer that follows the log gets less at a time, and does not wait for those that read a backlog.
  constexpr std::size_t kMinBacklogSize = 16 << 10;
  const ByteView output = get_output();
  if (output.empty()) return;
  const bool is_backlog = output.size() >= kMinBacklogSize;
  consume_output(
      (is_backlog ? endpoint.write_background(handle, output) : endpoint.write(handle, output)).size);
}

std::optional<ByteView> FrameChannel::read_frame() {
  core::Reader reader(ByteView(input_).subspan(input_offset_));
  const ByteView frame = reader.read_raw(reader.read_fixed<kHeaderSize>());
  if (!is_valid_ || !reader.is_valid()) return std::nullopt;
  input_offset_ += kHeaderSize + frame.size();
  return frame;
}

}  // namespace hst::feed
