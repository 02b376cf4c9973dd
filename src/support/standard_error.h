#pragma once

#include <poll.h>
#include <unistd.h>

namespace hst {

// A write to a full pipe or a stopped terminal would block the event loop until its connections time out.
inline bool is_stderr_writable() {
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
  return poll(&request, 1, 0) == 1;
}

}  // namespace hst
