#pragma once

#include <fmt/core.h>

#include <string_view>

namespace hst {

[[noreturn]] void report_failed_check(const char* file, int line, std::string_view message);

}  // namespace hst

// Terminates the process, in release builds too, if an invariant is violated. Never use it on input.
#define HST_CHECK(condition, ...)                                                 \
  do {                                                                            \
    if (!(condition)) [[unlikely]] {                                              \
      ::hst::report_failed_check(__FILE__, __LINE__, ::fmt::format(__VA_ARGS__)); \
    }                                                                             \
  } while (false)
