#pragma once

#include <utility>

#include "hst/replicated_log.h"

namespace hst::server {

// Tells a drain whether the copying of its node's logs has stalled. Large logs can take hours.
class CopyMonitor {
 public:
  CopyMonitor(const ReplicatedLog& log, TimePoint now)
      : log_(log), copy_count_(log.count_remote_copies()), sample_time_(now) {}

  // Whether no entry has gained a copy during at least `timeout`.
  bool poll_stall(TimePoint now, Duration timeout) {
    if (now - sample_time_ < timeout) return false;
    const std::uint64_t previous_count = std::exchange(copy_count_, log_.count_remote_copies());
    sample_time_ = now;
    return copy_count_ <= previous_count;
  }

 private:
  const ReplicatedLog& log_;
  std::uint64_t copy_count_;
  TimePoint sample_time_;
};

}  // namespace hst::server
