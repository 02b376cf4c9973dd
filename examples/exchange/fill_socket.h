// The protocol between the gateways and the matching engine: long polling over UDP. The engine numbers each
// account's fills from 0. A request is idempotent, so a lost datagram only requires another request.
#pragma once

#include <hst/event_loop.h>

#include <functional>
#include <vector>

#include "descriptor.h"
#include "order.h"

namespace exchange {

// A request has no fills. The engine returns it with some, as soon as it has any.
struct FillMessage {
  // The header takes at most 76 bytes and each fill 28, so a datagram has at most 1,200.
  static constexpr std::size_t kMaxFillCount = 40;

  std::string account;
  std::uint64_t first_index = 0;
  std::vector<Fill> fills;
};

class FillSocket {
 public:
  using Handler = std::function<void(const hst::SocketAddress& source, const FillMessage&)>;
  // The engine listens on `engine_address`. A gateway receives only from there.
  enum Role : std::uint8_t { kEngine, kGateway };

  FillSocket(hst::EventLoop& loop, const hst::SocketAddress& engine_address, Role role, Handler handler);
  ~FillSocket() { loop_.unwatch_descriptor(socket_.get()); }

  void send_message(const hst::SocketAddress& destination, const FillMessage& message) const;

 private:
  friend class FillPoller;

  void receive_message() const;

  hst::EventLoop& loop_;
  const hst::SocketAddress engine_address_;
  const Role role_;
  Handler handler_;
  Descriptor socket_;
};

// Repeats a gateway's request for one account.
class FillPoller {
 public:
  explicit FillPoller(FillSocket& socket) : socket_(socket) {}
  ~FillPoller() { socket_.loop_.cancel_timer(timer_); }
  FillPoller(const FillPoller&) = delete;
  FillPoller& operator=(const FillPoller&) = delete;

  // Sends the request at once if it is new.
  void set_request(const std::string& account, std::uint64_t first_index, bool is_enabled);

 private:
  void send_request();

  FillSocket& socket_;
  std::optional<FillMessage> request_;
  hst::TimerId timer_;
};

}  // namespace exchange
