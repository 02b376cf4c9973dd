#pragma once

#include <utility>

#include "hst/types.h"

namespace hst::core {

// Decides when a connection emits its edge-triggered Readable and Writable events.
class ReadinessTracker {
 public:
  // Returns whether to emit Readable. At most one is queued at a time.
  bool poll_readable(StreamOffset readable_end) {
    if (readable_end <= notified_end_) return false;
    notified_end_ = readable_end;
    return !std::exchange(is_readable_queued_, true);
  }
  void handle_polled_readable() { is_readable_queued_ = false; }
  // The bytes from `offset` on cause Readable again.
  void rearm_readable(StreamOffset offset) { notified_end_ = offset; }

  // Writable becomes due when the saved offset exceeds `saved_offset`, or the capacity grows otherwise.
  void request_writable(StreamOffset saved_offset) { awaited_saved_offset_ = saved_offset + 1; }
  bool is_writable_requested() const { return awaited_saved_offset_ != kNotBlocked; }
  void handle_capacity_growth() {
    if (is_writable_requested()) awaited_saved_offset_ = {};
  }
  // Returns whether to emit Writable.
  bool poll_writable(StreamOffset saved_offset) {
    if (saved_offset < awaited_saved_offset_) return false;
    awaited_saved_offset_ = kNotBlocked;
    return true;
  }

 private:
  static constexpr StreamOffset kNotBlocked{UINT64_MAX};

  StreamOffset notified_end_;
  StreamOffset awaited_saved_offset_ = kNotBlocked;
  bool is_readable_queued_ = false;
};

}  // namespace hst::core
