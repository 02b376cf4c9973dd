// How the proxy selects a terminal's link without reading a packet: by source port, which, unlike a loopback
// address, also works between machines.
#pragma once

#include <cstddef>
#include <cstdint>

namespace hst::proxy {

// The number of different RTTs in a class whose link has an RTT range.
inline constexpr std::uint32_t kRttIndexCount = 64;

// Terminals with equal profiles may share a socket.
struct TerminalProfile {
  std::size_t class_index = 0;
  std::uint32_t rtt_index = 0;  // Below kRttIndexCount: the last argument of scenario::get_base_rtt().
  bool operator==(const TerminalProfile&) const = default;
};

constexpr TerminalProfile get_terminal_profile(std::uint16_t port, std::size_t class_count) {
  return {port % class_count, static_cast<std::uint32_t>(port / class_count % kRttIndexCount)};
}

// A port that has `profile`. Consecutive values of `attempt` cycle through all such ports: use the next value
// if the port is in use. Requires class_count <= 256.
constexpr std::uint16_t get_terminal_port(TerminalProfile profile, std::size_t class_count,
                                          std::uint64_t attempt) {
  constexpr std::size_t kFirstPort = 32768;
  constexpr std::size_t kPortLimit = 65536;
  const std::size_t block_size = class_count * kRttIndexCount;
  const std::size_t first_block = (kFirstPort + block_size - 1) / block_size;
  const std::size_t block = first_block + attempt % (kPortLimit / block_size - first_block);
  return static_cast<std::uint16_t>(block * block_size + profile.rtt_index * class_count +
                                    profile.class_index);
}

}  // namespace hst::proxy
