#pragma once

#include "endpoint/connection.h"
#include "handoff/source.h"
#include "handoff/target.h"

namespace hst::core {

// One epoch of a connection at a server. It begins with a handshake or as a handoff's target, and may end as
// a handoff's source.
class ServerConnection final : public Connection {
 public:
  // After a handshake.
  ServerConnection(EndpointContext& context, ConnectionHandle handle, const KeyLogRecord& keys,
                   const SocketAddress& client_address, Duration rtt, bool is_peer_link);
  // After an offer.
  ServerConnection(EndpointContext& context, ConnectionHandle handle, const ConnectionEpoch& attempt,
                   const OfferMessage& offer, std::unique_ptr<PeerPort> port);

  void handle_datagram(const SocketAddress& source, ByteView datagram) override;
  std::optional<Transmit> poll_transmit(MutableByteView buffer) override;
  TimePoint get_deadline() const override;

  ConnectionEpoch get_ownership() const { return {id_, channel_->get_epoch()}; }
  // Ends the epoch, and returns what it delivered.
  DeliveryAnswer handle_fence();

  // --- Handoff; see Endpoint ---

  Status check_handoff_start() const;
  ConnectionEpoch get_next_attempt() const { return {id_, Epoch{last_epoch_.get_value() + 1}}; }
  // Requires that check_handoff_start() is kOk.
  void start_handoff(std::unique_ptr<PeerPort> port, const SocketAddress& target_address);
  Status freeze(ByteView application_state);
  Status cancel_handoff();
  Status accept_handoff();
  Status refuse_handoff(std::string_view reason);

  // --- Peer links ---

  void handle_source_message(const PeerMessage::Body& body);
  void handle_forwarded_chunk(const ChunkMessage& chunk);
  void handle_target_message(const PeerMessage::Body& body);
  void handle_link_failure();

 private:
  // An unvalidated client address. Each packet from it permits one small packet to it.
  struct CandidatePath {
    SocketAddress address;
    Token token;
    bool is_challenge_due = false;
  };

  CloseCause handle_end(CloseCause cause) override;
  bool defers_close() const override { return access_ < Access::kSendOnly; }
  void attach_frames(Writer& frames) override;

  void handle_frames(const Packet& packet);
  void challenge_address(const SocketAddress& address);
  void validate_path(const Token& token);
  // Applies the state of the handoffs to the connection. Call it after anything that may have changed them.
  void reconcile_handoffs();
  Status finish_handoff_call(bool has_applied);
  OwnerTicket make_ticket() const;

  std::unique_ptr<SourceHandoff> source_;
  std::unique_ptr<TargetHandoff> target_;
  std::unique_ptr<CandidatePath> candidate_path_;
  std::optional<Duration> probe_timestamp_;  // To be echoed.
  RepeatTimer welcome_timer_;
  TimePoint position_report_time_;
  const std::uint64_t first_store_position_ = context_.get_store_position();
  Epoch last_epoch_;  // This epoch, or that of the latest attempt to leave it.
};

}  // namespace hst::core
