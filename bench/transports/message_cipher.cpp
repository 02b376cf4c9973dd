#include "bench/transports/message_cipher.h"

#include "bench/transports/sockets.h"

namespace hst::bench {

constexpr std::size_t kTagSize = 16;

MessageCipher::MessageCipher(const Secret& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  check_condition(EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_gcm(), key.data(), nullptr, nullptr),
                  "cannot initialize AES-128-GCM");
}

ByteView MessageCipher::seal_message(Nonce& nonce, ByteView plaintext) {
  ciphertext_.resize(plaintext.size() + kTagSize);
  int size = 0;
  check_condition(
      transform_message(nonce, true, plaintext, ciphertext_) &&
          EVP_CipherFinal_ex(context_.get(), nullptr, &size) &&
          EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, kTagSize, &ciphertext_[plaintext.size()]),
      "cannot encrypt a message");
  return ciphertext_;
}

ByteView MessageCipher::open_message(Nonce& nonce, ByteView ciphertext) {
  check_condition(ciphertext.size() >= kTagSize, "a message is shorter than its authentication tag");
  plaintext_.resize(ciphertext.size() - kTagSize);
  auto* tag = const_cast<std::uint8_t*>(&ciphertext[plaintext_.size()]);
  int size = 0;
  check_condition(transform_message(nonce, false, ciphertext.first(plaintext_.size()), plaintext_) &&
                      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, kTagSize, tag) &&
                      EVP_CipherFinal_ex(context_.get(), nullptr, &size),
                  "a message failed authentication");
  return plaintext_;
}

bool MessageCipher::transform_message(Nonce& nonce, bool is_encrypting, ByteView input, Bytes& output) {
  ++nonce.message_index;
  int size = 0;
  return EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, reinterpret_cast<std::uint8_t*>(&nonce),
                            is_encrypting, nullptr) &&
         EVP_CipherUpdate(context_.get(), output.data(), &size, input.data(), static_cast<int>(input.size()));
}

}  // namespace hst::bench
