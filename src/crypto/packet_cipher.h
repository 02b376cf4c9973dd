#pragma once

#include <array>
#include <memory>

#include "hst/types.h"

namespace hst {

inline constexpr std::size_t kTagSize = 16;

// Protects one direction of one epoch. The nonce is `iv` XOR the packet number.
struct PacketKey {
  std::array<std::uint8_t, 16> key{};
  std::array<std::uint8_t, 12> iv{};
};

// AES-128-GCM for all connections of one Endpoint, so that a connection stores no expanded key.
class PacketCipher {
 public:
  PacketCipher();
  ~PacketCipher();
  PacketCipher(const PacketCipher&) = delete;
  PacketCipher& operator=(const PacketCipher&) = delete;

  // Writes plaintext.size() + kTagSize bytes to `output`, which may equal plaintext.data().
  void seal(const PacketKey& key, std::uint64_t packet_number, ByteView associated_data, ByteView plaintext,
            std::uint8_t* output);
  // Writes ciphertext.size() - kTagSize bytes to `output` and returns whether they are authentic. Requires
  // ciphertext.size() >= kTagSize.
  [[nodiscard]] bool open(const PacketKey& key, std::uint64_t packet_number, ByteView associated_data,
                          ByteView ciphertext, std::uint8_t* output);

 private:
  struct Context;
  std::unique_ptr<Context> context_;
};

}  // namespace hst
