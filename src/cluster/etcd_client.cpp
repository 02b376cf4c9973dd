#include "cluster/etcd_client.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <httplib.h>
#include <openssl/err.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <random>
#include <regex>

namespace hst {
namespace {

using Json = nlohmann::json;

constexpr std::chrono::seconds kRequestTimeout{2};
// An idle watch is reopened after this long, because a paused or unreachable member looks the same. The JSON
// gateway cannot request progress on an open watch.
constexpr std::chrono::seconds kWatchIdleTimeout{3};
constexpr std::size_t kMaxTransactionSize = 128;  // etcd's default limit.
// Every transaction writes its ID here. A deleted key has no mod_revision, so only this one shows all
// changes.
constexpr const char* kLastTransactionKey = "last-transaction";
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
  const bool uses_tls = match[1].matched;
  const std::string host = match[2].matched ? match[2] : match[3];
  const int port = match[4].matched ? std::stoi(match[4]) : uses_tls ? kHttpsPort : kHttpPort;
  auto client =
      uses_tls ? create_tls_client(config, host, port) : std::make_unique<httplib::ClientImpl>(host, port);
  client->set_connection_timeout(kRequestTimeout);
  client->set_read_timeout(kRequestTimeout);
  client->set_write_timeout(kRequestTimeout);
  client->set_tcp_nodelay(true);
  // Makes a member that is cut off from its leader fail instead of serving a watch without events.
  client->set_default_headers({{"Grpc-Metadata-Hasleader", "true"}});
  return client;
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

// The gateway encodes bytes as Base64 and 64-bit integers as strings, and omits empty and zero fields.
std::string decode_bytes(const Json& object, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes))
    throw_etcd_error("invalid Base64 in a response");
  return bytes;
}

std::int64_t decode_integer(const Json& object, const char* field) {
  return std::stoll(object.value(field, "0"));
}

// Requires `prefix` to end with '/'.
Json make_key_range(const std::string& prefix) {
  std::string end = prefix;
  ++end.back();
  return {{"key", absl::Base64Escape(prefix)}, {"range_end", absl::Base64Escape(end)}};
}

// It applies `values`, whose keys are absolute, unless one of them was written after `revision`. Otherwise it
// reads `failure_key`.
Json make_transaction(const std::map<std::string, std::string>& values, std::int64_t revision,
                      const std::string& failure_key) {
  Json transaction;
  for (const auto& [key, value] : values) {
    Json operation{{"key", absl::Base64Escape(key)}};
    transaction["compare"].push_back({{"key", operation["key"]},
                                      {"target", "MOD"},
                                      {"result", "LESS"},
                                      {"mod_revision", std::to_string(revision + 1)}});
    if (!value.empty()) operation["value"] = absl::Base64Escape(value);
    transaction["success"].push_back({{value.empty() ? "request_delete_range" : "request_put", operation}});
  }
  transaction["failure"].push_back({{"request_range", {{"key", absl::Base64Escape(failure_key)}}}});
  return transaction;
}

// Returns whether `snapshot` changed.
bool apply_watch_response(const Json& response, std::size_t prefix_size, EtcdSnapshot& snapshot) {
  // etcd cancels a watch whose start revision it has compacted.
  if (!response.contains("result") || response["result"].value("canceled", false)) {
    throw_etcd_error("watch ended: " + response.dump());
  }
  const Json& result = response["result"];
  if (result.value("created", false) && decode_integer(result.at("header"), "revision") < snapshot.revision) {
    throw_etcd_error(fmt::format("the member is behind revision {}, as after a restore", snapshot.revision));
  }
  if (!result.contains("events")) return false;
  const std::int64_t previous_revision = snapshot.revision;
  for (const Json& event : result["events"]) {
    const Json& entry = event.at("kv");
    const std::string key = decode_bytes(entry, "key").substr(prefix_size);
    if (event.value("type", "PUT") == "DELETE") {
      snapshot.values.erase(key);
    } else {
      snapshot.values[key] = decode_bytes(entry, "value");
    }
    snapshot.revision = decode_integer(entry, "mod_revision");
  }
  return snapshot.revision > previous_revision;
}

}  // namespace

// A random first endpoint spreads the nodes' watches over the members.
EtcdClient::EtcdClient(EtcdConfig config)
    : config_(std::move(config)), endpoint_index_(std::random_device{}()) {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes to sockets without MSG_NOSIGNAL.
}

