#pragma once

#include "hst/endpoint.h"
#include "wire/message_buffer.h"

namespace hst::feed {

// Buffers both directions of a stream of messages, each after its size in four bytes. A message's optional
// `extension` follows its fields, where an older receiver ignores it. An extension can have one too.
class FrameChannel {
 public:
  void append_input(ByteView bytes);
  // Empty if no whole message is buffered, or the input is invalid. `Messages` is a variant of owning types.
  template <typename Messages>
  std::optional<Messages> read_message() {
    std::optional<ByteView> frame = read_frame();
    if (!frame) return std::nullopt;
    return decode_frame<Messages>(*frame);
  }
  bool is_valid() const { return is_valid_; }
  std::size_t get_input_size() const { return input_.size() - input_offset_; }

  void write_byte(std::uint8_t byte) { output_.push_back(byte); }
  void write_message(const core::WireMessage auto& message) {
    const std::size_t offset = output_.size();
    output_.resize(offset + kHeaderSize);
    core::append_tagged_message(output_, message);
    write_extension(message);
    core::Writer(MutableByteView(output_).subspan(offset))
        .write_fixed<kHeaderSize>(output_.size() - offset - kHeaderSize);
  }
  ByteView get_output() const { return ByteView(output_).subspan(output_offset_); }
  void consume_output(std::size_t size);

  void receive_bytes(Endpoint& endpoint, ConnectionHandle handle);
  void send_bytes(Endpoint& endpoint, ConnectionHandle handle);

 private:
  static constexpr std::size_t kHeaderSize = 4;

  template <typename Messages>
  std::optional<Messages> decode_frame(ByteView frame) {
    auto message = core::decode_tagged_message<Messages>(frame);
    core::Reader reader(frame);
    if (message) std::visit([&](auto& body) { read_extension(reader, body); }, *message);
    is_valid_ = message && reader.is_valid();
    if (!is_valid_) message.reset();
    return message;
  }
  template <typename Body>
  static void read_extension(core::Reader& reader, Body& body) {
    if constexpr (requires { body.extension; }) {
      if (reader.get_remainder().empty()) return;
      reader.read(body.extension.emplace(typename decltype(Body::extension)::value_type{}));
      read_extension(reader, *body.extension);
    }
  }
  void write_extension(const auto& body) {
    if constexpr (requires { body.extension; }) {
      if (!body.extension) return;
      core::append_values(output_, *body.extension);
      write_extension(*body.extension);
    }
  }
  std::optional<ByteView> read_frame();

  Bytes input_;
  std::size_t input_offset_ = 0;
  Bytes output_;
  std::size_t output_offset_ = 0;
  bool is_valid_ = true;
};

}  // namespace hst::feed
