#pragma once

#include "crypto/packet_cipher.h"

namespace hst {

// AES-128-GCM with one expanded key. The implementations are in aes_gcm/.
class AesGcm {
 public:
  using Key = decltype(PacketKey::key);
  using Nonce = decltype(PacketKey::iv);
  using Tag = std::array<std::uint8_t, kTagSize>;

  virtual ~AesGcm() = default;

  virtual void set_key(const Key& key) = 0;
  // Both write input.size() bytes to `output`, which may equal input.data().
  virtual Tag encrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input,
                              std::uint8_t* output) = 0;
  // Returns whether the message is authentic.
  [[nodiscard]] virtual bool decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input,
                                             Tag tag, std::uint8_t* output) = 0;
};

// Works on every processor.
std::unique_ptr<AesGcm> create_openssl_cipher(const AesGcm::Key& key);
// Exists only with HST_USE_IPSEC_MB. Returns null if ipsec-mb does not support this processor.
std::unique_ptr<AesGcm> create_ipsec_mb_cipher(const AesGcm::Key& key);

}  // namespace hst
