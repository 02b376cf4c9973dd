#include "edge_runtime/terminal_listener.h"

#include <poll.h>

#include <cstring>

#include "runtime/http_listener.h"
#include "support/logging.h"

namespace hst::edge {
namespace {

// Each costs two handshakes of about 0.4 ms in later iterations, which the orders of other terminals wait
// for.
constexpr int kMaxAcceptCount = 2;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds{100};

}  // namespace

void TerminalListener::add_address(const SocketAddress& address, std::function<SSL_CTX&()> get_tls) {
  watch_port(ports_.emplace_back(Port{runtime::open_listening_socket(address), std::move(get_tls)}));
}

void TerminalListener::stop_listening() {
  for (const Port& port : ports_) {
    context_.loop.unwatch_descriptor(port.descriptor.get());
    context_.loop.cancel_timer(port.retry_timer);
  }
  ports_.clear();
}

void TerminalListener::watch_port(Port& port) {
  context_.loop.watch_descriptor(port.descriptor.get(), {.is_readable = true},
                                 [this, &port](Readiness) { accept_connections(port); });
}

void TerminalListener::accept_connections(Port& port) {
  for (int count = 0; count < kMaxAcceptCount; ++count) {
    sockaddr_storage storage{};
    auto& address = reinterpret_cast<sockaddr&>(storage);
    socklen_t size = sizeof storage;
    OwnedDescriptor descriptor{accept4(port.descriptor.get(), &address, &size, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    if (descriptor.get() < 0) {
      if (errno != EMFILE && errno != ENFILE && errno != ENOBUFS && errno != ENOMEM) return;
      log_warning("cannot accept a connection", {{"error", std::strerror(errno)}});
      context_.loop.unwatch_descriptor(port.descriptor.get());
      port.retry_timer = context_.loop.add_timer(context_.loop.get_time() + kAcceptRetryDelay,
                                                 [this, &port] { watch_port(port); });
      return;
    }
    // A terminal that has given up in the backlog must cost no handshake, or the backlog would never shrink.
    if (pollfd state{descriptor.get(), POLLRDHUP}; poll(&state, 1, 0) > 0) continue;
    if (is_full()) {
      ++refused_count_;
      log_warning("connection refused at max_connections");
      continue;
    }
    connections_.insert(std::make_unique<TerminalConnection>(context_, port.get_tls(), std::move(descriptor),
                                                             from_sockaddr(address)));
  }
}

// A connection stays marked during its flush, so the list does not change.
void TerminalListener::flush_connections() {
  for (TerminalConnection* connection : context_.ready_connections) {
    if (!connection->flush()) connections_.erase(connection);
  }
  context_.ready_connections.clear();
}

}  // namespace hst::edge
