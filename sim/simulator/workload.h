// What the model applications do with one connection.
#pragma once

#include <optional>
#include <span>

#include "hst/types.h"

namespace hst::sim {

enum class Side : std::uint8_t { kClient, kServer };

constexpr Side get_peer(Side side) { return side == Side::kClient ? Side::kServer : Side::kClient; }

constexpr std::string_view to_string(Side side) { return side == Side::kClient ? "client" : "server"; }

// What a side does once it has written everything and `end_time` has passed.
enum class Ending : std::uint8_t { kFinish, kFinishAfterPeer, kClose };

struct ScheduledWrite {
  Duration time;  // From the start of the connection.
  std::uint64_t end_offset;
};

struct SideWorkload {
  std::uint64_t total_size = 0;
  // Open loop: `write_size` more bytes become due each `write_interval`. With a zero interval all are due.
  std::uint64_t write_size = 1 << 20;
  Duration write_interval{};
  std::span<const ScheduledWrite> schedule;  // If not empty, it replaces those two. Starts at time zero.
  bool is_replying = false;                  // Writes only as many bytes as it has acknowledged.
  bool flushes_before_freeze = false;        // FreezeRequested makes all bytes due.

  std::uint64_t message_size = 1;  // Only whole messages are consumed. At most the receive buffer size.
  std::uint64_t max_read_size = 1 << 30;  // At least `message_size`.
  Duration max_read_delay{};              // A random delay before each read.
  TimePoint read_start_time;

  Ending ending = Ending::kFinish;
  TimePoint end_time;
};

struct Workload {
  SideWorkload client;
  SideWorkload server;
  // If set, the client resumes the connection after each failure.
  std::optional<Duration> failover_timeout;
};

inline constexpr std::uint64_t kOrderSize = 100;

// The server answers each order with as many bytes, and the client reads one reply at a time.
constexpr Workload make_order_workload(std::uint64_t order_count, Duration interval) {
  const std::uint64_t total_size = order_count * kOrderSize;
  return {.client = {.total_size = total_size,
                     .write_size = kOrderSize,
                     .write_interval = interval,
                     .message_size = kOrderSize,
                     .max_read_size = kOrderSize},
          .server = {.total_size = total_size, .is_replying = true, .message_size = kOrderSize}};
}

constexpr Workload make_bulk_workload(std::uint64_t client_size, std::uint64_t server_size) {
  return {.client = {.total_size = client_size}, .server = {.total_size = server_size}};
}

}  // namespace hst::sim
