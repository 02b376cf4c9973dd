#include "loadtest/terminals/edge_link.h"

namespace hst::terminals {

EdgeLink::EdgeLink(EventLoop& loop, SSL_CTX& tls, const SocketAddress& address, Callbacks callbacks)
    : loop_(loop), callbacks_(std::move(callbacks)), socket_(loop, tls, address, *this) {}

EdgeLink::~EdgeLink() {
  loop_.cancel_timer(outgoing_.timer);
  loop_.cancel_timer(incoming_.timer);
}

void EdgeLink::send_bytes(ByteView data) {
  outgoing_.parts.emplace_back(callbacks_.get_arrival_time(/*is_outgoing=*/true),
                               Bytes(data.begin(), data.end()));
  if (outgoing_.parts.size() == 1) send_due_bytes();
}

void EdgeLink::send_due_bytes() {
  if (!socket_.is_open()) return;
  auto& parts = outgoing_.parts;
  for (; !parts.empty() && parts.front().first <= read_clock(); parts.pop_front())
    socket_.send(parts.front().second);
  if (!parts.empty()) outgoing_.timer = loop_.add_timer(parts.front().first, [this] { send_due_bytes(); });
}

// Even a part that is due waits for a timer, because the socket's callbacks must not destroy it.
void EdgeLink::handle_data(ByteView data) {
  auto& parts = incoming_.parts;
  parts.emplace_back(callbacks_.get_arrival_time(/*is_outgoing=*/false), Bytes(data.begin(), data.end()));
  if (parts.size() == 1)
    incoming_.timer = loop_.add_timer(parts.front().first, [this] { deliver_next_part(); });
}

void EdgeLink::deliver_next_part() {
  auto& parts = incoming_.parts;
  const Bytes data = std::move(parts.front().second);
  parts.pop_front();
  if (!parts.empty()) incoming_.timer = loop_.add_timer(parts.front().first, [this] { deliver_next_part(); });
  const auto handle_input = callbacks_.handle_input;
  handle_input(data);
}

}  // namespace hst::terminals
