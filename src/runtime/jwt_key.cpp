#include "runtime/jwt_key.h"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "hst/types.h"
#include "support/errors.h"

namespace hst::runtime {
namespace {

constexpr int kMinRsaBitCount = 2048;
constexpr std::string_view kPemBegin = "-----BEGIN ";

// Returns the parameter `name` of `key` in big-endian order, padded to `min_size` bytes.
Bytes read_key_integer(const EVP_PKEY& key, const char* name, int min_size = 0) {
  BIGNUM* integer = nullptr;
  if (EVP_PKEY_get_bn_param(&key, name, &integer) != 1) throw std::bad_alloc();
  const std::unique_ptr<BIGNUM, decltype(&BN_free)> owner{integer, BN_free};
  Bytes bytes(std::max(BN_num_bytes(integer), min_size));
  BN_bn2binpad(integer, bytes.data(), static_cast<int>(bytes.size()));
  return bytes;
}

// Returns null if `key` is too short.
cjose_jwk_t* convert_rsa_key(const EVP_PKEY& key) {
  if (EVP_PKEY_get_bits(&key) < kMinRsaBitCount) return nullptr;
  Bytes exponent = read_key_integer(key, OSSL_PKEY_PARAM_RSA_E);
  Bytes modulus = read_key_integer(key, OSSL_PKEY_PARAM_RSA_N);
  const cjose_jwk_rsa_keyspec parameters{
      .e = exponent.data(), .elen = exponent.size(), .n = modulus.data(), .nlen = modulus.size()};
  return cjose_jwk_create_RSA_spec(&parameters, nullptr);
}

// Returns null for an unsupported curve.
cjose_jwk_t* convert_ec_key(const EVP_PKEY& key) {
  char curve_name[64] = "";
  EVP_PKEY_get_group_name(&key, curve_name, sizeof curve_name, nullptr);
  const int curve = OBJ_sn2nid(curve_name);
  if (curve != CJOSE_JWK_EC_P_256 && curve != CJOSE_JWK_EC_P_384) return nullptr;
  const int coordinate_size = EVP_PKEY_get_bits(&key) / 8;
  Bytes x = read_key_integer(key, OSSL_PKEY_PARAM_EC_PUB_X, coordinate_size);
  Bytes y = read_key_integer(key, OSSL_PKEY_PARAM_EC_PUB_Y, coordinate_size);
  const cjose_jwk_ec_keyspec parameters{.crv = static_cast<cjose_jwk_ec_curve>(curve),
                                        .x = x.data(),
                                        .xlen = x.size(),
                                        .y = y.data(),
                                        .ylen = y.size()};
  return cjose_jwk_create_EC_spec(&parameters, nullptr);
}

}  // namespace

JwtKey::JwtKey(const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input{BIO_new_mem_buf(pem.c_str(), -1), BIO_free};
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key{
      PEM_read_bio_PUBKEY(input.get(), nullptr, nullptr, nullptr), EVP_PKEY_free};
  const int type = key ? EVP_PKEY_get_id(key.get()) : EVP_PKEY_NONE;
  if (type == EVP_PKEY_RSA) {
    key_.reset(convert_rsa_key(*key), cjose_jwk_release);
    algorithm_ = CJOSE_HDR_ALG_RS256;
    signature_size_ = EVP_PKEY_get_size(key.get());
  } else if (type == EVP_PKEY_EC) {
    key_.reset(convert_ec_key(*key), cjose_jwk_release);
    algorithm_ = EVP_PKEY_get_bits(key.get()) == 256 ? CJOSE_HDR_ALG_ES256 : CJOSE_HDR_ALG_ES384;
    signature_size_ = 2 * EVP_PKEY_get_bits(key.get()) / 8;
  }
  // OpenSSL reads one key, and ignores every other block.
  if (!key_ || pem.find(kPemBegin) != pem.rfind(kPemBegin)) {
    throw_invalid_input(
        "jwt-keys.pem must have only PUBLIC KEY blocks: P-256, P-384, or RSA of at least {} bits",
        kMinRsaBitCount);
  }
}

bool JwtKey::check_signature(cjose_jws_t& token, std::size_t signature_size) const {
  // RFC 7518, section 3.4. cjose splits an ECDSA signature of any size in half.
  if (signature_size != signature_size_) return false;
  const char* algorithm = cjose_header_get(cjose_jws_get_protected(&token), CJOSE_HDR_ALG, nullptr);
  const bool is_valid =
      algorithm != nullptr && algorithm == algorithm_ && cjose_jws_verify(&token, key_.get(), nullptr);
  ERR_clear_error();
  return is_valid;
}

}  // namespace hst::runtime
