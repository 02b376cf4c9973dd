#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "endpoint/connection_table.h"

namespace hst::core {

// Opens the connections between servers and dispatches their messages (protocol.md, "Peer links"). Towards a
// peer link it acts as the application.
class PeerLinks final : public PeerNetwork {
 public:
  PeerLinks(EndpointContext& context, ConnectionTable& table) : context_(context), table_(table) {}

  void open_target_link(const HandoffTarget& target) { get_target_peer(target); }
  Duration get_silence(const HandoffTarget& target) const;
  // Connects the source of `attempt` with `target`.
  std::unique_ptr<PeerPort> open_port(const HandoffTarget& target, const ConnectionEpoch& attempt,
                                      ConnectionHandle source);
  // See Endpoint.
  void apply_peer_filter();
  // Handles the context's link events and link datagrams.
  void dispatch_pending() {
    if (!context_.link_events.empty() || !context_.link_datagrams.empty()) dispatch_all();
  }

  PeerLinkId open_link(const std::string& name, const SocketAddress& peer_address) override;
  void close_link(PeerLinkId link) override;
  void send_message(PeerLinkId link, ByteView message) override;
  std::size_t get_backlog_size(PeerLinkId link) const override;

 private:
  struct Peer;
  class Port;
  struct PeerKey {
    SocketAddress address;
    std::string name;
    auto operator<=>(const PeerKey&) const = default;
  };

  const std::shared_ptr<Peer>& get_target_peer(const HandoffTarget& target);
  ConnectionHandle connect_lane(const std::shared_ptr<Peer>& peer);
  // Schedules and returns the connection, or null if the handle is no longer valid.
  Connection* schedule_connection(ConnectionHandle handle);

  void write_message(Connection& link, const PeerMessage& message);
  // Aborts `link` unless its peer is a compatible member of the cluster.
  void verify_peer(const Peer& peer, Connection& link);
  void dispatch_all();
  void handle_event(const Event& event);
  void read_messages(const std::shared_ptr<Peer>& peer, Connection& link);
  void dispatch_message(const std::shared_ptr<Peer>& peer, const PeerMessage& message, bool is_datagram);
  void handle_offer(const std::shared_ptr<Peer>& peer, const ConnectionEpoch& attempt,
                    const OfferMessage& offer);
  void handle_link_failure(Peer& peer, const Reason& reason);

  EndpointContext& context_;
  ConnectionTable& table_;
  std::map<PeerKey, std::shared_ptr<Peer>> target_peers_;
  std::map<ConnectionHandle, std::shared_ptr<Peer>> peers_by_link_;
  Bytes message_buffer_;
};

}  // namespace hst::core
