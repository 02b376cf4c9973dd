#pragma once

#include <hst/delivery_log.h>
#include <hst/event_loop.h>

#include <unordered_map>

#include "session.h"

namespace fix {

struct GatewayConfig {
  std::string name;
  hst::SocketAddress listen_address;
  std::shared_ptr<const hst::Credentials> credentials;
  hst::Secret status_secret{};
  std::string log_directory;
  hst::HandoffTarget next_gateway;
};

// Runs a Session on each connection that an admission node or another gateway hands over. To demonstrate
// handoffs, it moves a connection to the next gateway as soon as it has accepted an order on it.
class Gateway {
 public:
  Gateway(hst::EventLoop& loop, GatewayConfig config);

 private:
  struct Client {
    Session session;
    hst::TimerId heartbeat_timer;
  };

  void handle_event(const hst::Event& event);
  void activate_session(hst::ConnectionHandle handle, std::string_view application_state);
  void read_messages(hst::ConnectionHandle handle);
  void consume_input(hst::ConnectionHandle handle, const Session::Response& response);
  bool can_reply(hst::ConnectionHandle handle) const;
  // Requires can_reply().
  void write_reply(hst::ConnectionHandle handle, std::string_view reply);
  void restart_heartbeat_timer(hst::ConnectionHandle handle);

  hst::EventLoop& loop_;
  const GatewayConfig config_;
  hst::DeliveryLog log_;
  hst::Endpoint endpoint_;
  hst::UdpDriver driver_;
  std::unordered_map<hst::ConnectionHandle, Client> clients_;
};

}  // namespace fix
