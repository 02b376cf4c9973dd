#pragma once

#include "crypto/packet_cipher.h"

namespace hst {

// AES-128-GCM with one expanded key. HST_USE_IPSEC_MB selects its implementation in aes_gcm/.
class AesGcm {
 public:
  using Key = decltype(PacketKey::key);
  using Nonce = decltype(PacketKey::iv);
  using Tag = std::array<std::uint8_t, kTagSize>;

  explicit AesGcm(const Key& key);
  ~AesGcm();

  void set_key(const Key& key);
  // Both write input.size() bytes to `output`, which may equal input.data().
  Tag encrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input, std::uint8_t* output);
  // Returns whether the message is authentic.
  [[nodiscard]] bool decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input, Tag tag,
                                     std::uint8_t* output);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace hst
