// Quantities as people type them. Units are case-insensitive and may follow a space. Parsers throw Error.
#pragma once

#include <string>

#include "hst/types.h"

namespace hst {

// "0.3ms": ns, us, ms, s, m or min, h, d. Only "0" needs no unit.
Duration parse_duration(std::string_view text);
// "64KiB": B, kB, MB, GB, TB, KiB, MiB, GiB, TiB. A bare number is bytes.
std::uint64_t parse_size(std::string_view text);
// "100Mbit/s", "100Mbps" or "12MiB/s". Returns bits per second.
double parse_bandwidth(std::string_view text);

// Exact: the parser returns the same value.
std::string format_duration(Duration duration);
std::string format_size(std::uint64_t size);

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>{duration}.count(); }
constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>{duration}.count();
}
constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>{seconds});
}

}  // namespace hst
