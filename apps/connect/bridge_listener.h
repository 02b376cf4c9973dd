#pragma once

#include <deque>
#include <map>

#include "apps/connect/bridge.h"

namespace hst {

// Accepts TCP connections, gives each a Bridge, and logs its result.
class BridgeListener {
 public:
  // Unless `allows_other_users`, a TCP peer must belong to this process's user or to root. Throws Error if
  // `address` cannot be bound.
  BridgeListener(VenueClient& client, const SocketAddress& address, bool allows_other_users);
  ~BridgeListener();
  BridgeListener(const BridgeListener&) = delete;
  BridgeListener& operator=(const BridgeListener&) = delete;

  SocketAddress get_local_address() const;
  // Stops accepting, aborts every bridge, and stops the loop when all have ended.
  void shut_down(const Reason& reason);
  // After shut_down(): reports the bridges that still lack a final offset, and resets every socket. While
  // stderr is blocked, it runs the loop until that is stopped.
  void abandon_bridges();

 private:
  void watch_socket();
  void close_socket();
  void accept_connection();
  void start_bridge(OwnedDescriptor connection, const SocketAddress& peer_address);
  void print_lines();
  void stop_loop_if_finished();

  VenueClient& client_;
  OwnedDescriptor socket_;
  bool allows_other_users_;
  TimerId retry_timer_;
  TimerId print_timer_;
  TimerId discard_timer_;
  // These bypass the log, which drops lines: a gateway crash fails many connections whose offsets are all
  // needed.
  std::deque<std::string> unprinted_lines_;
  std::uint64_t last_bridge_id_ = 0;
  std::map<std::uint64_t, Bridge> bridges_;
};

}  // namespace hst
