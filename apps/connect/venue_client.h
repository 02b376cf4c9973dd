#pragma once

#include "hst/address_watcher.h"
#include "hst/client_driver.h"
#include "hst/cluster_file.h"

namespace hst {

// The endpoint that carries all connections of one account.
class VenueClient {
 public:
  // Called for each logon, so that a long-running process follows a new key or token. Throws Error.
  using TokenSource = std::function<std::string()>;

  // If `logon_options` has no servers, they come from `cluster`. Its token comes from `get_token`. Throws
  // Error.
  VenueClient(EventLoop& loop, const ClusterConfig& cluster, LogonOptions logon_options,
              TokenSource get_token);

  EventLoop& get_loop() { return loop_; }
  const LogonOptions& get_logon_options() const { return logon_options_; }
  Duration get_liveness_timeout() const { return liveness_timeout_; }
  // The admission nodes' current addresses.
  std::vector<ServerAddress> list_servers();
  // Updates the servers of get_logon_options() to the admission nodes' current addresses. Throws Error.
  Connector start_logon(Connector::EventHandler handler);
  // Runs the loop briefly, so that servers receive the last packets of ended connections.
  void flush_packets();

 private:
  EventLoop& loop_;
  std::vector<ClusterNode> admission_nodes_;  // Empty if the servers are fixed.
  AddressWatcher addresses_;
  LogonOptions logon_options_;
  Duration liveness_timeout_;
  TokenSource get_token_;
  Endpoint endpoint_;
  Client client_{endpoint_};
  ClientDriver driver_;
};

}  // namespace hst
