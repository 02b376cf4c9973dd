#pragma once

#include <cstddef>

namespace hst::core {

// Starts to load `size` bytes into the cache. Misses that overlap cost little more than one.
inline void prefetch_memory(const void* address, std::size_t size) {
  constexpr std::size_t kCacheLineSize = 64;
  if (address == nullptr || size == 0) return;
  const auto* bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + size - 1);
  // GCC would delete a call whose only effects are prefetches.
  asm volatile("");
}

}  // namespace hst::core
