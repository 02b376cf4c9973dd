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
  header_readers_.clear();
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
    const SocketAddress peer_address = from_sockaddr(address);
    if (std::ranges::any_of(proxy_addresses_,
                            [&](const Subnet& subnet) { return subnet.contains(peer_address); })) {
      read_proxy_header(port, std::move(descriptor), peer_address);
    } else {
      add_connection(port.get_tls(), std::move(descriptor), peer_address);
    }
  }
}

void TerminalListener::read_proxy_header(const Port& port, OwnedDescriptor descriptor,
                                         const SocketAddress& proxy_address) {
  const auto reader = header_readers_.emplace(header_readers_.end());
  reader->emplace(context_.loop, std::move(descriptor), proxy_address,
                  [this, &port, reader](OwnedDescriptor connection, const SocketAddress& client_address) {
                    header_readers_.erase(reader);
                    if (connection.get() >= 0)
                      return add_connection(port.get_tls(), std::move(connection), client_address);
                    ++context_.failed_handshake_count;
                  });
}

void TerminalListener::add_connection(SSL_CTX& tls, OwnedDescriptor descriptor,
                                      const SocketAddress& client_address) {
  connections_.insert(
      std::make_unique<TerminalConnection>(context_, tls, std::move(descriptor), client_address));
}

void TerminalListener::close_revoked_connections(SSL_CTX& tls) {
  for (const auto& connection : connections_) connection->close_if_revoked(tls);
}

// A connection stays marked during its flush, so the list does not change.
void TerminalListener::flush_connections() {
  for (TerminalConnection* connection : context_.ready_connections) {
    if (!connection->flush()) connections_.erase(connection);
  }
  context_.ready_connections.clear();
}

}  // namespace hst::edge
