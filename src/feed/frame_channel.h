#pragma once

#include "hst/endpoint.h"
#include "wire/message_buffer.h"

namespace hst::feed {

// Buffers both directions of a stream of messages, each after its size in four bytes.
class FrameChannel {
 public:
  void append_input(ByteView bytes);
  // Empty if no whole message is buffered, or the input is invalid. `Messages` is a variant of owning types.
  template <typename Messages>
  std::optional<Messages> read_message() {
    std::optional<ByteView> frame = read_frame();
    if (!frame) return std::nullopt;
    auto message = core::decode_tagged_message<Messages>(*frame);
    is_valid_ = message.has_value();
    return message;
  }
  bool is_valid() const { return is_valid_; }
  std::size_t get_input_size() const { return input_.size() - input_offset_; }

  void write_byte(std::uint8_t byte) { output_.push_back(byte); }
  void write_message(const core::WireMessage auto& message) {
    const std::size_t offset = output_.size();
    output_.resize(offset + kHeaderSize);
    core::append_tagged_message(output_, message);
    core::Writer(MutableByteView(output_).subspan(offset))
        .write_fixed<kHeaderSize>(output_.size() - offset - kHeaderSize);
  }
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
