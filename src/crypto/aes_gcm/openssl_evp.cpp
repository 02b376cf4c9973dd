#include <openssl/core_names.h>

#include "base/check.h"
#include "crypto/aes_gcm.h"
#include "crypto/openssl.h"

namespace hst {
namespace {

enum class Operation : int { kDecrypt = 0, kEncrypt = 1 };

bool process_bytes(EVP_CIPHER_CTX* context, ByteView input, std::uint8_t* output) {
  int output_size = 0;
  return input.empty() ||
         EVP_CipherUpdate(context, output, &output_size, input.data(), static_cast<int>(input.size())) == 1;
}

void process_message(EVP_CIPHER_CTX* context, Operation operation, const AesGcm::Nonce& nonce,
                     ByteView associated_data, ByteView input, std::uint8_t* output) {
  HST_CHECK(EVP_CipherInit_ex2(context, nullptr, nullptr, nonce.data(), static_cast<int>(operation),
                               nullptr) == 1 &&
                process_bytes(context, associated_data, nullptr) && process_bytes(context, input, output),
            "AES-128-GCM failed: {}", take_openssl_error());
}

bool finish_message(EVP_CIPHER_CTX* context) {
  std::uint8_t unused_output[EVP_MAX_BLOCK_LENGTH];  // GCM buffers no input.
  int output_size = 0;
  return EVP_CipherFinal_ex(context, unused_output, &output_size) == 1;
}

std::array<OSSL_PARAM, 2> make_tag_parameters(AesGcm::Tag& tag) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag.data(), tag.size()), OSSL_PARAM_END}};
}

class OpenSslCipher final : public AesGcm {
 public:
  explicit OpenSslCipher(const Key& key) {
    const OpenSslPointer<EVP_CIPHER> algorithm{EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr)};
    require_success(
        context_ && algorithm &&
            EVP_EncryptInit_ex2(context_.get(), algorithm.get(), key.data(), nullptr, nullptr) == 1,
        "AES-128-GCM is unavailable");
  }

  void set_key(const Key& key) override {
    HST_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, key.data(), nullptr, /*enc=*/-1, nullptr) == 1,
              "cannot set the AES-128-GCM key: {}", take_openssl_error());
  }

  Tag encrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input,
                      std::uint8_t* output) override {
    EVP_CIPHER_CTX* context = context_.get();
    process_message(context, Operation::kEncrypt, nonce, associated_data, input, output);
    Tag tag{};
    HST_CHECK(
        finish_message(context) && EVP_CIPHER_CTX_get_params(context, make_tag_parameters(tag).data()) == 1,
        "AES-128-GCM produced no tag: {}", take_openssl_error());
    return tag;
  }

  bool decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input, Tag tag,
                       std::uint8_t* output) override {
    EVP_CIPHER_CTX* context = context_.get();
    process_message(context, Operation::kDecrypt, nonce, associated_data, input, output);
    return EVP_CIPHER_CTX_set_params(context, make_tag_parameters(tag).data()) == 1 &&
           finish_message(context);
  }

 private:
  OpenSslPointer<EVP_CIPHER_CTX> context_{EVP_CIPHER_CTX_new()};
};

}  // namespace

std::unique_ptr<AesGcm> create_openssl_cipher(const AesGcm::Key& key) {
  return std::make_unique<OpenSslCipher>(key);
}

}  // namespace hst
