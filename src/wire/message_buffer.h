// Encodes messages of unbounded size into a growing buffer.
#pragma once

#include <ranges>

#include "wire/codec.h"

namespace hst::core {

inline constexpr std::size_t kMaxVarintSize = 10;

// An upper bound on the size of Writer::write(value).
template <typename Value>
std::size_t get_max_encoded_size(const Value& value) {
  if constexpr (WireMessage<Value>) {
    return std::apply(
        [](const auto&... fields) { return (std::size_t{0} + ... + get_max_encoded_size(fields)); },
        value.get_fields());
  } else if constexpr (requires { value.has_value(); }) {
    return 1 + (value ? get_max_encoded_size(*value) : 0);
  } else if constexpr (std::is_same_v<Value, LogGroup>) {
    return (2 + value.members.size()) * (2 * kMaxVarintSize + kMaxNameSize + sizeof(SocketAddress));
  } else if constexpr (!std::ranges::range<Value>) {
    static_assert(std::is_trivially_copyable_v<Value>);
    return kMaxVarintSize + (sizeof(Value) > sizeof(std::uint64_t) ? sizeof(Value) : 0);
  } else if constexpr (sizeof(std::ranges::range_value_t<Value>) == 1) {
    return kMaxVarintSize + value.size();
  } else {
    std::size_t size = kMaxVarintSize;
    for (const auto& element : value) size += get_max_encoded_size(element);
    return size;
  }
}

void append_values(Bytes& output, const auto&... values) {
  const std::size_t offset = output.size();
  output.resize((offset + ... + get_max_encoded_size(values)));
  Writer writer(MutableByteView(output).subspan(offset));
  (writer.write(values), ...);
  output.resize(offset + writer.get_size());
}

template <WireMessage Message>
void append_tagged_message(Bytes& output, const Message& message) {
  output.push_back(Message::kType);
  append_values(output, message);
}

// Removes the first message from `input`, to which the result refers. `Messages` is a variant.
template <typename Messages>
std::optional<Messages> decode_tagged_message(ByteView& input) {
  Reader reader(input);
  Messages message;
  reader.read_alternative(reader.read_fixed<1>(), message);
  if (!reader.is_valid()) return std::nullopt;
  input = reader.get_remainder();
  return message;
}

}  // namespace hst::core
