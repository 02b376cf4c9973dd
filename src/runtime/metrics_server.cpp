#include "runtime/metrics_server.h"

#include <httplib.h>

#include "support/errors.h"

namespace hst::runtime {
namespace {

constexpr std::chrono::seconds kRequestTimeout{2};
constexpr int kStatusOk = 200;
constexpr int kStatusUnavailable = 503;

struct Page {
  int status = kStatusOk;
  std::string text;
};

httplib::Server::Handler make_handler(EventLoop& loop, const std::function<Page()>& render_page) {
  return [&loop, render_page](const httplib::Request&, httplib::Response& response) {
    const auto task = std::make_shared<std::packaged_task<Page()>>(render_page);
    std::future<Page> result = task->get_future();
    loop.post([task] { (*task)(); });
    const Page page = result.wait_for(kRequestTimeout) == std::future_status::ready
                          ? result.get()
                          : Page{kStatusUnavailable, "the event loop is stalled\n"};
    response.status = page.status;
    response.set_content(page.text, "text/plain; version=0.0.4");
  };
}

std::string format_host(const SocketAddress& address) {
  const std::string text = to_string(address);
  return address.is_ipv4() ? text.substr(0, text.rfind(':')) : text.substr(1, text.rfind(']') - 1);
}

}  // namespace

MetricsServer::MetricsServer(EventLoop& loop, const SocketAddress& address,
                             const std::function<std::string()>& get_metrics, const Server& server)
    : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(1); };
  server_->set_keep_alive_max_count(1);
  server_->set_keep_alive_timeout(kRequestTimeout.count());
  server_->set_read_timeout(kRequestTimeout);
  server_->set_write_timeout(kRequestTimeout);
  server_->set_payload_max_length(0);
  // The library's default, SO_REUSEPORT, would let two nodes share a port without an error.
  server_->set_socket_options([](int socket) {
    const int is_enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  const auto render_readiness = [&server] {
    const NodeState state = server.get_state();
    if (state == NodeState::kServing && !server.can_commit()) return Page{kStatusUnavailable, "no_quorum\n"};
    return Page{state == NodeState::kServing ? kStatusOk : kStatusUnavailable,
                fmt::format("{}\n", to_string(state))};
  };
  server_->Get("/metrics", make_handler(loop, [get_metrics] { return Page{kStatusOk, get_metrics()}; }));
  server_->Get("/healthz", make_handler(loop, [] { return Page{kStatusOk, "ok\n"}; }));
  server_->Get("/readyz", make_handler(loop, render_readiness));
  if (!server_->bind_to_port(format_host(address), address.port)) {
    throw_from_errno(fmt::format("cannot listen on metrics_address {}", to_string(address)));
  }
  listener_ = std::async(std::launch::async, [this] { return server_->listen_after_bind(); });
}

MetricsServer::~MetricsServer() {
  // stop() has no effect until the listener thread has started.
  while (!server_->is_running() &&
         listener_.wait_for(std::chrono::milliseconds{1}) != std::future_status::ready) {
  }
  server_->stop();
}

}  // namespace hst::runtime
