#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <unordered_map>

#include "bench/transports/transport.h"

namespace hst::bench {

using TlsConnection = std::unique_ptr<SSL, void (*)(SSL*)>;

// TLS 1.3 with HST's cipher, key exchange group and certificates. Its connections read and write ciphertext
// in the two shared buffers, so that any number of records takes one system call.
class TlsContext {
 public:
  TlsContext(const TransportConfig& config, bool is_resumption_enabled);

  TlsConnection create_server_connection();
  // Resumes the session of the terminal's previous connection, if any.
  TlsConnection create_client_connection(std::uint32_t terminal_index);
  bool has_session(std::uint32_t terminal_index) const { return sessions_.contains(terminal_index); }

  ByteView ciphertext_input;
  Bytes ciphertext_output;

 private:
  void configure_server(const TransportConfig& config, bool is_resumption_enabled);
  void configure_client(const ClusterConfig& cluster);
  TlsConnection create_connection();

  std::unique_ptr<BIO_METHOD, decltype(&BIO_meth_free)> buffer_method_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
  std::unordered_map<std::uint32_t, std::shared_ptr<SSL_SESSION>> sessions_;
};

}  // namespace hst::bench
