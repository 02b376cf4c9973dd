#include "runtime/metrics_server.h"

#include <ctime>

#include "support/cpu_time.h"
#include "support/exceptions.h"
#include "support/logging.h"

namespace hst::runtime {
namespace {

// The pause after a rendering, as a multiple of its CPU time.
constexpr int kRenderPauseFactor = 100;

}  // namespace

MetricsServer::MetricsServer(EventLoop& node_loop, std::string address,
                             const std::function<std::string()>& get_metrics,
                             const std::function<std::optional<std::string>()>& find_unreadiness)
    : node_loop_(node_loop),
      listener_(loop_, std::move(address), std::bind_front(&MetricsServer::schedule_page, this)) {
  pages_["/metrics"].render_response = [get_metrics] { return HttpResponse{kHttpOk, get_metrics()}; };
  pages_["/healthz"].render_response = [] { return HttpResponse{kHttpOk, "ok\n"}; };
  pages_["/readyz"].render_response = [find_unreadiness] {
    const std::optional<std::string> cause = find_unreadiness();
    return HttpResponse{cause ? kHttpUnavailable : kHttpOk, cause.value_or("serving") + '\n'};
  };
  thread_ = std::jthread([this](const std::stop_token& stop) { run_loop(stop); });
}

void MetricsServer::run_loop(const std::stop_token& stop) try {
  const std::stop_callback interruption{stop, [this] { loop_.stop(); }};
  loop_.run();
} catch (const std::exception& error) {
  log_error("the metrics server has failed; the node continues without it", {{"error", error.what()}});
}

bool MetricsServer::schedule_page(const std::string& path) {
  const auto entry = pages_.find(path);
  if (entry == pages_.end()) return false;
  Page& page = entry->second;
  if (std::exchange(page.is_scheduled, true)) return true;
  loop_.add_timer(page.earliest_render_time, [this, path, &page] {
    node_loop_.post([this, path, &page, number = listener_.get_last_request_number()] {
      render_page(path, page, number);
    });
  });
  return true;
}

void MetricsServer::render_page(const std::string& path, Page& page,
                                HttpListener::RequestNumber last_number) {
  const Duration start_time = read_thread_cpu_time();
  HttpResponse response{"500 Internal Server Error"};
  try {
    response = page.render_response();
  } catch (...) {  // An application's collect_metrics() may throw.
    log_error("cannot render a page of the metrics server",
              {{"path", path}, {"error", describe_current_exception()}});
  }
  const Duration pause = (read_thread_cpu_time() - start_time) * kRenderPauseFactor;
  loop_.post([this, path, &page, last_number, pause, response = std::move(response)] {
    page.is_scheduled = false;
    page.earliest_render_time = read_clock() + pause;
    if (listener_.send_responses(path, last_number, response)) schedule_page(path);
  });
}

}  // namespace hst::runtime
