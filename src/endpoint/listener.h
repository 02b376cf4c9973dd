#pragma once

#include <list>
#include <map>

#include "connection/connection_table.h"
#include "endpoint/retry_schedule.h"

namespace hst::core {

// The server's side of all incomplete handshakes (wire-format.md, "Handshake").
class Listener {
 public:
  Listener(EndpointContext& context, ConnectionTable& table)
      : context_(context), table_(table), cookie_secret_(context.generate_random<Secret>()) {}

  void handle_packet(const SocketAddress& source, const HandshakePacket& packet, std::size_t datagram_size);
  // Tells the client of a new handshake to try again later.
  void defer_handshake(const SocketAddress& source, const HandshakePacket& packet);
  Duration get_retry_backlog_time() const { return retry_schedule_.get_backlog_time(context_.now); }
  bool is_pending(const HandshakeId& id) const { return handshakes_by_token_.contains(id.token); }
  void expire_handshakes();
  TimePoint get_deadline() const {
    return handshakes_.empty() ? kNever : handshakes_.front().start_time + context_.config.liveness_timeout;
  }

 private:
  // The part of a handshake that EndpointConfig::handshake_runner may use on another thread.
  struct Exchange {
    Exchange(const EndpointContext& context, const HandshakePacket& identity, const SocketAddress& source);
    Bytes answer_parameters(ByteView client_parameters);

    std::optional<ResumeOfferMaker> offer_maker;
    std::optional<ResumeOffer> resume_offer;
    Capabilities capabilities = kLocalCapabilities;
    HandshakeStream stream;
  };
  struct PendingHandshake {
    std::shared_ptr<Exchange> exchange;
    ConnectionHandle handle;
    TimePoint start_time;
    std::optional<SocketAddress> host;  // Only if a cookie proved it: anyone can forge a source address.
    bool is_running = false;            // Another thread has `exchange`.
  };
  using HandshakeList = std::list<PendingHandshake>;

  // Returns the end of the list if the packet starts no handshake.
  HandshakeList::iterator start_handshake(const SocketAddress& source, const HandshakePacket& packet,
                                          std::size_t datagram_size);
  // Returns whether another thread handles `packet`.
  bool try_offload(PendingHandshake& pending, const SocketAddress& source, const HandshakePacket& packet,
                   std::size_t datagram_size);
  void send_flight(HandshakeStream& stream, const SocketAddress& destination, std::size_t received_size);
  void accept_connection(HandshakeList::iterator pending, const SocketAddress& source);
  void fail_oldest_handshake();
  void remove_handshake(HandshakeList::iterator pending);
  MacField make_cookie(const SocketAddress& source, const HandshakeId& id, TimePoint time) const;
  // Returns whether the packet's cookie validates `source`. If not, sends a RetryPacket.
  bool require_cookie(const SocketAddress& source, const HandshakePacket& packet);

  EndpointContext& context_;
  ConnectionTable& table_;
  const std::shared_ptr<Listener*> self_ = std::make_shared<Listener*>(this);  // For late completions.
  const Secret cookie_secret_;
  HandshakeList handshakes_;  // Oldest first.
  absl::flat_hash_map<Token, HandshakeList::iterator> handshakes_by_token_;
  std::map<SocketAddress, std::size_t> handshake_counts_by_host_;
  RetrySchedule retry_schedule_;
};

}  // namespace hst::core
