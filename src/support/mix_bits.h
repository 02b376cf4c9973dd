#pragma once

#include <cstdint>
#include <string_view>

namespace hst {

// The SplitMix64 finalizer. Payloads and placement require the same result in every process and version.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// FNV-1a, then mixed. Unlike std::hash and absl::Hash, it is equal in every process and version.
inline std::uint64_t hash_text(std::string_view text) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : text) hash = (hash ^ static_cast<std::uint8_t>(byte)) * 0x100000001b3;
  return mix_bits(hash);
}

}  // namespace hst
