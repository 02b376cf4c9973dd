#include "crypto/packet_cipher.h"

#include <endian.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "crypto/aes_gcm.h"

namespace hst {
namespace {

std::unique_ptr<AesGcm> create_cipher(const AesGcm::Key& key) {
#ifdef HST_USE_IPSEC_MB
  if (std::unique_ptr<AesGcm> cipher = create_ipsec_mb_cipher(key)) return cipher;
#endif
  return create_openssl_cipher(key);
}

// Expands a key only when it differs from the previous packet's.
class KeyCache {
 public:
  AesGcm& get_cipher(const AesGcm::Key& key) {
    if (CRYPTO_memcmp(key.data(), key_.data(), key_.size()) != 0) {
      key_ = key;
      cipher_->set_key(key);
    }
    return *cipher_;
  }

 private:
  AesGcm::Key key_{};
  std::unique_ptr<AesGcm> cipher_ = create_cipher(key_);
};

AesGcm::Nonce make_nonce(const PacketKey& key, std::uint64_t packet_number) {
  AesGcm::Nonce nonce = key.iv;
  constexpr std::size_t kOffset = sizeof nonce - sizeof packet_number;
  std::uint64_t suffix = 0;
  std::memcpy(&suffix, &key.iv[kOffset], sizeof suffix);
  suffix ^= htobe64(packet_number);
  std::memcpy(&nonce[kOffset], &suffix, sizeof suffix);
  return nonce;
}

}  // namespace

struct PacketCipher::Context {
  KeyCache encryption;
  KeyCache decryption;
};

PacketCipher::PacketCipher() : context_(std::make_unique<Context>()) {}
PacketCipher::~PacketCipher() = default;

void PacketCipher::seal(const PacketKey& key, std::uint64_t packet_number, ByteView associated_data,
                        ByteView plaintext, std::uint8_t* output) {
  AesGcm& cipher = context_->encryption.get_cipher(key.key);
  const AesGcm::Tag tag =
      cipher.encrypt_message(make_nonce(key, packet_number), associated_data, plaintext, output);
  std::copy(tag.begin(), tag.end(), output + plaintext.size());
}

bool PacketCipher::open(const PacketKey& key, std::uint64_t packet_number, ByteView associated_data,
                        ByteView ciphertext, std::uint8_t* output) {
  HST_CHECK(ciphertext.size() >= kTagSize, "ciphertext size={} is less than the tag size", ciphertext.size());
  AesGcm::Tag tag;
  std::copy_n(ciphertext.end() - kTagSize, kTagSize, tag.begin());
  AesGcm& cipher = context_->decryption.get_cipher(key.key);
  return cipher.decrypt_message(make_nonce(key, packet_number), associated_data,
                                ciphertext.first(ciphertext.size() - kTagSize), tag, output);
}

}  // namespace hst
