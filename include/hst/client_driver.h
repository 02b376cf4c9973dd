#pragma once

#include "hst/client.h"
#include "hst/event_loop.h"

namespace hst {

// Runs a Client and its Endpoint on a UDP socket. No event handler may destroy it.
class ClientDriver {
 public:
  // `loop` and `client` must outlive the driver. `handler` receives the Endpoint's events that belong to no
  // Connector. Throws Error if the socket cannot be bound.
  ClientDriver(EventLoop& loop, Client& client, const SocketConfig& config = {},
               UdpDriver::EventHandler handler = {});
  ~ClientDriver();
  ClientDriver(const ClientDriver&) = delete;
  ClientDriver& operator=(const ClientDriver&) = delete;

  UdpDriver& get_udp_driver() { return udp_driver_; }

 private:
  void update_timer();

  EventLoop& loop_;
  Client& client_;
  UdpDriver udp_driver_;
  TimerId timer_;
  TimePoint deadline_ = kNever;  // Of timer_, or kNever if that is not pending.
};

}  // namespace hst
