#pragma once

#include "endpoint/connection.h"
#include "endpoint/ownership_recorder.h"
#include "endpoint/resume_acceptor.h"
#include "handoff/source.h"
#include "handoff/target.h"

namespace hst::core {

// What a completed handshake tells its server.
struct AcceptedHandshake {
  KeyLogRecord keys;
  SocketAddress client_address;
  Duration rtt{};
  PeerIdentity peer;
  bool is_peer_link = false;
  bool is_recorded = false;
  ClientParameters parameters;
  std::optional<ResumeOffer> resume_offer;
};

// One epoch of a connection at a server. It begins with a handshake, as a handoff's target or with a resume,
// and may end as a handoff's source.
class ServerConnection final : public Connection {
 public:
  ServerConnection(EndpointContext& context, ConnectionHandle handle, const AcceptedHandshake& handshake);
  ServerConnection(EndpointContext& context, ConnectionHandle handle, const ConnectionEpoch& attempt,
                   const OfferMessage& offer, std::unique_ptr<PeerPort> port);

  void handle_datagram(const SocketAddress& source, ByteView datagram) override;
  std::optional<Transmit> poll_transmit(MutableByteView buffer) override;
  TimePoint get_deadline() const override;
  Status request_end(const EndRequestMessage& request) override;

  ConnectionEpoch get_ownership() const { return {id_, channel_->get_epoch()}; }

  // --- Durability ---

  void release_output(const Recorder::HeldOutput& output);
  std::optional<LogPosition> find_committed_position() const override;
  // Ends the epoch, and returns what it delivered.
  DeliveryAnswer handle_client_fence();
  // The log group has fenced the epoch. The records beyond `answer` will never commit.
  void handle_log_fence(const DeliveryAnswer& answer);
  // See Endpoint.
  Status record_checkpoint(ByteView application_state);
  Status record_change(ByteView change);
  bool is_checkpoint_due() const {
    return ownership_recorder_ && ownership_recorder_->is_checkpoint_due(context_.config.state_version);
  }
  bool is_resumable() const { return ownership_recorder_ && ownership_recorder_->is_resumable(); }

  // --- Handoff; see Endpoint ---

  Status check_handoff_start() const;
  ConnectionEpoch get_next_attempt() const { return {id_, Epoch{last_epoch_.get_value() + 1}}; }
  // Requires that check_handoff_start() is kOk.
  void start_handoff(std::unique_ptr<PeerPort> port, const SocketAddress& target_address);
  Status freeze(Epoch epoch, ByteView application_state);
  Status cancel_handoff();
  Status accept_handoff();
  Status refuse_handoff(const Reason& reason);

  // --- Peer links ---

  void handle_source_message(const PeerMessage::Body& body);
  void handle_forwarded_chunk(const ChunkMessage& chunk);
  void handle_target_message(const PeerMessage::Body& body);
  void handle_link_failure(Epoch attempt_epoch, const Reason& reason);

 private:
  // An unvalidated client address. Each packet from it permits one small packet to it.
  struct CandidatePath {
    SocketAddress address;
    Token token;
    bool is_challenge_due = false;
  };

  CloseCause handle_end(CloseCause cause) override;
  void report_closed(Closed closed) override;
  bool defers_close() const override { return access_ < Access::kSendOnly; }
  void attach_frames(Writer& frames) override;
  void record_input(OffsetRange range, ByteView payload) override;
  void record_output(ByteView data) override;

  void handle_frames(const Packet& packet);
  void challenge_address(const SocketAddress& address);
  void validate_path(const Token& token);
  void attach_log_frames(Writer& frames);

  // Makes this server the owner.
  void activate(const LogPosition& predecessor, const HandoffActivated& state);
  void hold_output();
  // Applies the state of the handoffs to the connection. Call it after anything that may have changed them.
  void reconcile_handoffs();
  void reconcile_resume();
  void reconcile_target();
  void reconcile_source();
  Status finish_handoff_call(bool has_applied);
  OwnerTicket make_ticket() const;

  std::unique_ptr<SourceHandoff> source_;
  std::unique_ptr<TargetHandoff> target_;  // Until the activation is confirmed.
  std::unique_ptr<ResumeAcceptor> resume_;
  std::unique_ptr<OwnershipRecorder> ownership_recorder_;  // From the activation on, with a replicated store.
  std::unique_ptr<EndRequestMessage> deferred_end_;        // Waits for the outcome of a vote.
  std::unique_ptr<CandidatePath> candidate_path_;
  std::optional<Secret> resume_secret_hash_;
  bool is_announced_ = true;  // The application has had, or will have, an event for the handle.
  std::optional<Duration> probe_timestamp_;  // To be echoed.
  RepeatTimer welcome_timer_;
  TimePoint position_report_time_ = context_.now;
  const std::uint64_t first_store_position_ = context_.recorder.get_committed_position();
  std::uint64_t first_group_version_ = 0;  // The client got it together with the ticket.
  BatchNumber last_batch_;
  Epoch last_epoch_;  // This epoch, or that of the latest attempt to leave it.
};

}  // namespace hst::core
