#include "bench/transports/sockets.h"
#include "bench/transports/tls_context.h"

namespace hst::bench {
namespace {

class TlsRecordLayer final : public RecordLayer {
 public:
  TlsRecordLayer(const CiphertextBuffers& buffers, TlsConnection connection)
      : buffers_(buffers),
        connection_(std::move(connection)),
        must_resume_(SSL_get_session(connection_.get()) != nullptr) {}

  bool continue_handshake() override {
    if (check_tls_result(connection_, SSL_do_handshake(connection_.get())) == 0) return false;
    check_condition(!must_resume_ || SSL_session_reused(connection_.get()), "a TLS session was not resumed");
    return true;
  }

  std::size_t decrypt_input(MutableByteView plaintext) override {
    std::size_t size = 0;
    while (!buffers_.input.empty()) {
      const int capacity = static_cast<int>(plaintext.size() - size);
      size += check_tls_result(connection_, SSL_read(connection_.get(), &plaintext[size], capacity));
    }
    return size;
  }

  void encrypt_output(ByteView plaintext) override {
    check_condition(SSL_write(connection_.get(), plaintext.data(), static_cast<int>(plaintext.size())) > 0,
                    "SSL_write failed");
  }

 private:
  const CiphertextBuffers& buffers_;
  TlsConnection connection_;
  bool must_resume_;
};

class TlsFactory final : public RecordLayerFactory {
 public:
  TlsFactory(const TransportConfig& config, bool is_resumption_enabled)
      : tls_(config, buffers, is_resumption_enabled) {}

  std::unique_ptr<RecordLayer> create_server_layer() override {
    return std::make_unique<TlsRecordLayer>(buffers, tls_.create_server_connection());
  }

  std::unique_ptr<RecordLayer> create_client_layer(std::uint32_t terminal_index,
                                                   const SocketAddress&) override {
    return std::make_unique<TlsRecordLayer>(buffers, tls_.create_client_connection(terminal_index));
  }

 private:
  TlsContext tls_;
};

}  // namespace

std::unique_ptr<RecordLayerFactory> create_tls_factory(const TransportConfig& config,
                                                       bool is_resumption_enabled) {
  return std::make_unique<TlsFactory>(config, is_resumption_enabled);
}

}  // namespace hst::bench
