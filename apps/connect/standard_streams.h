#pragma once

#include <functional>
#include <future>
#include <optional>

#include "support/files.h"

namespace hst {

// Presents stdin and stdout as one non-blocking socket, by copying on two threads. epoll cannot watch a
// regular file, a write to one can block, and O_NONBLOCK would also affect other processes that share a
// terminal or pipe.
class StandardStreams {
 public:
  // Omits the first `skip_size` bytes of stdin. `error_callback` runs on either thread. A read error is never
  // passed on as an EOF.
  StandardStreams(std::uint64_t skip_size, const std::function<void(const std::string&)>& error_callback);

  // Call it once. The threads end after the socket is closed, and the destructor waits for them.
  OwnedDescriptor take_socket() { return std::move(loop_socket_); }
  // After the socket is closed: returns whether the copy to stdout finished or failed within `timeout`.
  bool wait_for_output(std::chrono::milliseconds timeout) const;
  // Requires that wait_for_output() has returned true.
  std::optional<std::string> take_output_error() { return output_error_.get(); }

 private:
  OwnedDescriptor thread_socket_;
  std::future<std::optional<std::string>> input_error_;
  std::future<std::optional<std::string>> output_error_;
  OwnedDescriptor loop_socket_;
};

}  // namespace hst
