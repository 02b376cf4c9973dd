#include "controller/record_authenticator.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <numeric>

#include "support/errors.h"

namespace hst::controller {

RecordAuthenticator::RecordAuthenticator(const Secret& secret) {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> algorithm{EVP_MAC_fetch(nullptr, "HMAC", nullptr),
                                                                    EVP_MAC_free};
  if (algorithm) context_.reset(EVP_MAC_CTX_new(algorithm.get()), EVP_MAC_CTX_free);
  std::string digest_name = "SHA256";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  if (!context_ || EVP_MAC_init(context_.get(), secret.data(), secret.size(), parameters) != 1)
    throw Error(ErrorKind::kSystem, "OpenSSL has no HMAC-SHA-256");
}

std::uint64_t RecordAuthenticator::compute_tag(std::string_view key, const Record& record) const {
  const std::string message = fmt::format("{} {} {} {}{}", record.origin.term_id, record.origin.number,
                                          key.size(), key, record.value);
  Secret code{};
  if (EVP_MAC_init(context_.get(), nullptr, 0, nullptr) != 1 ||
      EVP_MAC_update(context_.get(), to_bytes(message).data(), message.size()) != 1 ||
      EVP_MAC_final(context_.get(), code.data(), nullptr, code.size()) != 1) {
    throw Error(ErrorKind::kSystem, "OpenSSL could not compute HMAC-SHA-256");
  }
  return std::accumulate(code.begin(), code.begin() + sizeof(std::uint64_t), std::uint64_t{0},
                         [](std::uint64_t tag, std::uint8_t byte) { return tag << 8 | byte; });
}

}  // namespace hst::controller
