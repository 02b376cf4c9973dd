#include "tests/support/assertions.h"

#include <thread>

namespace hst {

bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kTestPollInterval);
  }
  return true;
}

std::string get_error_message(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const Error& error) {
    return error.what();
  }
  return "no error";
}

}  // namespace hst
