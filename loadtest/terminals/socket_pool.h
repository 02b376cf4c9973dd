#pragma once

#include <map>
#include <memory>
#include <vector>

#include "hst/client_driver.h"
#include "loadtest/proxy/terminal_port.h"

namespace hst::terminals {

// A client Endpoint on a port that tells the proxy its terminals' profile.
class TerminalSocket {
 public:
  // Only the IP address of `source` is used. Throws Error if no port of `profile` can be bound.
  TerminalSocket(EventLoop& loop, const EndpointConfig& config, const SocketAddress& source,
                 proxy::TerminalProfile profile, std::size_t class_count);

  Endpoint& get_endpoint() { return endpoint_; }
  Client& get_client() { return client_; }
  // Moves to another port of the same profile.
  void rebind();
  // While any suspension lasts, nothing is sent, no timer runs and arriving datagrams are lost.
  void begin_suspension();
  void end_suspension();
  bool is_suspended() const { return suspension_count_ > 0; }

 private:
  void bind_free_port();
  void bind_socket();

  EventLoop& loop_;
  Endpoint endpoint_;
  Client client_{endpoint_};
  std::optional<ClientDriver> driver_;
  SocketAddress address_;
  proxy::TerminalProfile profile_;
  std::size_t class_count_;
  unsigned suspension_count_ = 0;
};

struct SocketPoolConfig {
  EndpointConfig endpoint;
  SocketAddress server_address;  // Any node's. It determines the source addresses.
  std::size_t class_count = 1;
  std::size_t terminal_count = 1;
  std::size_t socket_count = 1;  // Exceeded only to give each profile one socket.
};

// Gives each terminal its own socket while descriptors and ports last, and shares sockets evenly beyond that.
class SocketPool {
 public:
  SocketPool(EventLoop& loop, SocketPoolConfig config) : loop_(loop), config_(std::move(config)) {}

  // Call once for each terminal.
  TerminalSocket& assign_socket(proxy::TerminalProfile profile);
  std::vector<EndpointStatistics> list_statistics() const;

 private:
  struct ProfileSockets {
    std::vector<std::unique_ptr<TerminalSocket>> sockets;
    std::size_t terminal_count = 0;
  };

  EventLoop& loop_;
  SocketPoolConfig config_;
  std::map<std::pair<std::size_t, std::uint32_t>, ProfileSockets> profiles_;
};

}  // namespace hst::terminals
