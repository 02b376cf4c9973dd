#include "metadata/etcd_connection.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <httplib.h>
#include <openssl/err.h>

#include <csignal>
#include <regex>
#include <thread>

namespace hst {
namespace {

constexpr std::chrono::milliseconds kMinRequestTimeout{1000};
constexpr std::chrono::milliseconds kMaxRequestTimeout{8000};
constexpr std::chrono::milliseconds kRetryDelay{100};
constexpr int kHttpOk = 200;
constexpr int kHttpNotFound = 404;
constexpr int kHttpPort = 80;
constexpr int kHttpsPort = 443;

[[noreturn]] void throw_etcd_error(std::string_view problem) {
  throw Error(ErrorKind::kSystem, fmt::format("etcd: {}", problem));
}

// A verification callback. Like a DNS name, an IP address may be the common name of a certificate that has no
// alternative names.
int accept_address_as_common_name(int is_valid, X509_STORE_CTX* chain) {
  X509* certificate = X509_STORE_CTX_get0_cert(chain);
  if (is_valid == 1 || X509_STORE_CTX_get_error(chain) != X509_V_ERR_IP_ADDRESS_MISMATCH ||
      X509_get_ext_by_NID(certificate, NID_subject_alt_name, -1) != -1) {
    return is_valid;
  }
  const auto* ssl =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(chain, SSL_get_ex_data_X509_STORE_CTX_idx()));
  return X509_check_host(certificate, SSL_get_servername(ssl, TLSEXT_NAMETYPE_host_name), 0,
                         X509_CHECK_FLAG_NO_WILDCARDS, nullptr) == 1;
}

// Makes OpenSSL fail the handshake unless the server has a valid certificate for `host`.
void require_server_certificate(SSL_CTX* context, const std::filesystem::path& authority_file,
                                const std::string& host) {
  const int load_result = authority_file.empty() ? SSL_CTX_set_default_verify_paths(context)
                                                 : SSL_CTX_load_verify_file(context, authority_file.c_str());
  if (load_result != 1) throw_etcd_error("cannot use authority_file=" + authority_file.string());
  X509_VERIFY_PARAM* parameters = SSL_CTX_get0_param(context);
  if (X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) != 1 &&
      X509_VERIFY_PARAM_set1_host(parameters, host.data(), host.size()) != 1) {
    throw_etcd_error(fmt::format("invalid host name {:?}", host));
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, accept_address_as_common_name);
}

std::unique_ptr<httplib::ClientImpl> create_tls_client(const EtcdConfig& config, const std::string& host,
                                                       int port) {
  auto client = std::make_unique<httplib::SSLClient>(host, port, config.certificate_file.string(),
                                                     config.key_file.string());
  SSL_CTX* context = client->ssl_context();
  // cpp-httplib loads no intermediate certificates.
  if (!client->is_valid() ||
      (!config.certificate_file.empty() &&
       SSL_CTX_use_certificate_chain_file(context, config.certificate_file.c_str()) != 1)) {
    throw_etcd_error(fmt::format("cannot use certificate_file={} and key_file={}",
                                 config.certificate_file.string(), config.key_file.string()));
  }
  // Its own check lets the common name overrule the alternative names, and reads 16 bytes of a 4-byte
  // address.
  client->enable_server_certificate_verification(false);
  static_assert(std::string_view{CPPHTTPLIB_VERSION} < "0.31",
                "later versions would disable OpenSSL's check too");
  require_server_certificate(context, config.authority_file, host);
  return client;
}

// cpp-httplib's own URL parser takes an IPv6 address with a letter in it for a host name.
std::unique_ptr<httplib::ClientImpl> create_http_client(const EtcdConfig& config,
                                                        const std::string& endpoint) {
  static const std::regex kUrlPattern{R"(http(s)?://(?:\[(.+)\]|([^:/]+))(?::(\d{1,5}))?)"};
  std::smatch match;
  if (!std::regex_match(endpoint, match, kUrlPattern))
    throw_etcd_error(fmt::format("expected an endpoint of the form https://HOST:PORT, found {:?}", endpoint));
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  const bool uses_tls = match[1].matched;
  const std::string host = match[2].matched ? match[2] : match[3];
  const int port = match[4].matched ? std::stoi(match[4]) : uses_tls ? kHttpsPort : kHttpPort;
  auto client =
      uses_tls ? create_tls_client(config, host, port) : std::make_unique<httplib::ClientImpl>(host, port);
  client->set_tcp_nodelay(true);
  client->set_keep_alive(true);
  // Makes a member that is cut off from its leader fail at once instead of timing out.
  client->set_default_headers({{"Grpc-Metadata-Hasleader", "true"}});
  return client;
}

