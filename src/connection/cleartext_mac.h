// The MAC that ends every cleartext packet.
#pragma once

#include "crypto/key_schedule.h"
#include "wire/cleartext_packets.h"

namespace hst::core {

// Handshake and retry packets have no secret yet. Under this key their MAC only detects corruption.
inline constexpr Secret kPublicMacKey{};

// The bytes that the packet's MAC covers.
Bytes encode_without_mac(const WireMessage auto& packet) {
  Bytes bytes = encode_cleartext_packet(packet);
  bytes.resize(bytes.size() - sizeof packet.mac);
  return bytes;
}

Bytes encode_with_mac(const Secret& key, WireMessage auto packet) {
  packet.mac = compute_mac(key, encode_without_mac(packet));
  return encode_cleartext_packet(packet);
}

bool has_valid_mac(const Secret& key, const WireMessage auto& packet) {
  return verify_mac(key, encode_without_mac(packet), packet.mac);
}

}  // namespace hst::core
