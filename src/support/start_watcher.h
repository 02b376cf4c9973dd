#pragma once

#include <functional>
#include <string>

#include "hst/event_loop.h"

namespace hst {

// Reads the line "start UNIX_NS" from stdin, with which a runner gives its processes the start time.
class StartWatcher {
 public:
  using StartCallback = std::function<void(TimePoint start_time, std::int64_t unix_ns)>;

  // `end_callback` runs when stdin ends. Any other line, or a second one, makes the loop throw Error.
  StartWatcher(EventLoop& loop, StartCallback start_callback, std::function<void()> end_callback);
  ~StartWatcher();
  StartWatcher(const StartWatcher&) = delete;
  StartWatcher& operator=(const StartWatcher&) = delete;

 private:
  void read_character();

  EventLoop& loop_;
  StartCallback start_callback_;
  std::function<void()> end_callback_;
  std::string line_;
};

}  // namespace hst
