#pragma once

#include <openssl/evp.h>

#include <memory>

#include "hst/types.h"

namespace hst::bench {

// AES-128-GCM for the messages of an ordered, reliable transport that has no encryption of its own. All
// connections share one key schedule, which is the least that the cipher can cost.
class MessageCipher {
 public:
  // `sender_id` is unique for each connection and direction.
  struct Nonce {
    std::uint64_t message_index = 0;
    std::uint32_t sender_id = 0;
  };

  explicit MessageCipher(const Secret& key);

  // Both advance `nonce`. A result is valid until the next call of the same function.
  ByteView seal_message(Nonce& nonce, ByteView plaintext);
  ByteView open_message(Nonce& nonce, ByteView ciphertext);

 private:
  bool transform_message(Nonce& nonce, bool is_encrypting, ByteView input, Bytes& output);

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_;
  Bytes ciphertext_;
  Bytes plaintext_;
};

}  // namespace hst::bench
