#pragma once

#include <malloc.h>

#include <algorithm>
#include <vector>

#include "hst/types.h"

namespace hst::sim {

// The nearest-rank percentile. Requires at least one sample.
inline Duration compute_percentile(std::vector<Duration> samples, std::size_t percent) {
  std::ranges::sort(samples);
  return samples.at((samples.size() * percent + 99) / 100 - 1);
}

// The bytes that the process has allocated and not freed.
inline std::int64_t get_heap_size() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

}  // namespace hst::sim