std::string EtcdClient::post_request(const std::string& path, const std::string& body) {
  std::string failures;
  for (std::size_t attempt = 0; attempt < config_.endpoints.size(); ++attempt, ++endpoint_index_) {
    httplib::Result result =
        create_http_client(config_, get_endpoint())->Post(path, body, "application/json");
    if (result && result->status == kHttpOk) return std::move(result->body);
    failures += (failures.empty() ? "" : "; ") + describe_failure(get_endpoint(), result);
  }
  throw_etcd_error(failures);
}

EtcdSnapshot EtcdClient::read_snapshot() {
  Json response = Json::parse(post_request("/v3/kv/range", make_key_range(config_.prefix).dump()));
  EtcdSnapshot snapshot{.revision = decode_integer(response.at("header"), "revision")};
  for (const Json& entry : response["kvs"]) {
    snapshot.values[decode_bytes(entry, "key").substr(config_.prefix.size())] = decode_bytes(entry, "value");
  }
  return snapshot;
}

std::int64_t EtcdClient::write_values(const std::map<std::string, std::string>& values) {
  std::int64_t revision = 0;
  for (auto entry = values.begin(); entry != values.end();) {
    std::map<std::string, std::string> batch;
    for (; entry != values.end() && batch.size() + 1 < kMaxTransactionSize; ++entry)
      batch[config_.prefix + entry->first] = entry->second;
    while ((revision = try_transaction(batch)) == 0) continue;
  }
  return revision;
}

std::int64_t EtcdClient::try_transaction(std::map<std::string, std::string> values) {
  const std::string id_key = config_.prefix + kLastTransactionKey;
  std::random_device random;
  const std::string id = values[id_key] = fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
  const Json range =
      Json::parse(post_request("/v3/kv/range", Json{{"key", absl::Base64Escape(id_key)}}.dump()));
  const Json transaction = make_transaction(values, decode_integer(range.at("header"), "revision"), id_key);
  const std::size_t first_endpoint_index = endpoint_index_;
  Json response = Json::parse(post_request("/v3/kv/txn", transaction.dump()));
  if (response.value("succeeded", false)) return decode_integer(response.at("header"), "revision");
  const bool was_repeated = endpoint_index_ != first_endpoint_index;
  if (!was_repeated) return 0;
  const Json& last_transaction = response["responses"][0]["response_range"]["kvs"][0];
  if (last_transaction.is_object() && decode_bytes(last_transaction, "value") == id)
    return decode_integer(last_transaction, "mod_revision");
  throw_etcd_error(
      "a write's outcome is unknown, and the directory has changed since; check it, and repeat the command "
      "if necessary");
}

void EtcdClient::watch_changes(EtcdSnapshot& snapshot, const std::stop_token& stop,
                               const std::function<void()>& change_callback) {
  Json range = make_key_range(config_.prefix);
  // etcd 3.4.23 omits a deletion at the start revision if it compacted exactly there (etcd-io/etcd#18089).
  // Starting at the last applied revision turns that case into a cancellation.
  range["start_revision"] = std::to_string(snapshot.revision);
  httplib::Request request;
  request.method = "POST";
  request.path = "/v3/watch";
  request.body = Json{{"create_request", range}}.dump();

  std::string buffer;
  bool has_response = false;
  std::exception_ptr failure;  // cpp-httplib does not release its socket if a callback throws.
  request.content_receiver = [&](const char* data, std::size_t size, std::uint64_t, std::uint64_t) {
    try {
      for (const char character : std::string_view{data, size}) {
        buffer += character;
        if (character != '\n') continue;
        if (apply_watch_response(Json::parse(buffer), config_.prefix.size(), snapshot)) change_callback();
        buffer.clear();
        has_response = true;
      }
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
    return !failure && !stop.stop_requested();
  };

  const std::string endpoint = get_endpoint();
  const auto client = create_http_client(config_, endpoint);
  client->set_read_timeout(kWatchIdleTimeout);
  const std::stop_callback interruption{stop, [&] { client->stop(); }};
  if (stop.stop_requested()) return;
  const httplib::Result result = client->send(request);
  if (stop.stop_requested() || (has_response && !failure)) return;
  ++endpoint_index_;
  if (failure) std::rethrow_exception(failure);
  throw_etcd_error(describe_failure(endpoint, result));
}

}  // namespace hst
