#include "wire/packet_header.h"

#include <cstring>

namespace hst::core {
namespace {

constexpr unsigned kWideFlag = 0x40;
constexpr unsigned kWideAcknowledgementFlag = 0x20;
constexpr unsigned kAcknowledgementFlag = 0x10;
constexpr unsigned kSegmentFlag = 0x08;
constexpr unsigned kFramesFlag = 0x04;
constexpr unsigned kLateAckFlag = 0x02;
constexpr unsigned kFinFlag = 0x01;

// The first four bytes: flags, epoch tag and route.
std::uint32_t make_prefix(const PacketHeader& header) {
  unsigned flags = (header.is_wide ? kWideFlag : 0) | (header.has_frames ? kFramesFlag : 0);
  if (header.acknowledgement) {
    flags |= kAcknowledgementFlag | (header.acknowledgement->is_wide ? kWideAcknowledgementFlag : 0);
  }
  if (header.segment) {
    flags |= kSegmentFlag | (header.segment->has_fin ? kFinFlag : 0) |
             (header.segment->allows_late_ack ? kLateAckFlag : 0);
  }
  return flags | header.destination.epoch_tag << 8 | header.destination.route << 10;
}

Destination get_destination(std::uint64_t prefix) {
  return {static_cast<Route>(prefix >> 10), static_cast<std::uint8_t>(prefix >> 8 & 3)};
}

std::uint64_t encode_delay(Duration delay) {
  return std::min(delay, Acknowledgement::kMaxDelay) / Acknowledgement::kDelayUnit;
}

template <typename Tag>
void write_truncated(Writer& writer, bool is_wide, StrongInteger<Tag> value) {
  if (is_wide) {
    writer.write_fixed<4>(value.get_value());
  } else {
    writer.write_fixed<2>(value.get_value());
  }
}

// Returns the value nearest to `base` that has the encoded low bits and is not negative.
template <typename Tag>
StrongInteger<Tag> read_truncated(Reader& reader, bool is_wide, StrongInteger<Tag> base) {
  const std::uint64_t low_bits = is_wide ? reader.read_fixed<4>() : reader.read_fixed<2>();
  const std::uint64_t difference = low_bits - base.get_value();
  const std::int64_t distance =
      is_wide ? static_cast<std::int32_t>(difference) : static_cast<std::int16_t>(difference);
  const std::int64_t value = static_cast<std::int64_t>(base.get_value()) + distance;
  return StrongInteger<Tag>{value < 0 ? low_bits : static_cast<std::uint64_t>(value)};
}

}  // namespace

bool has_segment(ByteView datagram) { return (datagram.front() & kSegmentFlag) != 0; }

std::optional<Destination> decode_destination(ByteView datagram) {
  Reader reader(datagram);
  const std::uint64_t prefix = reader.read_fixed<4>();
  if (!reader.is_valid()) return std::nullopt;
  return get_destination(prefix);
}

void encode_header(const PacketHeader& header, Writer& writer) {
  writer.write_fixed<4>(make_prefix(header));
  write_truncated(writer, header.is_wide, header.number);
  if (const auto& acknowledgement = header.acknowledgement) {
    write_truncated(writer, acknowledgement->is_wide, acknowledgement->saved_offset);
    write_truncated(writer, acknowledgement->is_wide, acknowledgement->run_end);
    writer.write_fixed<1>(acknowledgement->run_length);
    writer.write_fixed<2>(encode_delay(acknowledgement->delay));
  }
  if (header.segment) write_truncated(writer, header.is_wide, header.segment->offset);
}

PacketHeader decode_header(Reader& reader, const ExpansionBase& base) {
  const std::uint64_t prefix = reader.read_fixed<4>();
  const auto has_flag = [prefix](unsigned flag) { return (prefix & flag) != 0; };
  PacketHeader header;
  header.destination = get_destination(prefix);
  header.is_wide = has_flag(kWideFlag);
  header.has_frames = has_flag(kFramesFlag);
  header.number = read_truncated(reader, header.is_wide, base.number);
  if (has_flag(kAcknowledgementFlag)) {
    const bool is_wide = has_flag(kWideAcknowledgementFlag);
    header.acknowledgement = {
        .is_wide = is_wide,
        .saved_offset = read_truncated(reader, is_wide, base.saved_offset),
        .run_end = read_truncated(reader, is_wide, base.run_end),
        .run_length = static_cast<std::uint8_t>(reader.read_fixed<1>()),
        .delay = Acknowledgement::kDelayUnit * static_cast<int>(reader.read_fixed<2>()),
    };
  }
  if (has_flag(kSegmentFlag)) {
    header.segment = {read_truncated(reader, header.is_wide, base.segment_offset), has_flag(kFinFlag),
                      has_flag(kLateAckFlag)};
  }
  return header;
}

AssociatedData make_associated_data(const PacketHeader& header) {
  AssociatedData data{};
  const auto store_word = [&](std::size_t index, std::uint64_t word) {
    std::memcpy(&data[index * sizeof word], &word, sizeof word);
  };
  std::uint64_t first_word = make_prefix(header);
  if (const auto& acknowledgement = header.acknowledgement) {
    first_word |= std::uint64_t{acknowledgement->run_length} << 32 | encode_delay(acknowledgement->delay)
                                                                         << 40;
    store_word(1, acknowledgement->saved_offset.get_value());
    store_word(2, acknowledgement->run_end.get_value());
  }
  store_word(0, first_word);
  if (header.segment) store_word(3, header.segment->offset.get_value());
  return data;
}

}  // namespace hst::core
