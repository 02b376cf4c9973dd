// Ownership and error reporting for OpenSSL calls.
#pragma once

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>
#include <string_view>

namespace hst {

struct OpenSslDeleter {
  void operator()(BIGNUM* object) const { BN_clear_free(object); }
  void operator()(BIO* object) const { BIO_free(object); }
  void operator()(EVP_CIPHER* object) const { EVP_CIPHER_free(object); }
  void operator()(EVP_CIPHER_CTX* object) const { EVP_CIPHER_CTX_free(object); }
  void operator()(EVP_MAC* object) const { EVP_MAC_free(object); }
  void operator()(EVP_MAC_CTX* object) const { EVP_MAC_CTX_free(object); }
  void operator()(EVP_PKEY* object) const { EVP_PKEY_free(object); }
  void operator()(GENERAL_NAMES* object) const { GENERAL_NAMES_free(object); }
  void operator()(SSL* object) const { SSL_free(object); }
  void operator()(SSL_CTX* object) const { SSL_CTX_free(object); }
  void operator()(X509* object) const { X509_free(object); }
  void operator()(STACK_OF(X509) * object) const { sk_X509_pop_free(object, X509_free); }
  void operator()(X509_EXTENSION* object) const { X509_EXTENSION_free(object); }
  void operator()(X509_STORE_CTX* object) const { X509_STORE_CTX_free(object); }
};

template <typename Object>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter>;

// Returns the oldest entry of this thread's OpenSSL error queue, and empties the queue.
std::string take_openssl_error();

// Unless `is_successful`, throws a kCredentials Error with `message` and OpenSSL's reason.
void require_success(bool is_successful, std::string_view message);

// The unread bytes of a memory BIO.
std::string_view get_contents(BIO& memory);

}  // namespace hst
