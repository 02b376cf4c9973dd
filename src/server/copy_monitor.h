#pragma once

#include <utility>

#include "hst/replicated_log.h"

namespace hst::server {

// Tells a drain whether the copying of its node's logs has stalled. Large logs can take hours.
class CopyMonitor {
 public:
  explicit CopyMonitor(const ReplicatedLog& log) : log_(log) {}

  // Whether the remaining work has not shrunk, and nothing was sent, during at least `timeout`. The first
  // call starts that time.
  bool poll_stall(TimePoint now, Duration timeout) {
    if (now < next_sample_time_) return false;
    const std::uint64_t previous_count = std::exchange(missing_count_, log_.count_missing_copies());
    const std::uint64_t previous_size = std::exchange(sent_size_, log_.get_sent_chunk_size());
    next_sample_time_ = now + timeout;
    return missing_count_ >= previous_count && sent_size_ == previous_size;
  }

 private:
  const ReplicatedLog& log_;
  std::uint64_t missing_count_ = UINT64_MAX;
  std::uint64_t sent_size_ = 0;
  TimePoint next_sample_time_ = TimePoint::min();
};

}  // namespace hst::server
