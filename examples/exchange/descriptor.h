#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>

namespace exchange {

// Returns the `result` of a system call, or throws if it is negative.
template <typename Result>
Result check_call(Result result, const std::string& operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), operation);
  return result;
}

// Closes its file descriptor on destruction.
class Descriptor {
 public:
  explicit Descriptor(int value) : value_(value) {}
  ~Descriptor() { ::close(value_); }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;

  int get() const { return value_; }

 private:
  int value_;
};

}  // namespace exchange
