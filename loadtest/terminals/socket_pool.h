#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <vector>

#include "hst/event_loop.h"
#include "loadtest/proxy/terminal_port.h"

namespace hst::terminals {

class EventReceiver {
 public:
  virtual void handle_event(const Event& event) = 0;

 protected:
  ~EventReceiver() = default;
};

// A client Endpoint on a port that tells the proxy its terminals' profile.
class TerminalSocket {
 public:
  // Only the IP address of `source` is used. Throws Error if no port of `profile` can be bound.
  TerminalSocket(EventLoop& loop, const EndpointConfig& config, const SocketAddress& source,
                 proxy::TerminalProfile profile, std::size_t class_count);

  Endpoint& get_endpoint() { return endpoint_; }
  // `receiver` gets the connection's events until release().
  ConnectionHandle connect(const SocketAddress& address, const std::string& server_name,
                           EventReceiver& receiver);
  void release(ConnectionHandle handle) { receivers_.erase(handle.get_value()); }
  // Moves to another port of the same profile.
  void rebind();

 private:
  void bind_free_port(const std::function<void(const SocketAddress&)>& bind);

  Endpoint endpoint_;
  absl::flat_hash_map<std::uint64_t, EventReceiver*> receivers_;
  std::optional<UdpDriver> driver_;
  SocketAddress address_;
  proxy::TerminalProfile profile_;
  std::size_t class_count_;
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
