#pragma once

#include <functional>
#include <string>

#include "hst/event_loop.h"

namespace hst {

inline constexpr Duration kTestTimeout = std::chrono::seconds{60};
inline constexpr Duration kTestPollInterval = std::chrono::milliseconds{5};

// Both poll `condition`, and return whether it became true within `timeout`.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout = kTestTimeout);
[[nodiscard]] inline bool run_until(EventLoop& loop, const std::function<bool()>& condition,
                                    Duration timeout = kTestTimeout) {
  const TimePoint deadline = read_clock() + timeout;
  while (!condition()) {
    if (read_clock() >= deadline) return false;
    loop.run_once(read_clock() + kTestPollInterval);
  }
  return true;
}

// The message of the Error that `operation` throws, or "no error".
std::string get_error_message(const std::function<void()>& operation);

}  // namespace hst
