// The fields of frames and of a Ledger's records. An integer is an unsigned LEB128.
#pragma once

#include <utility>

#include "hst/message.h"
#include "hst/types.h"
#include "support/errors.h"

namespace hst::messages {

inline void write_integer(Bytes& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<std::uint8_t>(value | 0x80));
  output.push_back(static_cast<std::uint8_t>(value));
}

inline void write_bytes(Bytes& output, ByteView bytes) {
  write_integer(output, bytes.size());
  output.insert(output.end(), bytes.begin(), bytes.end());
}

inline void write_reason(Bytes& output, std::optional<ReturnReason> reason) {
  output.push_back(static_cast<std::uint8_t>(reason.value_or(ReturnReason{})));
}

// Each function throws Error if its field is malformed. The views refer to `input`.
class FieldReader {
 public:
  explicit FieldReader(ByteView input) : input_(input) {}

  bool is_at_end() const { return input_.empty(); }

  std::uint64_t read_integer(std::uint64_t max_value = UINT64_MAX) {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const std::uint8_t byte = std::exchange(input_, input_.subspan(1)).front();
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte >= 0x80) continue;
      if (value > max_value) throw_invalid_input("a message field is {}, above {}", value, max_value);
      return value;
    }
    throw_invalid_input("a message field is an unterminated integer");
  }

  ByteView read_bytes() {
    const std::uint64_t size = read_integer();
    if (size > input_.size()) throw_invalid_input("a message field lacks {} bytes", size - input_.size());
    return std::exchange(input_, input_.subspan(size)).first(size);
  }

  std::optional<ReturnReason> read_reason() {
    const std::uint64_t value = read_integer(static_cast<std::uint64_t>(ReturnReason::kSuspended));
    return value == 0 ? std::nullopt : std::optional{static_cast<ReturnReason>(value)};
  }

 private:
  ByteView input_;
};

}  // namespace hst::messages
