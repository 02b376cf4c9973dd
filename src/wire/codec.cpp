#include "wire/codec.h"

namespace hst::core {

void Writer::report_overflow(std::size_t count) const {
  report_failed_check(__FILE__, __LINE__,
                      fmt::format("size={} plus count={} exceeds capacity={}", size_, count, buffer_.size()));
}

std::uint64_t Reader::read_varint(std::uint64_t maximum) {
  std::uint64_t value = 0;
  for (unsigned shift = 0;; shift += 7) {
    const std::uint64_t byte = read_fixed<1>();
    if (!require(shift < 63 || byte <= 1)) return 0;
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return require(value <= maximum) ? value : 0;
  }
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
