#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "connection/client_handshake.h"
#include "connection/failover.h"

namespace hst::core {

class ConnectionTable;

// The handshakes that clients start beside their fence, so that a resume needs no round trip of its own. Each
// reserves the resume's handle, and withholds its last flight until the application calls resume().
class EarlyHandshakes {
 public:
  struct Entry {
    ConnectionHandle handle;
    ResumePoint point;
    TimePoint expiry_time;
    std::unique_ptr<ClientHandshake> handshake;
  };

  EarlyHandshakes(EndpointContext& context, ConnectionTable& table) : context_(context), table_(table) {}

  // With the best member of the group of `owner`. Requires `parameters.resume`.
  void start_handshake(const PossibleOwner& owner, const ClientParameters& parameters);
  // Returns false if `packet` belongs to no early handshake.
  bool handle_packet(const auto& packet) {
    const auto handle = handles_by_route_.find(packet.id.client_route);
    if (handle == handles_by_route_.end()) return false;
    ClientHandshake& handshake = *entries_.at(handle->second).handshake;
    handshake.handle_packet(packet);
    if (!handshake.is_complete()) handshake.send_due_packets();
    return true;
  }
  // Returns nothing unless a handshake fits `state`. The caller owns the result's handle.
  std::optional<Entry> take_handshake(const ResumeState& state);

  void expire_handshakes() {
    while (context_.now >= get_deadline()) discard_entry(entries_.begin()->first);
  }
  TimePoint get_deadline() const { return entries_.empty() ? kNever : entries_.begin()->second.expiry_time; }

 private:
  Entry take_entry(ConnectionHandle handle);
  void discard_entry(ConnectionHandle handle);

  EndpointContext& context_;
  ConnectionTable& table_;
  absl::btree_map<ConnectionHandle, Entry> entries_;  // Handles increase, so the oldest is first.
  absl::btree_map<Route, ConnectionHandle> handles_by_route_;
  absl::btree_map<ConnectionId, ConnectionHandle> handles_by_connection_;
};

}  // namespace hst::core
