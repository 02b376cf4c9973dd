#pragma once

#include <future>

#include "hst/event_loop.h"
#include "hst/server.h"

namespace httplib {
class Server;
}

namespace hst::runtime {

// Serves /metrics, /healthz and /readyz on two threads. The callbacks run on `loop`, so every path fails
// while the loop is stalled.
class MetricsServer {
 public:
  // Throws Error if `address` cannot be bound.
  MetricsServer(EventLoop& loop, const SocketAddress& address,
                const std::function<std::string()>& get_metrics, const Server& server);
  ~MetricsServer();

 private:
  std::unique_ptr<httplib::Server> server_;
  std::future<bool> listener_;
};

}  // namespace hst::runtime
