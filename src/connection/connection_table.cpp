#include "connection/connection_table.h"

namespace hst::core {

// The count starts at a random 39-bit value, so that another endpoint's handles are not valid here.
ConnectionTable::ConnectionTable(EndpointContext& context)
    : context_(context), handle_count_(std::bit_cast<std::uint64_t>(context.generate_random<Token>()) >> 25) {
  context.early_handshakes = &early_handshakes_;
}

ConnectionHandle ConnectionTable::allocate_handle(bool is_peer_link) {
  std::deque<Route>& free_routes = free_routes_[is_peer_link];
  while (free_routes.empty()) {
    if (connections_.size() == kRouteCount) {
      throw Error(ErrorKind::kInvalidArgument, fmt::format("an endpoint cannot hold more than {} connections",
                                                           kRouteCount - kRouteCount / kLinkRouteStride));
    }
    free_routes_[is_link_route(connections_.size())].push_back(connections_.size());
    connections_.emplace_back();
    context_.scheduler.add_route();
  }
  // The low 24 bits are get_index(handle). The count above them makes the handle unique.
  ++handle_count_;
  const ConnectionHandle handle{(handle_count_ << 24) | free_routes.front()};
  free_routes.pop_front();
  ++context_.statistics.record_count;
  return handle;
}

ConnectionHandle ConnectionTable::add_resumed_client(const ResumeState& state) {
  std::optional<EarlyHandshakes::Entry> early = early_handshakes_.take_handshake(state);
  const ConnectionHandle handle = early ? early->handle : allocate_handle();
  insert(std::make_unique<ClientConnection>(context_, handle, state,
                                            early ? std::move(early->handshake) : nullptr));
  return handle;
}

void ConnectionTable::insert(std::unique_ptr<Connection> connection) {
  const ConnectionHandle handle = connection->get_handle();
  connections_[get_index(handle)] = std::move(connection);
  context_.schedule(handle);
}

void ConnectionTable::release_route(Route route) {
  if (const ServerConnection* server = as_server(find(route))) ownerships_.erase(server->get_ownership());
  connections_[route].reset();
  context_.scheduler.set_deadline(route, kNever);
  free_routes_[is_link_route(route)].push_back(route);
  --context_.statistics.record_count;
}

ServerConnection* ConnectionTable::find(const ConnectionEpoch& ownership) const {
  const auto entry = ownerships_.find(ownership);
  return entry == ownerships_.end() ? nullptr : entry->second;
}

}  // namespace hst::core
