#pragma once

#include <utility>

#include "hst/replicated_log.h"

namespace hst::server {

// Tells a drain whether the copying of its node's logs has stalled. Large logs can take hours.
class CopyMonitor {
 public:
  explicit CopyMonitor(const ReplicatedLog& log) : log_(log) {}

  // Whether the remaining work has not shrunk during at least `timeout`. The first call starts that time.
  bool poll_stall(TimePoint now, Duration timeout) {
    if (now < next_sample_time_) return false;
    const std::uint64_t previous_count = std::exchange(missing_count_, log_.count_missing_copies());
    next_sample_time_ = now + timeout;
    return missing_count_ >= previous_count;
  }

 private:
  const ReplicatedLog& log_;
  std::uint64_t missing_count_ = UINT64_MAX;
  TimePoint next_sample_time_ = TimePoint::min();
};

}  // namespace hst::server
