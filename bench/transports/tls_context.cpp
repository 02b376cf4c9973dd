#include "bench/transports/tls_context.h"

#include <cstring>

#include "bench/transports/sockets.h"
#include "hst/cluster_credentials.h"

namespace hst::bench {
namespace {

int read_ciphertext(BIO* bio, char* data, int capacity) {
  ByteView& input = static_cast<CiphertextBuffers*>(BIO_get_data(bio))->input;
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return -1;
  }
  const std::size_t size = std::min<std::size_t>(capacity, input.size());
  std::memcpy(data, input.data(), size);
  input = input.subspan(size);
  return static_cast<int>(size);
}

int write_ciphertext(BIO* bio, const char* data, int size) {
  Bytes& output = static_cast<CiphertextBuffers*>(BIO_get_data(bio))->output;
  const ByteView bytes = to_bytes({data, static_cast<std::size_t>(size)});
  output.insert(output.end(), bytes.begin(), bytes.end());
  return size;
}

int store_session(SSL* connection, SSL_SESSION* session) {
  static_cast<std::shared_ptr<SSL_SESSION>*>(SSL_get_app_data(connection))->reset(session, SSL_SESSION_free);
  return 1;
}

void free_connection(SSL* connection) {
  SSL_set_shutdown(connection, SSL_SENT_SHUTDOWN);  // Otherwise its session cannot be resumed.
  SSL_free(connection);
}

}  // namespace

std::size_t check_tls_result(const TlsConnection& connection, int result) {
  check_condition(result > 0 || SSL_get_error(connection.get(), result) == SSL_ERROR_WANT_READ, "TLS failed");
  return std::max(result, 0);
}

TlsContext::TlsContext(const TransportConfig& config, CiphertextBuffers& buffers, bool is_resumption_enabled)
    : buffers_(buffers),
      buffer_method_(BIO_meth_new(BIO_TYPE_SOURCE_SINK, "shared buffers"), BIO_meth_free),
      context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  BIO_meth_set_read(buffer_method_.get(), read_ciphertext);
  BIO_meth_set_write(buffer_method_.get(), write_ciphertext);
  BIO_meth_set_ctrl(buffer_method_.get(),
                    [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
  SSL_CTX_set_mode(context_.get(), SSL_MODE_RELEASE_BUFFERS);
  check_condition(
      SSL_CTX_set_min_proto_version(context_.get(), TLS1_3_VERSION) &&
          SSL_CTX_set_ciphersuites(context_.get(), "TLS_AES_128_GCM_SHA256") &&
          SSL_CTX_set1_groups_list(context_.get(), config.cluster.settings.key_exchange_group.c_str()),
      "cannot configure TLS 1.3");
  if (config.node != nullptr) {
    configure_server(config, is_resumption_enabled);
  } else {
    configure_client(config.cluster);
  }
}

void TlsContext::configure_server(const TransportConfig& config, bool is_resumption_enabled) {
  const std::string path = config.cluster.credentials_directory / "nodes" / (config.node->name + ".pem");
  // Every server has the same ticket keys, so a session resumes on another server.
  std::array<std::uint8_t, 80> ticket_keys{};
  const Secret secret = load_status_secret(config.cluster, "gateway-0");
  for (std::size_t index = 0; index < ticket_keys.size(); ++index)
    ticket_keys[index] = secret[index % secret.size()];
  SSL_CTX_set_session_cache_mode(context_.get(), SSL_SESS_CACHE_OFF);
  check_condition(
      SSL_CTX_use_certificate_file(context_.get(), path.c_str(), SSL_FILETYPE_PEM) &&
          SSL_CTX_use_PrivateKey_file(context_.get(), path.c_str(), SSL_FILETYPE_PEM) &&
          SSL_CTX_set_tlsext_ticket_keys(context_.get(), ticket_keys.data(), ticket_keys.size()) &&
          SSL_CTX_set_num_tickets(context_.get(), is_resumption_enabled ? 1 : 0),
      "cannot load the server's TLS credentials");
}

void TlsContext::configure_client(const ClusterConfig& cluster) {
  const std::string path = cluster.credentials_directory / "authority.pem";
  check_condition(SSL_CTX_load_verify_file(context_.get(), path.c_str()), "cannot load authority.pem");
  SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_session_cache_mode(context_.get(), SSL_SESS_CACHE_CLIENT | SSL_SESS_CACHE_NO_INTERNAL);
  SSL_CTX_sess_set_new_cb(context_.get(), store_session);
}

TlsConnection TlsContext::create_connection() {
  TlsConnection connection(SSL_new(context_.get()), free_connection);
  BIO* bio = BIO_new(buffer_method_.get());
  BIO_set_data(bio, &buffers_);
  SSL_set_bio(connection.get(), bio, bio);
  return connection;
}

TlsConnection TlsContext::create_server_connection() {
  TlsConnection connection = create_connection();
  SSL_set_accept_state(connection.get());
  return connection;
}

TlsConnection TlsContext::create_client_connection(std::uint32_t terminal_index) {
  TlsConnection connection = create_connection();
  std::shared_ptr<SSL_SESSION>& session = sessions_[terminal_index];
  SSL_set_app_data(connection.get(), &session);
  SSL_set_session(connection.get(), session.get());
  SSL_set_connect_state(connection.get());
  return connection;
}

}  // namespace hst::bench
