// The input is a datagram.
#include "tests/fuzz/round_trip.h"
#include "wire/cleartext_packets.h"

namespace hst::core {
namespace {

std::optional<Bytes> transcode_header(ByteView datagram) {
  Reader reader(datagram);
  const ExpansionBase base{PacketNumber{0xfff0}, StreamOffset{3}, StreamOffset{0xffff'fff0},
                           PacketNumber{1 << 20}};
  const PacketHeader header = decode_header(reader, base);
  if (!reader.is_valid()) return std::nullopt;
  HST_CHECK(decode_destination(datagram) == header.destination, "the two decoders disagree on route={}",
            header.destination.route);
  Bytes encoding(header.get_size());
  Writer writer(encoding);
  encode_header(header, writer);
  return encoding;
}

std::optional<Bytes> transcode_cleartext_packet(ByteView datagram) {
  const auto result = decode_cleartext_packet(datagram);
  if (std::holds_alternative<DropReason>(result)) return std::nullopt;
  return std::visit([](const auto& packet) { return encode_cleartext_packet(packet); },
                    std::get<CleartextPacket>(result));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView datagram(data, std::min(size, kBaseDatagramSize));
  check_round_trip(datagram, is_protected_packet(datagram) ? transcode_header : transcode_cleartext_packet);
  return 0;
}

}  // namespace hst::core
