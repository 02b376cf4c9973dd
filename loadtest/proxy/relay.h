// Runs a NetworkModel on real sockets.
#pragma once

#include "hst/event_loop.h"
#include "loadtest/proxy/network_model.h"
#include "loadtest/proxy/relay_socket.h"

namespace hst::proxy {

struct NodeAddresses {
  SocketAddress listen_address;
  SocketAddress public_address;
  SocketAddress peer_address;
  bool is_relayed = true;  // False if another proxy process serves the node.
  std::optional<SocketAddress> controller_link_address;
};

struct RelayTotals {
  std::uint64_t datagram_count = 0;  // Received.
  std::uint64_t byte_count = 0;
  std::uint64_t dropped_count = 0;        // By the model.
  std::uint64_t overload_drop_count = 0;  // By the proxy's own buffers, which the scenario did not ask for.
};

class Relay {
 public:
  // Binds each relayed node's public and peer address, unless it equals the listen address. `nodes` is
  // indexed by NodeIndex. Throws Error.
  Relay(EventLoop& loop, const scenario::Scenario& scenario, const std::vector<NodeAddresses>& nodes);
  ~Relay();
  Relay(const Relay&) = delete;
  Relay& operator=(const Relay&) = delete;

  // As in NetworkModel.
  void add_sender_address(const SocketAddress& address, NodeIndex node) {
    model_.add_sender_address(address, node);
  }
  void set_start_time(TimePoint start_time) { model_.set_start_time(start_time); }
  // While `is_batching`, a datagram may be 1 ms late, and costs less CPU time.
  void set_batching(bool is_batching) { is_batching_ = is_batching; }
  // Runs one iteration of the loop, which ends no later than `deadline`, and sends the due datagrams.
  void run_once(TimePoint deadline);
  RelayTotals get_totals() const;

 private:
  struct Node {
    SocketAddress listen_address;
    RelaySocket* public_socket = nullptr;
    RelaySocket* peer_socket = nullptr;
  };

  struct DelayedDatagram {
    RelaySocket* socket;
    OutgoingDatagram datagram;
    TimePoint wakeup_time;
  };

  RelaySocket* bind_interface(const NodeAddresses& node, const SocketAddress& address);
  void watch_socket(RelaySocket* socket, std::function<void(const IncomingDatagram&)> handler);
  void read_socket(RelaySocket& socket, const std::function<void(const IncomingDatagram&)>& handler);
  void relay_to_node(NodeIndex node, Interface interface, const IncomingDatagram& datagram);
  void relay_from_node(const IncomingDatagram& datagram);
  void enqueue_datagram(const DeliveryTimes& times, RelaySocket* socket, const SocketAddress& destination,
                        Alias source, const IncomingDatagram& datagram);
  TimePoint get_wakeup_time() const;
  void send_due_datagrams();

  EventLoop& loop_;
  NetworkModel model_;
  std::deque<RelaySocket> sockets_;  // The first is the alias socket.
  std::vector<Node> nodes_;
  absl::btree_multimap<TimePoint, DelayedDatagram> queue_;  // Equal times keep their insertion order.
  std::size_t queued_size_ = 0;
  std::vector<OutgoingDatagram> send_batch_;
  std::uint64_t offload_group_ = 0;
  bool is_batching_ = false;
  RelayTotals totals_;
};

}  // namespace hst::proxy
