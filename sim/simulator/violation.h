#pragma once

#include <fmt/format.h>

#include <stdexcept>

#include "hst/types.h"

namespace hst::sim {

// A checker has observed behavior that the library's documentation excludes.
class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace hst::sim

// Throws Violation. By convention the message starts with the name of the property and a colon.
#define SIM_REQUIRE(condition, ...)                            \
  do {                                                         \
    if (!(condition)) [[unlikely]] {                           \
      throw ::hst::sim::Violation(::fmt::format(__VA_ARGS__)); \
    }                                                          \
  } while (false)
