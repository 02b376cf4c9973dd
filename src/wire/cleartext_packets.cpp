#include "wire/cleartext_packets.h"

namespace hst::core {

std::variant<CleartextPacket, DropReason> decode_cleartext_packet(ByteView datagram) {
  Reader reader(datagram);
  const std::uint64_t type = reader.read_fixed<1>();
  const std::uint64_t version = reader.read_fixed<1>();
  if (reader.is_valid() && version != kWireVersion) return DropReason::kUnsupportedVersion;
  CleartextPacket packet;
  reader.read_alternative(type, packet);
  if (!reader.is_valid()) return DropReason::kMalformed;
  return packet;
}

}  // namespace hst::core
