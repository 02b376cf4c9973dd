#pragma once

#include <random>

#include "hst/event_loop.h"
#include "support/files.h"

namespace hst::node {

// A gateway's public address, for one terminal. It can drop datagrams, and give the address to another
// process.
class TerminalRelay {
 public:
  TerminalRelay(EventLoop& loop, const SocketAddress& public_address, const SocketAddress& listen_address);
  ~TerminalRelay() { loop_.unwatch_descriptor(socket_.get()); }

  SocketAddress gateway_address;
  double loss_rate = 0;  // In each direction.
  bool is_gateway_muted = false;

 private:
  void forward_datagram();

  EventLoop& loop_;
  OwnedDescriptor socket_;
  std::optional<SocketAddress> terminal_address_;  // The first sender.
  std::mt19937 random_;
};

}  // namespace hst::node