void set_timeouts(httplib::ClientImpl& client, std::chrono::milliseconds timeout) {
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
}

std::string describe_failure(const std::string& endpoint, const httplib::Result& result) {
  if (result && result->status == kHttpNotFound) {
    return fmt::format(
        "{}: HTTP status 404: the v3 JSON gateway is disabled; add \"enable-grpc-gateway: true\" to etcd's "
        "configuration file",
        endpoint);
  }
  if (result) return fmt::format("{}: HTTP status {}: {:.200}", endpoint, result->status, result->body);
  const char* tls_error =
      result.error() == httplib::Error::SSLConnection ? ERR_reason_error_string(ERR_peek_error()) : nullptr;
  ERR_clear_error();
  return fmt::format("{}: request failed ({})", endpoint,
                     tls_error != nullptr ? tls_error : to_string(result.error()));
}

}  // namespace

std::string encode_etcd_bytes(const std::string& bytes) { return absl::Base64Escape(bytes); }

std::string decode_etcd_bytes(const nlohmann::json& object, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes))
    throw_etcd_error("invalid Base64 in a response");
  return bytes;
}

nlohmann::json make_etcd_range(const std::string& prefix, const std::string& first_key) {
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  ++end.back();
  return {{"key", encode_etcd_bytes(std::max(prefix, first_key))}, {"range_end", encode_etcd_bytes(end)}};
}

std::optional<EtcdPeerView> query_etcd_peer(const EtcdConfig& config, const std::string& peer_url) {
  const auto client = create_http_client(config, peer_url);
  set_timeouts(*client, kMinRequestTimeout);
  const httplib::Result result = client->Get("/members");
  ERR_clear_error();
  if (!result || result->status != kHttpOk) return std::nullopt;
  return EtcdPeerView{std::stoull(result->get_header_value("X-Etcd-Cluster-ID"), nullptr, 16),
                      nlohmann::json::parse(result->body)};
}

EtcdConnection::EtcdConnection(EtcdConfig config)
    : config_(std::move(config)), request_timeout_(kMinRequestTimeout) {}

EtcdConnection::~EtcdConnection() = default;

nlohmann::json EtcdConnection::post_request(const std::string& path, const nlohmann::json& request) {
  std::this_thread::sleep_until(next_request_time_);
  const std::string body = request.dump();
  std::string failures;
  bool has_timed_out = false;
  for (std::size_t attempt = 0; attempt < config_.endpoints.size(); ++attempt, ++failure_count_) {
    const std::string& endpoint = config_.endpoints[failure_count_ % config_.endpoints.size()];
    if (!client_) client_ = create_http_client(config_, endpoint);
    set_timeouts(*client_, request_timeout_);
    const auto start_time = std::chrono::steady_clock::now();
    const httplib::Result result = client_->Post(path, body, "application/json");
    const auto duration =
        std::chrono::ceil<std::chrono::milliseconds>(std::chrono::steady_clock::now() - start_time);
    if (result && result->status == kHttpOk) {
      request_timeout_ = std::clamp(4 * duration, kMinRequestTimeout, kMaxRequestTimeout);
      return nlohmann::json::parse(result->body);
    }
    has_timed_out |= duration >= request_timeout_;
    failures += (failures.empty() ? "" : "; ") + describe_failure(endpoint, result);
    client_.reset();
  }
  if (has_timed_out) request_timeout_ = std::min(2 * request_timeout_, kMaxRequestTimeout);
  next_request_time_ = std::chrono::steady_clock::now() + kRetryDelay;
  throw_etcd_error(failures);
}

}  // namespace hst
