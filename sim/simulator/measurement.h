#pragma once

#include <malloc.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>
#include <vector>

#include "hst/types.h"

namespace hst::sim {

// The nearest-rank percentile. Requires at least one sample.
inline Duration compute_percentile(std::vector<Duration> samples, std::size_t percent) {
  if (samples.empty()) throw std::out_of_range("a percentile needs a sample");
  const std::size_t index = (samples.size() * percent + 99) / 100 - 1;
  std::ranges::nth_element(samples, samples.begin() + static_cast<std::ptrdiff_t>(index));
  return samples.at(index);
}

// Duration::max() is infinite.
inline double to_milliseconds(Duration duration) {
  return duration == Duration::max() ? INFINITY : std::chrono::duration<double, std::milli>(duration).count();
}

// The bytes that the process has allocated and not freed.
inline std::int64_t get_heap_size() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace hst::sim
