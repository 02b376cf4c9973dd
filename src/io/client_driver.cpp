#include "hst/client_driver.h"

namespace hst {

ClientDriver::ClientDriver(EventLoop& loop, Client& client, const SocketConfig& config,
                           UdpDriver::EventHandler handler)
    : loop_(loop),
      client_(client),
      udp_driver_(loop, client.get_endpoint(), config, [this, handler = std::move(handler)](Event& event) {
        client_.advance_time(loop_.get_time());
        if (!client_.handle_event(event) && handler) handler(event);
      }) {
  client_.set_wakeup_callback([this] { update_timer(); });
  update_timer();
}

ClientDriver::~ClientDriver() {
  client_.set_wakeup_callback({});
  loop_.cancel_timer(timer_);
}

void ClientDriver::update_timer() {
  if (client_.get_next_deadline() >= deadline_) return;
  deadline_ = client_.get_next_deadline();
  loop_.cancel_timer(timer_);
  timer_ = loop_.add_timer(deadline_, [this] {
    deadline_ = kNever;
    client_.advance_time(loop_.get_time());
    update_timer();
  });
}

}  // namespace hst
