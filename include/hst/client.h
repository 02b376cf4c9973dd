// Runs the Connectors of one Endpoint, without I/O. See docs/guides/client.md.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>
#include <utility>
#include <vector>

#include "hst/connector.h"

namespace hst {

// ClientDriver runs it on an EventLoop. Another driver calls advance_time() after the Endpoint's, passes each
// of the Endpoint's events to handle_event(), and waits no longer than until get_next_deadline(). The
// Connectors' event handlers run only inside those two calls.
class Client {
 public:
  // `endpoint` must outlive the client, and the client its Connectors.
  explicit Client(Endpoint& endpoint) : endpoint_(endpoint) {}
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  Endpoint& get_endpoint() const { return endpoint_; }

  void advance_time(TimePoint now);
  // Returns false, and leaves `event` unchanged, if it belongs to no Connector.
  bool handle_event(Event& event);
  TimePoint get_next_deadline() const;
  // `callback` runs when the deadline may have become earlier. It may call only get_next_deadline().
  void set_wakeup_callback(std::function<void()> callback) { wakeup_callback_ = std::move(callback); }

 private:
  friend class Connector;

  void add_route(ConnectionHandle handle, Connector& connector) { routes_[handle] = &connector; }
  // Aborts the connection unless it has ended, and discards its remaining events.
  void abandon_connection(ConnectionHandle handle);
  void set_timer(Connector& connector, TimePoint deadline);
  void queue_event(Connector& connector, ConnectorEvent event);
  void discard_events(const Connector& connector);
  // Calls `produce_events`, and then the handler of each queued event.
  void dispatch_events(const std::function<void()>& produce_events);

  Endpoint& endpoint_;
  TimePoint now_;
  std::unordered_map<ConnectionHandle, Connector*> routes_;              // Null for an abandoned connection.
  std::map<std::pair<TimePoint, ConnectionHandle>, Connector*> timers_;  // By deadline and Connector ID.
  // A handler runs after its Connector's call has returned, so it may call or destroy that Connector.
  std::vector<std::pair<Connector*, ConnectorEvent>> events_;
  std::size_t next_event_index_ = 0;
  std::function<void()> wakeup_callback_;
  bool is_dispatching_ = false;
};

}  // namespace hst
