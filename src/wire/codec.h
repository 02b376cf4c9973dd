// Encodes and decodes values by their type (wire-format.md, "Field encoding").
#pragma once

#include <algorithm>
#include <bit>
#include <concepts>
#include <cstring>
#include <limits>
#include <optional>
#include <tuple>
#include <utility>
#include <variant>

#include "base/check.h"
#include "hst/address.h"
#include "hst/reason.h"
#include "hst/replicated_store.h"
#include "hst/types.h"

// Lists a message's members in wire order.
#define HST_WIRE_FIELDS(...)                          \
  auto get_fields() { return std::tie(__VA_ARGS__); } \
  auto get_fields() const { return std::tie(__VA_ARGS__); }

namespace hst::core {

static_assert(std::endian::native == std::endian::little, "fixed-width fields are copied from memory");

// Decoded offsets and durations are bounded, so that arithmetic on them cannot overflow.
inline constexpr std::uint64_t kMaxStreamOffset = std::uint64_t{1} << 62;
inline constexpr std::uint64_t kMaxMicroseconds = std::uint64_t{1} << 44;

constexpr Duration clamp_to_wire_range(Duration duration) {
  return std::clamp<Duration>(duration, {}, std::chrono::microseconds{kMaxMicroseconds});
}

inline constexpr std::size_t kMaxReasonSize = 256;
inline constexpr std::size_t kMaxNameSize = 64;

template <typename Type>
concept WireMessage = requires(Type message) { message.get_fields(); };

// An enumeration can be decoded if get_last_enumerator(Enum) is declared beside it.
template <typename Type>
concept WireEnum = std::is_enum_v<Type>;

// Appends to a buffer that the caller has sized for everything that it writes.
class Writer {
 public:
  explicit Writer(MutableByteView buffer) : buffer_(buffer) {}

  std::size_t get_size() const { return size_; }
  ByteView get_bytes() const { return buffer_.first(size_); }

  void write_raw(ByteView bytes) { std::copy(bytes.begin(), bytes.end(), extend(bytes.size())); }
  void write_zeros(std::size_t count) { std::fill_n(extend(count), count, 0); }
  // Writes the low `Size` bytes of `value`.
  template <std::size_t Size>
  void write_fixed(std::uint64_t value) {
    std::memcpy(extend(Size), &value, Size);
  }

  void write(std::unsigned_integral auto value) {
    std::uint64_t remainder = value;
    std::uint8_t* output = extend((std::bit_width(remainder | 1) + 6) / 7);
    for (; remainder >= 0x80; remainder >>= 7) *output++ = static_cast<std::uint8_t>(remainder | 0x80);
    *output = static_cast<std::uint8_t>(remainder);
  }
  void write(WireEnum auto value) { write(static_cast<std::uint64_t>(value)); }
  template <typename Tag>
  void write(StrongInteger<Tag> value) {
    write(value.get_value());
  }
  void write(Duration value) { write(static_cast<std::uint64_t>(value.count() / 1000)); }
  void write(std::chrono::sys_time<Duration> value) { write_fixed<8>(std::bit_cast<std::uint64_t>(value)); }
  void write(const Bytes& value) { write(ByteView(value)); }
  template <std::size_t Size>
  void write(const std::array<std::uint8_t, Size>& value) {
    write_raw(value);
  }
  void write(ByteView value) {
    write(value.size());
    write_raw(value);
  }
  void write(std::string_view value) { write(to_bytes(value)); }
  void write(const std::string& value) { write(to_bytes(value)); }
  void write(const SocketAddress& value) {
    write(value.ip);
    write(value.port);
  }
  void write(const Reason& value);
  void write(const LogGroup& value);
  template <typename Value>
  void write(const std::optional<Value>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename Element>
  void write(const std::vector<Element>& elements) {
    write(elements.size());
    for (const Element& element : elements) write(element);
  }
  void write(const WireMessage auto& message) {
    std::apply([&](const auto&... fields) { (write(fields), ...); }, message.get_fields());
  }
  // Writes the message's type, and then the message.
  template <WireMessage Message>
  void write_tagged(const Message& message) {
    write_fixed<1>(Message::kType);
    write(message);
  }

 private:
  std::uint8_t* extend(std::size_t count) {
    if (count > buffer_.size() - size_) [[unlikely]] {
      report_overflow(count);
    }
    return buffer_.data() + std::exchange(size_, size_ + count);
  }
  [[noreturn]] void report_overflow(std::size_t count) const;

  MutableByteView buffer_;
  std::size_t size_ = 0;
};

// Reads untrusted bytes. After the first error is_valid() is false and no input remains, so a caller checks
// once, at the end. Decoded views point into the input.
class Reader {
 public:
  explicit Reader(ByteView input) : input_(input) {}

