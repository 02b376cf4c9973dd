#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <initializer_list>

#include "hst/types.h"

namespace hst::sim {

// The SplitMix64 output function: a bijection in which each output bit depends on every input bit.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// The distributions of <random> differ between standard libraries, so a seed would not replay everywhere.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(mix_bits(seed)) {}

  std::uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  bool draw_bool(double probability) {
    return probability > 0 && static_cast<double>(draw_bits() >> 11) * 0x1p-53 < probability;
  }
  // Uniform in [min, max].
  std::uint64_t draw_integer(std::uint64_t min, std::uint64_t max) {
    return min + draw_bits() % (max - min + 1);
  }
  std::size_t draw_index(std::size_t count) { return draw_integer(0, count - 1); }
  // In [min, max], with each bit width equally likely. Requires min > 0.
  std::uint64_t draw_log_uniform(std::uint64_t min, std::uint64_t max) {
    const std::uint64_t base = std::uint64_t{1}
                               << (draw_integer(std::bit_width(min), std::bit_width(max)) - 1);
    return draw_integer(std::max(min, base), std::min(max, 2 * base - 1));
  }
  Duration draw_log_uniform(Duration min, Duration max) {
    return Duration(draw_log_uniform(min.count(), max.count()));
  }
  // Uniform in [0, max].
  Duration draw_duration(Duration max) { return Duration(draw_integer(0, max.count())); }
  // Uniform in (0, 1].
  double draw_fraction() { return static_cast<double>(draw_integer(1, 1ULL << 53)) * 0x1p-53; }
  // Between two arrivals of a Poisson process with `rate` per second.
  Duration draw_interval(double rate) {
    return std::chrono::round<Duration>(std::chrono::duration<double>(-std::log(draw_fraction()) / rate));
  }
  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return values.begin()[draw_index(values.size())];
  }
  void fill_bytes(MutableByteView output) {
    for (std::size_t index = 0; index < output.size(); index += 8) {
      const std::uint64_t bits = draw_bits();
      std::memcpy(&output[index], &bits, std::min<std::size_t>(8, output.size() - index));
    }
  }

 private:
  std::uint64_t state_;
};

}  // namespace hst::sim
