#include "hst/node_settings.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>

#include "hst/endpoint.h"

namespace hst {
namespace {

constexpr std::uint64_t kGibibyte = std::uint64_t{1} << 30;

void read_timeout(const TomlValue& table, std::string_view key, Duration& timeout) {
  if (const auto value = table.find(key))
    timeout = value->as_duration(std::chrono::milliseconds{1}, std::chrono::days{1});
}

void read_size(const TomlValue& table, std::string_view key, std::size_t& size, std::uint64_t min,
               std::uint64_t max = kGibibyte) {
  if (const auto value = table.find(key)) size = value->as_size(min, max);
}

EndpointConfig read_endpoint_settings(const TomlValue& table) {
  EndpointConfig config;
  read_timeout(table, "liveness_timeout", config.liveness_timeout);
  read_timeout(table, "prepare_timeout", config.prepare_timeout);
  read_timeout(table, "freeze_timeout", config.freeze_timeout);
  read_timeout(table, "vote_timeout", config.vote_timeout);
  read_timeout(table, "final_offset_timeout", config.final_offset_timeout);
  read_size(table, "send_buffer_size", config.send_buffer_size, 4096);
  read_size(table, "receive_buffer_size", config.receive_buffer_size, 4096);
  read_size(table, "max_buffered_bytes", config.max_buffered_bytes, 4096, 1024 * kGibibyte);
  read_size(table, "max_application_state_size", config.max_application_state_size, 1024);
  read_size(table, "max_mtu", config.max_mtu, 1280, kMaxDatagramSize);
  if (const auto value = table.find("max_connections"))
    config.max_connections = value->as_integer(1, 2'000'000);
  if (const auto value = table.find("max_pending_handshakes")) {
    config.max_pending_handshakes = value->as_integer(1, 250'000);
  }
  return config;
}

ServerSettings read_server_settings(const TomlValue& table) {
  ServerSettings settings;
  read_timeout(table, "logon_timeout", settings.logon_timeout);
  if (const auto value = table.find("read_rate_limit")) settings.read_rate_limit = value->as_number(0.001);
  read_size(table, "max_queued_output_size", settings.max_queued_output_size, 1024);
  if (const auto value = table.find("max_account_connections"))
    settings.max_account_connections = value->as_integer(1, 2'000'000);
  read_size(table, "max_account_buffered_bytes", settings.max_account_buffered_bytes, 4096, 1024 * kGibibyte);
  read_timeout(table, "convergence_delay", settings.convergence_delay);
  read_timeout(table, "message_failover_timeout", settings.message_failover_timeout);
  if (const auto value = table.find("eject_slow_gateways")) settings.eject_slow_gateways = value->as_bool();
  for (const auto& [key, names] : {std::pair{"operators", &settings.operators},
                                   {"consumers", &settings.consumers},
                                   {"edges", &settings.edges}}) {
    const auto value = table.find(key);
    if (!value) continue;
    names->clear();
    for (const TomlValue& name : value->as_list()) names->push_back(name.as_string());
  }
  return settings;
}

std::string read_key_exchange_group(const TomlValue& value) {
  std::string group = value.as_string();
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  // OpenSSL 3.0 compares names exactly, and has some only in upper case and others only in lower case.
  for (const std::string& name : {group, absl::AsciiStrToUpper(group), absl::AsciiStrToLower(group)}) {
    if (context && SSL_CTX_set1_groups_list(context.get(), name.c_str()) == 1) return name;
    ERR_clear_error();
  }
  value.fail(fmt::format(R"(expected a TLS group such as "X25519" or "P-256", found {:?})", group));
}

}  // namespace

NodeSettings read_node_settings(const TomlValue& table, const std::filesystem::path& base_directory) {
  NodeSettings settings{.endpoint = read_endpoint_settings(table), .server = read_server_settings(table)};
  if (const auto value = table.find("key_exchange_group"))
    settings.key_exchange_group = read_key_exchange_group(*value);
  if (const auto jwt = table.find("jwt")) {
    settings.jwt = JwtSettings{jwt->get("issuer").as_string(), jwt->get("audience").as_string()};
    if (const auto value = jwt->find("account_claim")) settings.jwt->account_claim = value->as_string();
  }
  read_size(table, "socket_buffer_size", settings.socket_buffer_size, 4096);
  if (const auto value = table.find("busy_poll"))
    settings.busy_poll_duration = value->as_duration({}, std::chrono::seconds{1});

  if (const auto value = table.find("program")) {
    settings.program = value->as_string();
    if (settings.program.has_parent_path()) settings.program = base_directory / settings.program;
  }
  if (const auto value = table.find("application")) {
    settings.application = static_cast<ApplicationKind>(value->as_choice({"orders", "echo", "counter"}));
  }
  read_size(table, "max_message_size", settings.max_message_size, 512);
  if (const auto value = table.find("max_message_size");
      value && settings.max_message_size > settings.endpoint.receive_buffer_size) {
    value->fail(fmt::format("must be at most receive_buffer_size={}, which has to hold a whole order",
                            settings.endpoint.receive_buffer_size));
  }
  constexpr std::size_t kMaxHandoffStateSize = std::size_t{16} << 20;
  const std::size_t state_size = settings.endpoint.max_application_state_size;
  const std::size_t output_size = settings.server.max_queued_output_size;
  for (const char* key : {"max_application_state_size", "max_queued_output_size"}) {
    if (const auto value = table.find(key); value && state_size + output_size > kMaxHandoffStateSize) {
      value->fail(fmt::format(
          "is too large: max_application_state_size={} plus max_queued_output_size={} must be at most {}",
          state_size, output_size, kMaxHandoffStateSize));
    }
  }
  if (const auto value = table.find("verify_order_bodies"))
    settings.should_verify_order_bodies = value->as_bool();
  if (const auto value = table.find("account_state")) settings.has_account_state = value->as_bool();

  if (const auto value = table.find("log")) settings.is_log_enabled = value->as_bool();
  if (const auto value = table.find("replica_count"))
    settings.replica_count = value->as_integer(1, LogGroup::kMaxReplicaCount);
  if (const auto value = table.find("resume_timeout"))
    settings.resume_timeout = value->as_duration(std::chrono::milliseconds{1}, std::chrono::days{1});
  if (const auto value = table.find("repair_delay"))
    settings.repair_delay = value->as_duration({}, std::chrono::days{365});
  if (const auto value = table.find("log_retention"))
    settings.log_retention = value->as_duration(std::chrono::seconds{1});
  if (const auto value = table.find("log_retention_size")) settings.log_retention_size = value->as_size(4096);
  read_size(table, "log_segment_size", settings.log_segment_size, 4096);
  if (const auto value = table.find("log_commit_interval"))
    settings.endpoint.commit_interval =
        value->as_duration(Duration::zero(), EndpointConfig::kMaxCommitInterval);

  if (const auto value = table.find("metrics")) settings.is_metrics_enabled = value->as_bool();
  return settings;
}

}  // namespace hst
