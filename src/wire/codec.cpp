#include "wire/codec.h"

namespace hst::core {
namespace {

// Concatenates the low seven bits of each byte.
std::uint64_t join_varint_groups(std::uint64_t word) {
  word = (word & 0x007f'007f'007f'007f) | (word & 0x7f00'7f00'7f00'7f00) >> 1;
  word = (word & 0x0000'3fff'0000'3fff) | (word & 0x3fff'0000'3fff'0000) >> 2;
  return (word & 0x0000'0000'0fff'ffff) | (word & 0x0fff'ffff'0000'0000) >> 4;
}

}  // namespace

void Writer::report_overflow(std::size_t count) const {
  report_failed_check(__FILE__, __LINE__,
                      fmt::format("size={} plus count={} exceeds capacity={}", size_, count, buffer_.size()));
}

// The loop changes no member, because the input's bytes could alias it.
std::uint64_t Reader::read_long_varint(std::uint64_t maximum) {
  constexpr std::size_t kMaxSize = 10;  // The last of these bytes has one bit.
  const ByteView bytes = input_.first(std::min(input_.size(), kMaxSize));
  std::uint64_t value = 0;
  std::size_t index = 0;
  // The first eight bytes take no branch on the length, which the processor cannot predict.
  if (std::uint64_t word = 0; bytes.size() >= sizeof word) {
    std::memcpy(&word, bytes.data(), sizeof word);
    const std::uint64_t end_bits = ~word & 0x8080'8080'8080'8080;
    value = join_varint_groups(word & (end_bits ^ (end_bits - 1)));
    if (end_bits != 0) {
      input_ = input_.subspan(std::countr_zero(end_bits) / 8 + 1);
      return require(value <= maximum) ? value : 0;
    }
    index = sizeof word;
  }
  for (; index < bytes.size(); ++index) {
    const std::uint64_t byte = bytes[index];
    value |= (byte & 0x7f) << (7 * index);
    if (byte >= 0x80) continue;
    input_ = input_.subspan(index + 1);
    return require(value <= maximum && (index + 1 < kMaxSize || byte <= 1)) ? value : 0;
  }
  require(false);
  return 0;
}

void Writer::write(const Reason& value) {
  write(value.code);
  write(clamp_to_wire_range(value.retry_delay));
  write(std::string_view(value.text).substr(0, kMaxReasonSize));
}

void Reader::read(Reason& value) {
  read(value.code);
  read(value.retry_delay);
  value.text = to_text(read_raw(read_varint(kMaxReasonSize)));
}

void Writer::write(const LogGroup& value) {
  write(value.version);
  write(value.members.size());
  for (const LogMember& member : value.members) {
    write(member.name);
    write(member.public_address);
  }
}

void Reader::read(LogGroup& value) {
  read(value.version);
  value.members.resize(read_varint(LogGroup::kMaxMemberCount));
  for (LogMember& member : value.members) {
    member.name = to_text(read_raw(read_varint(kMaxNameSize)));
    read(member.public_address);
  }
}

}  // namespace hst::core
