#pragma once

#include <list>

#include "peer/background_pacer.h"

namespace hst::core {

// Exchanges peer messages with another server, over one connection (protocol.md, "Peer links").
class PeerLink {
 public:
  // Valid until the Closed event of `connection` has been handled.
  PeerLink(EndpointContext& context, Connection& connection) : context_(context), connection_(connection) {}

  // Reliable and ordered. A full send buffer fails the link.
  void send_message(const PeerMessage& message);
  // Unreliable, and may overtake other messages.
  void send_datagram(const PeerMessage& message);
  // Queues `message` for flush_background_messages().
  void queue_background_message(Bytes message);
  // Sends the part of the queue that `pacer` allows. Call it again for each Writable event.
  void flush_background_messages(BackgroundPacer& pacer);
  std::size_t get_background_backlog_size() const { return background_size_; }
  // Returns the message that `part` completes.
  std::optional<Bytes> add_background_part(const BackgroundMessage& part);
  // Calls `handler` for each complete message that has arrived.
  void read_messages(const std::function<void(const PeerMessage&)>& handler);
  // Fails the link unless the server `name` is a compatible member of the cluster. `identity` is empty until
  // the handshake is complete.
  void verify_peer(const std::string& name, const PeerIdentity& identity);
  // See Connection.
  void set_dormant(bool is_dormant) { use_connection().set_dormant(is_dormant); }
  void abort(const Reason& reason) { use_connection().abort(reason); }

  // The part of the stream that the peer has yet to read.
  OffsetRange get_backlog() const { return connection_.get_stream().get_send_buffer().get_unsaved_range(); }
  // Asks for a Writable event when the backlog shrinks.
  void watch_backlog() { use_connection().request_writable(); }
  bool is_established() const { return connection_.is_established(); }
  Duration get_rtt() const { return connection_.get_stream().get_rtt(); }
  Duration get_peer_queue_delay() const { return connection_.get_stream().get_peer_queue_delay(); }
  // As in FailureDetector, for the link's own oldest request or for another.
  Duration get_silence() const { return get_silence(connection_.get_request_age()); }
  Duration get_silence(Duration request_age) const { return connection_.get_silence(request_age); }

 private:
  Connection& use_connection() {
    context_.schedule(connection_.get_handle());
    return connection_;
  }

  EndpointContext& context_;
  Connection& connection_;
  std::list<Bytes> background_queue_;
  std::size_t background_offset_ = 0;  // The part of the first queued message that has been sent.
  std::size_t background_size_ = 0;
  Bytes background_input_;
};

}  // namespace hst::core
