#include "wire/codec.h"

namespace hst::core {

void Writer::report_overflow(std::size_t count) const {
  report_failed_check(__FILE__, __LINE__,
                      fmt::format("size={} plus count={} exceeds capacity={}", size_, count, buffer_.size()));
}

// The loop changes no member, because the input's bytes could alias it.
std::uint64_t Reader::read_varint(std::uint64_t maximum) {
  constexpr std::size_t kMaxSize = 10;  // The last of these bytes has one bit.
  const ByteView bytes = input_.first(std::min(input_.size(), kMaxSize));
  std::uint64_t value = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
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
