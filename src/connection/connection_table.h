#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/prefetch.h"
#include "connection/client_connection.h"
#include "connection/early_handshakes.h"
#include "connection/server_connection.h"

namespace hst::core {

// Owns an endpoint's connections, and finds them by route, handle or ownership.
class ConnectionTable {
 public:
  explicit ConnectionTable(EndpointContext& context);

  // Reserves a route. Throws Error if none is left.
  ConnectionHandle allocate_handle(bool is_peer_link = false);
  // `arguments` follow the context, the handle and `group` in the connection's constructor.
  template <typename... Arguments>
  ConnectionHandle add_client(ConnectionGroup& group, Arguments&&... arguments) {
    const ConnectionHandle handle = allocate_handle(group.profile.is_peer_link);
    insert(
        std::make_unique<ClientConnection>(context_, handle, group, std::forward<Arguments>(arguments)...));
    return handle;
  }
  ConnectionHandle add_resumed_client(const ResumeState& state);
  template <typename... Arguments>
  ServerConnection& add_server(ConnectionHandle handle, Arguments&&... arguments) {
    auto connection =
        std::make_unique<ServerConnection>(context_, handle, std::forward<Arguments>(arguments)...);
    ServerConnection& server = *connection;
    ownerships_[server.get_ownership()] = &server;
    insert(std::move(connection));
    return server;
  }
  // Frees the route, and destroys its connection if it has one.
  void release_route(Route route);

  Route get_route_count() const { return connections_.size(); }
  // These return null if there is no match.
  Connection* find(Route route) const {
    return route < connections_.size() ? connections_[route].get() : nullptr;
  }
  Connection* find(ConnectionHandle handle) const {
    Connection* connection = find(get_index(handle));
    return connection != nullptr && connection->get_handle() == handle && connection->is_handle_valid()
               ? connection
               : nullptr;
  }
  ServerConnection* find(const ConnectionEpoch& ownership) const;

 private:
  void insert(std::unique_ptr<Connection> connection);

  EndpointContext& context_;
  std::vector<std::unique_ptr<Connection>> connections_;  // By route.
  // By is_link_route(). Reused oldest first, after late packets have ceased.
  std::array<std::deque<Route>, 2> free_routes_;
  std::uint64_t handle_count_;
  absl::flat_hash_map<ConnectionEpoch, ServerConnection*> ownerships_;
  EarlyHandshakes early_handshakes_{context_, *this};
};

inline void prefetch_connection(const Connection* connection) {
  prefetch_memory(connection, sizeof(ServerConnection));
}

// These return null if `connection` is null or of the other side.
inline ServerConnection* as_server(Connection* connection) {
  return connection != nullptr && connection->get_side() == Side::kServer
             ? static_cast<ServerConnection*>(connection)
             : nullptr;
}
inline ClientConnection* as_client(Connection* connection) {
  return connection != nullptr && connection->get_side() == Side::kClient
             ? static_cast<ClientConnection*>(connection)
             : nullptr;
}

}  // namespace hst::core
