// The impairments of one network link. Each applies to every packet, in each direction independently.
#pragma once

#include <cstdint>
#include <optional>

#include "hst/types.h"

namespace hst::scenario {

// A uniform distribution over [min, max].
template <typename Value>
struct Range {
  Value min{};
  Value max{};
  bool operator==(const Range&) const = default;
};

// Periods during which `loss` replaces Link::loss. `duration` and `interval` are exponential means.
struct BurstLoss {
  double loss = 0;  // 0 disables burst loss.
  Duration duration{};
  Duration interval{};
  bool operator==(const BurstLoss&) const = default;
};

enum class Nat : std::uint8_t { kNone, kRestricted, kSymmetric };

struct Link {
  Range<Duration> rtt;  // Each terminal has one value from the range: see get_base_rtt().
  Duration jitter{};    // The maximum of a uniform extra one-way delay.
  double loss = 0;
  BurstLoss burst_loss;
  double duplication = 0;
  Range<Duration> duplicate_delay;  // Extra delay of the copy.
  double reordering = 0;
  Range<Duration> reorder_delay{std::chrono::milliseconds{1}, std::chrono::milliseconds{10}};
  std::uint64_t mtu = 0;                  // IP packet size in bytes; 0 is unlimited.
  double bandwidth = 0;                   // Bits per second for each node; 0 is unlimited.
  std::uint64_t queue_size = 256 * 1024;  // Bytes that may wait for `bandwidth`, for each node.
  Nat nat = Nat::kNone;
  Duration nat_timeout = std::chrono::seconds{30};
  bool operator==(const Link&) const = default;
};

// The keys of one link table.
struct LinkUpdate {
  std::optional<Range<Duration>> rtt;
  std::optional<Duration> jitter;
  std::optional<double> loss;
  std::optional<BurstLoss> burst_loss;
  std::optional<double> duplication;
  std::optional<Range<Duration>> duplicate_delay;
  std::optional<double> reordering;
  std::optional<Range<Duration>> reorder_delay;
  std::optional<std::uint64_t> mtu;
  std::optional<double> bandwidth;
  std::optional<std::uint64_t> queue_size;
  std::optional<Nat> nat;
  std::optional<Duration> nat_timeout;
};

Link apply_update(Link link, const LinkUpdate& update);
bool has_impairment(const Link& link);
// The value of link.rtt for one terminal. Every process computes the same value.
Duration get_base_rtt(const Link& link, std::uint64_t seed, std::uint32_t terminal_index);

}  // namespace hst::scenario
