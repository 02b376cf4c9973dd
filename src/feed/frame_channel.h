#pragma once

#include "hst/endpoint.h"
#include "wire/message_buffer.h"

namespace hst::feed {

// Buffers both directions of a stream of messages, each after its size in four bytes. A receiver ignores
// what follows the fields that it knows.
class FrameChannel {
 public:
  void append_input(ByteView bytes);
  // Empty if no whole message is buffered, or the input is invalid. `Messages` is a variant of owning types.
  template <typename Messages>
  std::optional<Messages> read_message() {
    std::optional<ByteView> frame = read_frame();
    if (!frame) return std::nullopt;
    std::optional<Messages> message = core::decode_tagged_message<Messages>(*frame);
    is_valid_ = message.has_value();
    return message;
  }
  bool is_valid() const { return is_valid_; }
  std::size_t get_input_size() const { return input_.size() - input_offset_; }

  static void append_frame(Bytes& output, const core::WireMessage auto& message) {
    const std::size_t offset = output.size();
    output.resize(offset + kHeaderSize);
    core::append_tagged_message(output, message);
    core::Writer(MutableByteView(output).subspan(offset))
        .write_fixed<kHeaderSize>(output.size() - offset - kHeaderSize);
  }
  void write_byte(std::uint8_t byte) { output_.push_back(byte); }
  void write_message(const core::WireMessage auto& message) { append_frame(output_, message); }
  // `frame` is a result of append_frame().
  void write_frame(ByteView frame) { output_.insert(output_.end(), frame.begin(), frame.end()); }
  ByteView get_output() const { return ByteView(output_).subspan(output_offset_); }
  void consume_output(std::size_t size);

  void receive_bytes(Endpoint& endpoint, ConnectionHandle handle);
  void send_bytes(Endpoint& endpoint, ConnectionHandle handle);

 private:
  static constexpr std::size_t kHeaderSize = 4;

  std::optional<ByteView> read_frame();

  Bytes input_;
  std::size_t input_offset_ = 0;
  Bytes output_;
  std::size_t output_offset_ = 0;
  bool is_valid_ = true;
};

}  // namespace hst::feed
