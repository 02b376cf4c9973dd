#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>

#include "edge_runtime/proxy_header_reader.h"
#include "edge_runtime/terminal_connection.h"
#include "hst/cluster_file.h"

namespace hst::edge {

// Accepts and owns the TCP connections of an edge.
class TerminalListener {
 public:
  // Both must outlive the listener.
  TerminalListener(EventLoop& loop, Edge& edge) : context_{loop, edge} {}
  ~TerminalListener() { stop_listening(); }
  TerminalListener(const TerminalListener&) = delete;
  TerminalListener& operator=(const TerminalListener&) = delete;

  // `get_tls` returns the context for each new connection. Throws Error.
  void add_address(const SocketAddress& address, std::function<SSL_CTX&()> get_tls);
  void stop_listening();
  void set_allowed_origins(std::vector<std::string> origins) {
    context_.allowed_origins = std::move(origins);
  }
  void set_max_connections(std::size_t count) { max_connection_count_ = count; }
  void set_proxy_addresses(std::vector<Subnet> subnets) { proxy_addresses_ = std::move(subnets); }
  // Ends the connections whose client certificate a revocation list of `tls` revokes.
  void close_revoked_connections(SSL_CTX& tls);
  // Call it once in each iteration, after the events.
  void flush_connections();

  std::size_t get_connection_count() const { return connections_.size() + header_readers_.size(); }
  bool is_full() const { return get_connection_count() >= max_connection_count_; }
  std::uint64_t get_refused_count() const { return refused_count_; }
  std::uint64_t get_failed_handshake_count() const { return context_.failed_handshake_count; }

 private:
  struct Port {
    OwnedDescriptor descriptor;
    std::function<SSL_CTX&()> get_tls;
    TimerId retry_timer;
  };

  void watch_port(Port& port);
  void accept_connections(Port& port);
  void read_proxy_header(const Port& port, OwnedDescriptor descriptor, const SocketAddress& proxy_address);
  void add_connection(SSL_CTX& tls, OwnedDescriptor descriptor, const SocketAddress& client_address);

  ConnectionContext context_;
  std::list<Port> ports_;
  std::vector<Subnet> proxy_addresses_;
  std::list<std::optional<ProxyHeaderReader>> header_readers_;
  absl::flat_hash_set<std::unique_ptr<TerminalConnection>> connections_;
  std::size_t max_connection_count_ = SIZE_MAX;
  std::uint64_t refused_count_ = 0;
};

}  // namespace hst::edge
