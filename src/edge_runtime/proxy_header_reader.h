#pragma once

#include "hst/event_loop.h"
#include "support/files.h"

namespace hst::edge {

// Owns a load balancer's connection until it has read the PROXY header, and no byte beyond it.
class ProxyHeaderReader {
 public:
  // Runs once, and may destroy the reader. The descriptor is invalid after a malformed header, a timeout or
  // the end of the connection.
  using Callback = std::function<void(OwnedDescriptor, const SocketAddress& client_address)>;

  ProxyHeaderReader(EventLoop& loop, OwnedDescriptor descriptor, const SocketAddress& proxy_address,
                    Callback callback);
  ~ProxyHeaderReader();
  ProxyHeaderReader(const ProxyHeaderReader&) = delete;
  ProxyHeaderReader& operator=(const ProxyHeaderReader&) = delete;

 private:
  void read_header();
  void report_result(std::optional<SocketAddress> client_address);

  EventLoop& loop_;
  OwnedDescriptor descriptor_;
  const SocketAddress proxy_address_;
  Callback callback_;
  TimerId timer_;
  Bytes partial_header_;
};

}  // namespace hst::edge