  bool is_valid() const { return is_valid_; }
  ByteView get_remainder() const { return input_; }

  ByteView read_raw(std::size_t size) {
    if (!require(size <= input_.size())) return {};
    return std::exchange(input_, input_.subspan(size)).first(size);
  }
  template <std::size_t Size>
  std::uint64_t read_fixed() {
    std::uint64_t value = 0;
    if (const ByteView bytes = read_raw(Size); !bytes.empty()) std::memcpy(&value, bytes.data(), Size);
    return value;
  }

  template <std::unsigned_integral Integer>
  void read(Integer& value) {
    value = static_cast<Integer>(read_varint(std::numeric_limits<Integer>::max()));
  }
  template <WireEnum Enum>
  void read(Enum& value) {
    value = static_cast<Enum>(read_varint(static_cast<std::uint64_t>(get_last_enumerator(Enum{}))));
  }
  template <typename Tag>
  void read(StrongInteger<Tag>& value) {
    value = StrongInteger<Tag>{read_varint(UINT64_MAX)};
  }
  void read(StreamOffset& value) { value = StreamOffset{read_varint(kMaxStreamOffset)}; }
  void read(Duration& value) { value = std::chrono::microseconds{read_varint(kMaxMicroseconds)}; }
  void read(std::chrono::sys_time<Duration>& value) {
    value = std::bit_cast<std::chrono::sys_time<Duration>>(read_fixed<8>());
  }
  void read(Bytes& value) {
    const ByteView bytes = read_raw(read_varint(input_.size()));
    value.assign(bytes.begin(), bytes.end());
  }
  template <std::size_t Size>
  void read(std::array<std::uint8_t, Size>& value) {
    const ByteView bytes = read_raw(Size);
    std::copy(bytes.begin(), bytes.end(), value.begin());
  }
  void read(ByteView& value) { value = read_raw(read_varint(input_.size())); }
  void read(std::string_view& value) { value = to_text(read_raw(read_varint(input_.size()))); }
  void read(SocketAddress& value) {
    read(value.ip);
    read(value.port);
  }
  void read(std::string& value) { value = to_text(read_raw(read_varint(input_.size()))); }
  void read(ReasonCode& value) { value = static_cast<ReasonCode>(read_varint(UINT16_MAX)); }
  void read(Reason& value);
  void read(LogGroup& value);
  template <typename Value>
  void read(std::optional<Value>& value) {
    value.reset();
    if (read_varint(1) != 0) read(value.emplace());
  }
  template <typename Element>
  void read(std::vector<Element>& elements) {
    elements.resize(read_varint(input_.size()));
    for (Element& element : elements) read(element);
  }
  void read(WireMessage auto& message) {
    std::apply([&](auto&... fields) { (read(fields), ...); }, message.get_fields());
  }
  // Reads the alternative whose kType is `type`.
  template <typename... Messages>
  void read_alternative(std::uint64_t type, std::variant<Messages...>& message) {
    require((read_if_type_matches<Messages>(type, message) || ...));
  }

 private:
  template <typename Message>
  bool read_if_type_matches(std::uint64_t type, auto& variant) {
    if (type != Message::kType) return false;
    read(variant.template emplace<Message>());
    return true;
  }
  bool require(bool condition) {
    if (!condition) [[unlikely]] {
      is_valid_ = false;
      input_ = {};
    }
    return condition;
  }
  std::uint64_t read_varint(std::uint64_t maximum) {
    if (input_.empty() || input_.front() >= 0x80) return read_long_varint(maximum);
    const std::uint64_t value = input_.front();
    input_ = input_.subspan(1);
    return require(value <= maximum) ? value : 0;
  }
  std::uint64_t read_long_varint(std::uint64_t maximum);

  ByteView input_;
  bool is_valid_ = true;
};

}  // namespace hst::core
