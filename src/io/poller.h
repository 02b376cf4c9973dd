#pragma once

#include <sys/epoll.h>

#include "io/descriptor.h"
#include "io/iteration_profiler.h"

namespace hst::io {

// Level-triggered epoll. A callback may watch or unwatch any descriptor, including its own.
// fork() shares the epoll instance, so a child that only destroys its copies leaves the registrations alone.
class Poller {
 public:
  // epoll rotates through the ready descriptors, so those beyond the limit are first in the next call.
  static constexpr int kMaxReadyCount = 256;

  using Callback = std::function<void(Readiness)>;

  Poller();

  int get_descriptor() const { return epoll_.get(); }
  void watch_descriptor(int descriptor, Readiness interest, Callback callback, const char* work_class);
  void unwatch_descriptor(int descriptor);
  void set_busy_poll_duration(Duration duration) { busy_poll_duration_ = duration; }
  // Waits at most `timeout`, stores the time in `wakeup_time`, and runs a bounded number of callbacks.
  void poll_descriptors(Duration timeout, TimePoint& wakeup_time, IterationProfiler& profiler);
  // Whether the last poll may have left ready descriptors for the next.
  bool has_backlog() const { return has_backlog_; }

 private:
  struct Watch {
    std::shared_ptr<Callback> callback;  // Null if the descriptor is not watched.
    Readiness interest;
    const char* work_class = "";
    // Distinguishes a descriptor from one with the same number that an earlier callback has closed.
    std::uint32_t generation = 0;
  };

  // Returns the result of epoll_wait().
  int wait_for_events(epoll_event* events, Duration timeout) const;

  Descriptor epoll_;
  Duration busy_poll_duration_{};
  std::vector<Watch> watches_;  // Indexed by descriptor.
  unsigned fork_depth_;         // Of the process that last polled or watched a descriptor.
  bool has_backlog_ = false;
};

}  // namespace hst::io
