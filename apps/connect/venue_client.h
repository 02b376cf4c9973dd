#pragma once

#include <unordered_map>

#include "hst/cluster_file.h"
#include "hst/event_loop.h"

namespace hst {

// The endpoint that carries all connections of one account, with an event handler for each connection.
class VenueClient {
 public:
  // Called for each logon, so that a long-running process follows a new key or token. Throws Error.
  using TokenSource = std::function<std::string()>;

  // `cluster` must outlive the client. Throws Error.
  VenueClient(EventLoop& loop, const ClusterConfig& cluster, TokenSource get_token);

  EventLoop& get_loop() { return loop_; }
  Endpoint& get_endpoint() { return endpoint_; }
  // In random order, and never empty.
  std::vector<ClusterNode> list_admission_nodes() const;
  // Throws Error.
  Bytes create_logon_request() const;

  void set_event_handler(ConnectionHandle handle, UdpDriver::EventHandler handler);
  // Aborts the connection unless it has ended, and ignores its further events.
  void release_connection(ConnectionHandle handle);
  // Runs the loop briefly, so that servers receive the last packets of ended connections.
  void flush_packets();

 private:
  void dispatch_event(Event& event);

  EventLoop& loop_;
  const ClusterConfig& cluster_;
  TokenSource get_token_;
  std::unordered_map<ConnectionHandle, UdpDriver::EventHandler> handlers_;
  Endpoint endpoint_;
  UdpDriver driver_;
};

}  // namespace hst
