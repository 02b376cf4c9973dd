#include "apps/venue/payload.h"

#include <algorithm>

#include "support/little_endian.h"
#include "support/mix_bits.h"

namespace hst::venue {
namespace {

constexpr std::size_t kWordSize = sizeof(std::uint64_t);

// Word i of a payload is (i + 1) * step. The step is odd, so no word repeats within a payload, and a word
// costs one addition.
std::uint64_t compute_step(const PayloadId& id) {
  const std::uint64_t stream = std::uint64_t{id.reply_index} << 8 | static_cast<std::uint8_t>(id.kind);
  return mix_bits(mix_bits(id.account.get_value() + stream) + id.sequence) | 1;
}

void store_low_bytes(MutableByteView output, std::uint64_t word) {
  for (std::uint8_t& byte : output) {
    byte = static_cast<std::uint8_t>(word);
    word >>= 8;
  }
}

}  // namespace

AccountHash hash_account(std::string_view account) {
  std::uint64_t hash = 0;
  for (const std::uint8_t byte : to_bytes(account)) hash = mix_bits(hash + byte);
  return AccountHash{hash};
}

void fill_payload(const PayloadId& id, MutableByteView output, std::size_t payload_offset) {
  const std::uint64_t step = compute_step(id);
  std::uint64_t word = step * (payload_offset / kWordSize + 1);
  if (const std::size_t skipped_size = payload_offset % kWordSize; skipped_size != 0) {
    const std::size_t size = std::min(kWordSize - skipped_size, output.size());
    store_low_bytes(output.first(size), word >> 8 * skipped_size);
    output = output.subspan(size);
    word += step;
  }
  for (; output.size() >= kWordSize; output = output.subspan(kWordSize), word += step) {
    store_integer(output.data(), word);
  }
  store_low_bytes(output, word);
}

bool verify_payload(const PayloadId& id, ByteView payload) {
  const std::uint64_t step = compute_step(id);
  std::uint64_t word = step;
  std::uint64_t difference = 0;
  std::size_t offset = 0;
  for (; offset + kWordSize <= payload.size(); offset += kWordSize, word += step) {
    difference |= load_integer<std::uint64_t>(&payload[offset]) ^ word;
  }
  for (; offset < payload.size(); ++offset, word >>= 8) difference |= payload[offset] ^ (word & 0xff);
  return difference == 0;
}

}  // namespace hst::venue
