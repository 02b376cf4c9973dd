#pragma once

#include "endpoint/delay_signal.h"
#include "endpoint/ingress_queue.h"
#include "endpoint/listener.h"
#include "endpoint/status_responder.h"
#include "endpoint/store_poller.h"
#include "peer/peer_router.h"

namespace hst::core {

// Assembles an endpoint's parts, and routes time, datagrams, events and calls to them.
class Dispatcher {
 public:
  Dispatcher(EndpointConfig config, TimePoint now) : context_(std::move(config), now) {}

  // See Endpoint.
  void advance_time(TimePoint now);
  void handle_datagram(const SocketAddress& source, ByteView datagram);
  void queue_datagram(const SocketAddress& source, ByteView datagram, TimePoint arrival_time);
  void queue_datagrams(std::span<const ReceivedDatagram> datagrams, TimePoint arrival_time);
  void handle_queued_datagrams(bool is_socket_backlogged);
  void report_socket_overflow();
  void set_busy(bool is_busy) { is_busy_ = is_busy; }
  std::optional<Event> poll_event();
  std::optional<Transmit> poll_transmit(MutableByteView buffer);
  TimePoint get_next_deadline() const;

  // The application's connection, or null if `handle` is not valid.
  Connection* find_connection(ConnectionHandle handle) const {
    Connection* connection = table_.find(handle);
    return connection != nullptr && connection->is_in_group(context_.application) ? connection : nullptr;
  }
  // Like find_connection, for a call that may give the connection something to send.
  Connection* schedule_connection(ConnectionHandle handle) {
    Connection* connection = find_connection(handle);
    if (connection != nullptr) context_.schedule(handle);
    return connection;
  }

  EndpointContext& get_context() { return context_; }
  ConnectionTable& get_table() { return table_; }
  PeerRouter& get_peer_router() { return peer_router_; }
  BackgroundPacer& get_background_pacer() { return background_pacer_; }
  Duration get_peer_silence(const HandoffTarget& target) const;

 private:
  void start_due_round();
  void update_queue_delay();
  void report_queued_link(const SocketAddress& source, ByteView datagram);
  bool try_handle_at_once(const IngressQueue::Classification& classification,
                          const ReceivedDatagram& datagram);
  void handle_queued_batch(TrafficClass traffic_class, std::size_t max_count);
  IngressQueue::Classification classify_datagram(ByteView datagram) const;
  bool has_handshake_backlog() const;
  bool should_defer_client(const IngressQueue::Classification& classification) const;
  void shed_datagram(const SocketAddress& source, ByteView datagram);
  void handle_protected_datagram(const SocketAddress& source, ByteView datagram);
  void handle_cleartext_datagram(const SocketAddress& source, ByteView datagram);
  // Runs the work that an input has left for the peer links and the store, until none remains.
  void dispatch_pending();
  bool take_cleartext_turn();
  void measure_output_wait();
  std::optional<Transmit> poll_cleartext_datagram(MutableByteView buffer);
  std::optional<Transmit> poll_first_connection(MutableByteView buffer);
  std::optional<Transmit> count_transmit(const std::optional<Transmit>& transmit);

  EndpointContext context_;
  ConnectionTable table_{context_};
  Listener listener_{context_, table_};
  BackgroundPacer background_pacer_{context_, table_};
  PeerRouter peer_router_{context_, table_, background_pacer_};
  StatusResponder status_responder_{context_, table_};
  StorePoller store_poller_{context_, table_, status_responder_, peer_router_};
  IngressQueue ingress_queue_;
  WorkScheduler work_scheduler_{context_.config.cpu_clock};
  bool has_round_ended_ = false;
  bool has_unsent_output_ = false;     // Whether the driver stopped before poll_transmit() was empty.
  std::size_t immediate_count_ = 0;    // The datagrams of this round that were not queued.
  DelaySignal socket_delay_;           // For peer links, whose datagrams wait only in the socket.
  DelaySignal connection_delay_;       // For established connections.
  unsigned contested_poll_count_ = 0;  // Since both cleartext datagrams and connections have been waiting.
  bool is_busy_ = false;
  struct OutputSample {
    TimePoint start_time;
    std::size_t remaining_count = 0;  // The turns up to that of the connection that was last at `start_time`.
  } output_sample_;
  std::size_t turn_size_ = 0;  // Bytes that the first ready connection has sent in its turn.
};

}  // namespace hst::core
