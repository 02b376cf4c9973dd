#include "storage/encoding.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "hst/error.h"

namespace hst::storage {
namespace {

// A bad sector makes every read of its page in the kernel's cache fail.
constexpr std::size_t kCachePageSize = 4096;

}  // namespace

std::uint64_t compute_checksum(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::size_t read_pages(const LogFile& file, std::uint64_t offset, MutableByteView buffer) try {
  return file.read_at(offset, buffer);
} catch (const Error&) {
  for (std::size_t index = 0; index < buffer.size();) {
    const MutableByteView page = buffer.subspan(
        index, std::min(kCachePageSize - (offset + index) % kCachePageSize, buffer.size() - index));
    try {
      if (const std::size_t size = file.read_at(offset + index, page); size < page.size())
        return index + size;
    } catch (const Error&) {
      std::ranges::fill(page, 0);
    }
    index += page.size();
  }
  return buffer.size();
}

}  // namespace hst::storage
