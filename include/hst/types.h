// Value types that the whole API shares.
#pragma once

#include <array>
#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

namespace hst {

using Duration = std::chrono::nanoseconds;
// A reading of any monotonic clock. Only EventLoop reads a real one.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr TimePoint kNever = TimePoint::max();

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;
using Secret = std::array<std::uint8_t, 32>;

inline ByteView to_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}
inline std::string_view to_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// A 64-bit value that does not convert to or from other integers implicitly.
template <typename Tag>
class StrongInteger {
 public:
  constexpr StrongInteger() = default;
  constexpr explicit StrongInteger(std::uint64_t value) : value_(value) {}
  constexpr std::uint64_t get_value() const { return value_; }
  constexpr auto operator<=>(const StrongInteger&) const = default;

 private:
  std::uint64_t value_ = 0;
};

// Identifies a connection on every machine for its whole life. Neither side can choose it.
using ConnectionId = StrongInteger<struct ConnectionIdTag>;
// Numbers a connection's ownerships. The first is 1, and each handoff attempt takes the next.
using Epoch = StrongInteger<struct EpochTag>;
// Identifies one start of one server process.
using Incarnation = StrongInteger<struct IncarnationTag>;
// The number of bytes that precede a position in one direction of a connection.
using StreamOffset = StrongInteger<struct StreamOffsetTag>;
// One Endpoint's name for a client connection, or for one ownership of a server connection: a connection that
// leaves and returns has a new handle. Handles are never reused, and the default value is never valid.
using ConnectionHandle = StrongInteger<struct ConnectionHandleTag>;

constexpr StreamOffset operator+(StreamOffset offset, std::uint64_t size) {
  return StreamOffset{offset.get_value() + size};
}
constexpr StreamOffset& operator+=(StreamOffset& offset, std::uint64_t size) {
  return offset = offset + size;
}
// Requires begin <= end.
constexpr std::uint64_t operator-(StreamOffset end, StreamOffset begin) {
  return end.get_value() - begin.get_value();
}

// A dense index, unique among an Endpoint's valid handles, for keeping per-connection state in a vector.
constexpr std::uint32_t get_index(ConnectionHandle handle) {
  return static_cast<std::uint32_t>(handle.get_value() & 0xffffff);
}

}  // namespace hst

template <typename Tag>
struct std::hash<hst::StrongInteger<Tag>> {
  std::size_t operator()(hst::StrongInteger<Tag> integer) const noexcept { return integer.get_value(); }
};
