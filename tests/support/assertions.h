#pragma once

#include <functional>
#include <string>

#include "hst/event_loop.h"

namespace hst {

inline constexpr Duration kTestTimeout = std::chrono::seconds{60};

// Both poll `condition`, and return whether it became true within `timeout`.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout = kTestTimeout);
[[nodiscard]] bool run_until(EventLoop& loop, const std::function<bool()>& condition,
                             Duration timeout = kTestTimeout);

// The message of the Error that `operation` throws, or "no error".
std::string get_error_message(const std::function<void()>& operation);

}  // namespace hst
