#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "hst/error.h"

namespace hst::io {

[[noreturn]] inline void throw_system_error(int error, std::string_view operation) {
  throw Error(ErrorKind::kSystem,
              fmt::format("cannot {}: {}", operation, std::system_category().message(error)));
}

// Returns `result` of a system call, or throws an Error for errno if it is negative.
inline int check_result(int result, std::string_view operation) {
  if (result < 0) throw_system_error(errno, operation);
  return result;
}

// Owns a file descriptor.
class Descriptor {
 public:
  explicit Descriptor(int value) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor() {
    if (value_ >= 0) close(value_);
  }

  int get() const { return value_; }

 private:
  int value_;
};

}  // namespace hst::io
