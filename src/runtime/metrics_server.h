#pragma once

#include <map>
#include <optional>
#include <thread>

#include "runtime/http_listener.h"

namespace hst::runtime {

// Serves /metrics, /healthz and /readyz on a thread of its own. The pages are rendered on `node_loop`, so
// every path fails while that is stalled. Concurrent requests share a rendering, and each page takes at most
// 1% of that loop's time at any request rate.
class MetricsServer {
 public:
  // `address` is "HOST:PORT". `node_loop` must not run after this object's destruction.
  // `find_unreadiness` returns why /readyz fails, if it does.
  MetricsServer(EventLoop& node_loop, std::string address, const std::function<std::string()>& get_metrics,
                const std::function<std::optional<std::string>()>& find_unreadiness);

 private:
  struct Page {
    std::function<HttpResponse()> render_response;
    bool is_scheduled = false;
    TimePoint earliest_render_time;
  };

  void run_loop(const std::stop_token& stop);
  bool schedule_page(const std::string& path);
  // Runs on `node_loop_`, as no other method does.
  void render_page(const std::string& path, Page& page, HttpListener::RequestNumber last_number);

  EventLoop& node_loop_;
  EventLoop loop_;
  std::map<std::string, Page> pages_;
  HttpListener listener_;
  std::jthread thread_;
};

}  // namespace hst::runtime
