#include "loadtest/scenario/value_parser.h"

#include <fmt/core.h>

namespace hst::scenario {
namespace {

constexpr double kMaxRate = 1e9;
constexpr std::uint32_t kMaxCount = 10'000'000;
// Keeps every sum of scenario times far below the overflow of Duration.
constexpr Duration kMaxTime = std::chrono::days{30};
// The IPv4 and UDP headers, and the 1,200 bytes that the transport requires of a path.
constexpr std::uint64_t kMinMtu = 1228;
constexpr std::uint64_t kMaxMtu = 65535;
constexpr std::uint64_t kMaxQueueSize = std::uint64_t{1} << 30;

BurstLoss parse_burst_loss(const TomlValue& table) {
  return {parse_fraction(table.get("loss")), parse_positive_time(table.get("duration")),
          parse_positive_time(table.get("interval"))};
}

Nat parse_nat(const TomlValue& value) {
  return static_cast<Nat>(value.as_choice({"none", "restricted", "symmetric"}));
}

}  // namespace

bool parse_bool(const TomlValue& value) { return value.as_bool(); }

double parse_fraction(const TomlValue& value) { return value.as_number(0, 1); }

double parse_rate(const TomlValue& value) { return value.as_number(0, kMaxRate); }

double parse_positive_rate(const TomlValue& value) {
  const double rate = parse_rate(value);
  if (rate == 0) value.fail("must be greater than 0");
  return rate;
}

double parse_order_rate(const TomlValue& value, const TerminalClass& terminal_class) {
  const double rate = parse_rate(value);
  if (terminal_class.rate_cap && rate > *terminal_class.rate_cap * terminal_class.count) {
    value.fail(fmt::format("{} exceeds count x rate_cap = {} x {}", rate, terminal_class.count,
                           *terminal_class.rate_cap));
  }
  return rate;
}

std::uint32_t parse_count(const TomlValue& value) {
  return static_cast<std::uint32_t>(value.as_integer(0, kMaxCount));
}

std::uint32_t parse_positive_count(const TomlValue& value) {
  return static_cast<std::uint32_t>(value.as_integer(1, kMaxCount));
}

Duration parse_time(const TomlValue& value) { return value.as_duration({}, kMaxTime); }

Duration parse_positive_time(const TomlValue& value) {
  const Duration time = parse_time(value);
  if (time == Duration::zero()) value.fail("must be greater than 0");
  return time;
}

Range<Duration> parse_time_range(const TomlValue& value) { return parse_range(value, parse_time); }

LinkUpdate parse_link_update(const TomlValue& table) {
  LinkUpdate link;
  parse_optional_key(table, "rtt", link.rtt, parse_time_range);
  parse_optional_key(table, "jitter", link.jitter, parse_time);
  parse_optional_key(table, "loss", link.loss, parse_fraction);
  parse_optional_key(table, "burst_loss", link.burst_loss, parse_burst_loss);
  parse_optional_key(table, "duplication", link.duplication, parse_fraction);
  parse_optional_key(table, "duplicate_delay", link.duplicate_delay, parse_time_range);
  parse_optional_key(table, "reordering", link.reordering, parse_fraction);
  parse_optional_key(table, "reorder_delay", link.reorder_delay, parse_time_range);
  if (const auto value = table.find("mtu")) link.mtu = value->as_size(kMinMtu, kMaxMtu);
  if (const auto value = table.find("bandwidth")) link.bandwidth = value->as_bandwidth();
  if (const auto value = table.find("queue_size")) link.queue_size = value->as_size(kMinMtu, kMaxQueueSize);
  parse_optional_key(table, "nat", link.nat, parse_nat);
  parse_optional_key(table, "nat_timeout", link.nat_timeout, parse_positive_time);
  return link;
}

LinkUpdate parse_server_link_update(const TomlValue& table) {
  const LinkUpdate link = parse_link_update(table);
  if (link.nat.value_or(Nat::kNone) != Nat::kNone) table.get("nat").fail("applies only to terminal links");
  return link;
}

Link parse_link(const TomlValue& table) { return apply_update({}, parse_link_update(table)); }

bool has_node_prefix(std::string_view name) {
  return name.starts_with("admission-") || name.starts_with("controller-") || name.starts_with("edge-") ||
         name.starts_with("gateway-");
}

}  // namespace hst::scenario
