// The [node] table of cluster files and scenario files.
#pragma once

#include <limits>
#include <optional>
#include <string>

#include "hst/server.h"
#include "hst/toml_value.h"

namespace hst {

enum class ApplicationKind : std::uint8_t { kOrders, kEcho, kCounter };

// The [node.jwt] table.
struct JwtSettings {
  std::string issuer;
  std::string audience;
  std::string account_claim = "sub";
};

struct NodeSettings {
  // Only the timeouts and limits are set, under the names of their fields.
  EndpointConfig endpoint;
  ServerSettings server;
  std::string key_exchange_group = "X25519";
  std::optional<JwtSettings> jwt;  // If set, logon tokens come from an identity provider.
  std::size_t socket_buffer_size = std::size_t{4} << 20;
  // The key is "busy_poll". The loop polls for this long before it sleeps, which saves a wake-up at each hop
  // of an order. It is off because a busy node then occupies a whole core; turn it on for colocated terminals
  // if each node has its own cores (journal/one-wakeup-per-commit.md).
  Duration busy_poll_duration{};

  // What `hst up` and `hst run` start instead of `hst node`. A name without a slash is searched for in PATH.
  std::filesystem::path program;
  // The next four apply only to `hst node`.
  ApplicationKind application = ApplicationKind::kOrders;
  std::size_t max_message_size = std::size_t{1} << 20;
  // The key is "verify_order_bodies". It lets a load test without the log verify every byte. It is off
  // because real orders have no generated body.
  bool should_verify_order_bodies = false;
  // The key is "account_state". `orders` then counts each account's orders in an Account. It is off because
  // no reply depends on that count; turn it on to measure what account state costs (journal/accounts.md).
  bool has_account_state = false;

  bool is_log_enabled = true;              // The key is "log".
  std::size_t replica_count = 3;           // Copies of each log, the owner's included.
  std::optional<Duration> resume_timeout;  // By default twice liveness_timeout.
  Duration repair_delay = std::chrono::minutes{10};
  // Both are unlimited, because the log is the only record of the placed orders.
  Duration log_retention = Duration::max();
  std::uint64_t log_retention_size = std::numeric_limits<std::uint64_t>::max();
  std::size_t log_segment_size = std::size_t{16} << 20;

  bool is_metrics_enabled = true;  // The key is "metrics". Applies to nodes that have a metrics_address.
};

// Returns the defaults, overridden by the keys of `table`. The caller rejects unknown keys. A relative
// `program` is resolved against `base_directory`.
NodeSettings read_node_settings(const TomlValue& table, const std::filesystem::path& base_directory = {});

}  // namespace hst
