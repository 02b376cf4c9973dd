#include "runtime/jwt_key.h"

#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "hst/types.h"
#include "support/errors.h"

namespace hst::runtime {
namespace {

constexpr int kMinRsaBitCount = 2048;

// Other curves have the same sizes.
bool has_supported_curve(const EVP_PKEY& key) {
  char name[64] = "";
  EVP_PKEY_get_group_name(&key, name, sizeof name, nullptr);
  return std::string_view{name} == SN_X9_62_prime256v1 || std::string_view{name} == SN_secp384r1;
}

// A token has the two integers of an ECDSA signature side by side, and OpenSSL takes them in DER.
Bytes encode_ecdsa_signature(ByteView signature) {
  const int size = static_cast<int>(signature.size() / 2);
  const std::unique_ptr<ECDSA_SIG, decltype(&ECDSA_SIG_free)> integers{ECDSA_SIG_new(), ECDSA_SIG_free};
  if (!integers || ECDSA_SIG_set0(integers.get(), BN_bin2bn(signature.data(), size, nullptr),
                                  BN_bin2bn(signature.data() + size, size, nullptr)) != 1) {
    throw std::bad_alloc();
  }
  Bytes encoded(i2d_ECDSA_SIG(integers.get(), nullptr));
  std::uint8_t* output = encoded.data();
  i2d_ECDSA_SIG(integers.get(), &output);
  return encoded;
}

}  // namespace

JwtKey::JwtKey(const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input{BIO_new_mem_buf(pem.c_str(), -1), BIO_free};
  key_.reset(PEM_read_bio_PUBKEY(input.get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  const int type = key_ ? EVP_PKEY_get_id(key_.get()) : EVP_PKEY_NONE;
  const int bit_count = key_ ? EVP_PKEY_get_bits(key_.get()) : 0;
  if (type == EVP_PKEY_EC && has_supported_curve(*key_)) {
    coordinate_size_ = bit_count / 8;
  } else if (type != EVP_PKEY_RSA || bit_count < kMinRsaBitCount) {
    throw_invalid_input(
        "jwt-keys.pem must have only PUBLIC KEY blocks: P-256, P-384, or RSA of at least {} bits",
        kMinRsaBitCount);
  }
  digest_ = bit_count == 384 ? EVP_sha384() : EVP_sha256();
}

bool JwtKey::check_signature(std::string_view text, std::string_view signature) const {
  if (coordinate_size_ > 0 && signature.size() != 2 * coordinate_size_) return false;
  const Bytes encoded = coordinate_size_ > 0 ? encode_ecdsa_signature(to_bytes(signature))
                                             : Bytes(signature.begin(), signature.end());
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  const bool is_valid =
      context && EVP_DigestVerifyInit(context.get(), nullptr, digest_, nullptr, key_.get()) == 1 &&
      EVP_DigestVerify(context.get(), encoded.data(), encoded.size(), to_bytes(text).data(), text.size()) ==
          1;
  ERR_clear_error();
  return is_valid;
}

}  // namespace hst::runtime
