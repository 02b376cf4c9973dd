#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <unordered_map>

#include "bench/transports/record_layer.h"

namespace hst::bench {

using TlsConnection = std::unique_ptr<SSL, void (*)(SSL*)>;

// Returns the `result` of a call on `connection`, or 0 if the call needs more input. Throws if it failed.
std::size_t check_tls_result(const TlsConnection& connection, int result);

// TLS 1.3 with HST's cipher, key exchange group and certificates. Its connections read and write ciphertext
// in `buffers`.
class TlsContext {
 public:
  TlsContext(const TransportConfig& config, CiphertextBuffers& buffers, bool is_resumption_enabled);

  TlsConnection create_server_connection();
  // Resumes the session of the terminal's previous connection, if any.
  TlsConnection create_client_connection(std::uint32_t terminal_index);

 private:
  void configure_server(const TransportConfig& config, bool is_resumption_enabled);
  void configure_client(const ClusterConfig& cluster);
  TlsConnection create_connection();

  CiphertextBuffers& buffers_;
  std::unique_ptr<BIO_METHOD, decltype(&BIO_meth_free)> buffer_method_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
  std::unordered_map<std::uint32_t, std::shared_ptr<SSL_SESSION>> sessions_;
};

}  // namespace hst::bench
