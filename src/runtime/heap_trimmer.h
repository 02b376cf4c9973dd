#pragma once

#include "hst/endpoint.h"
#include "hst/event_loop.h"

namespace hst::runtime {

// Returns free memory to the kernel while the loop is not busy. free() returns only the top of the heap,
// so a node would otherwise keep its peak memory.
class HeapTrimmer {
 public:
  HeapTrimmer(EventLoop& loop, const Endpoint& endpoint);
  ~HeapTrimmer() { loop_.cancel_timer(timer_); }
  HeapTrimmer(const HeapTrimmer&) = delete;
  HeapTrimmer& operator=(const HeapTrimmer&) = delete;

 private:
  void schedule_trim(Duration delay);
  void trim_heap();

  EventLoop& loop_;
  const Endpoint& endpoint_;
  TimerId timer_;
  Duration last_trim_cpu_time_{};
};

}  // namespace hst::runtime
