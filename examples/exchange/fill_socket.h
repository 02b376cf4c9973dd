// The protocol between the gateways and the matching engine: long polling over UDP. The engine numbers each
// connection's fills from 0. A request is idempotent, so a lost datagram only requires another request.
#pragma once

#include <hst/event_loop.h>
#include <hst/session.h>

#include <functional>
#include <vector>

#include "descriptor.h"
#include "order.h"

namespace exchange {

// A request has no fills. The engine returns it with some, as soon as it has any.
struct FillMessage {
  // The header and each fill take 24 bytes, so a datagram has at most 1,200.
  static constexpr std::size_t kMaxFillCount = 49;

  hst::ConnectionId connection;
  hst::SessionId session;
  std::uint64_t first_index = 0;
  std::vector<Fill> fills;
};

class FillSocket {
 public:
  using Handler = std::function<void(const hst::SocketAddress& source, const FillMessage&)>;

  FillSocket(hst::EventLoop& loop, const hst::SocketAddress& bind_address, Handler handler);
  ~FillSocket() { loop_.unwatch_descriptor(socket_.get()); }

  void send_message(const hst::SocketAddress& destination, const FillMessage& message) const;

 private:
  void receive_message() const;

  hst::EventLoop& loop_;
  Handler handler_;
  Descriptor socket_;
};

// The wildcard address of the same family as `peer_address`, with port 0.
hst::SocketAddress get_wildcard_address(const hst::SocketAddress& peer_address);

}  // namespace exchange
