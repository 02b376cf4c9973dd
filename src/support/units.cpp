#include "support/units.h"

#include <absl/strings/ascii.h>

#include <charconv>
#include <cmath>

#include "support/errors.h"

namespace hst {
namespace {

struct Unit {
  const char* name;
  std::uint64_t factor;
};

// Each table is in the order of preference for formatting.
constexpr Unit kDurationUnits[] = {{"d", 86'400'000'000'000},
                                   {"h", 3'600'000'000'000},
                                   {"min", 60'000'000'000},
                                   {"m", 60'000'000'000},
                                   {"s", 1'000'000'000},
                                   {"ms", 1'000'000},
                                   {"us", 1000},
                                   {"\u00b5s", 1000},
                                   {"\u03bcs", 1000},
                                   {"ns", 1}};
constexpr Unit kSizeUnits[] = {
    {"TiB", 1ULL << 40},       {"GiB", 1 << 30},      {"MiB", 1 << 20},  {"KiB", 1 << 10}, {"B", 1}, {"", 1},
    {"TB", 1'000'000'000'000}, {"GB", 1'000'000'000}, {"MB", 1'000'000}, {"kB", 1000}};
// "Mb/s" and "MB/s" are absent because they differ only in case.
constexpr Unit kBandwidthUnits[] = {
    {"Gbit/s", 1'000'000'000}, {"Mbit/s", 1'000'000}, {"kbit/s", 1000},  {"bit/s", 1},
    {"Gbps", 1'000'000'000},   {"Mbps", 1'000'000},   {"kbps", 1000},    {"bps", 1},
    {"GiB/s", 8ULL << 30},     {"MiB/s", 8 << 20},    {"KiB/s", 8 << 10}};

// About 31 years in nanoseconds, so that a sum of several durations and a clock reading cannot overflow.
constexpr long double kMaxQuantity = 1e18L;

long double parse_quantity(std::string_view text, std::span<const Unit> units, std::string_view expectation) {
  const std::string normalized = absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string{text}));
  long double number = 0;
  const auto [suffix, error] =
      std::from_chars(normalized.data(), normalized.data() + normalized.size(), number);
  if (error == std::errc{} && number >= 0) {
    const std::string unit_text = normalized.substr(suffix - normalized.data());
    for (const Unit& unit : units) {
      if (absl::AsciiStrToLower(unit.name) != absl::StripLeadingAsciiWhitespace(unit_text)) continue;
      if (number * unit.factor > kMaxQuantity) throw_invalid_input("{:?} is too large", text);
      return number * unit.factor;
    }
  }
  throw_invalid_input("expected {}, found {:?}", expectation, text);
}

std::string format_quantity(std::int64_t value, std::span<const Unit> units) {
  while (value % static_cast<std::int64_t>(units.front().factor) != 0) units = units.subspan(1);
  return fmt::format("{}{}", value / static_cast<std::int64_t>(units.front().factor), units.front().name);
}

}  // namespace

Duration parse_duration(std::string_view text) {
  if (text == "0") return {};
  return Duration{std::llround(
      parse_quantity(text, kDurationUnits, R"(a duration such as "30s" (units: ns, us, ms, s, min, h, d))"))};
}

std::uint64_t parse_size(std::string_view text) {
  return std::llround(
      parse_quantity(text, kSizeUnits, R"(a size such as "64KiB" (units: B, kB to TB, KiB to TiB))"));
}

double parse_bandwidth(std::string_view text) {
  if (text.ends_with("Bps"))
    throw_invalid_input(R"({:?} is ambiguous; use a unit such as "Mbit/s" or "MiB/s")", text);
  return static_cast<double>(
      parse_quantity(text, kBandwidthUnits, R"(a bandwidth such as "100Mbit/s" or "12MiB/s")"));
}

std::string format_duration(Duration duration) {
  return duration == Duration::zero() ? "0s" : format_quantity(duration.count(), kDurationUnits);
}

std::string format_size(std::uint64_t size) {
  return size == 0 ? "0B" : format_quantity(static_cast<std::int64_t>(size), kSizeUnits);
}

}  // namespace hst
