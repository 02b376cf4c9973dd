#include "crypto/openssl.h"

#include <fmt/core.h>
#include <openssl/err.h>

#include "hst/error.h"

namespace hst {

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason ? reason : "unspecified OpenSSL error";
}

void require_success(bool is_successful, std::string_view message) {
  if (!is_successful)
    throw Error(ErrorKind::kCredentials, fmt::format("{}: {}", message, take_openssl_error()));
}

std::string_view get_contents(BIO& memory) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(&memory, &data);
  return {data, static_cast<std::size_t>(size)};
}

}  // namespace hst
