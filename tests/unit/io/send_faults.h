#pragma once

#include <sys/socket.h>

#include <functional>

namespace hst {

// While an instance exists, sendmmsg passes each message to `get_error`, and fails it with a nonzero result.
// Loopback never fills a send buffer or lacks offload by itself.
class SendFaults {
 public:
  explicit SendFaults(std::function<int(const msghdr&)> get_error);
  ~SendFaults();
};

}  // namespace hst
