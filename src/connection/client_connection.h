#pragma once

#include "connection/client_handshake.h"
#include "connection/connection.h"
#include "connection/failover.h"
#include "connection/final_offset_resolver.h"
#include "connection/retired_channels.h"
#include "connection/takeover_resolver.h"
#include "handoff/client.h"

namespace hst::core {

// A connection at its client, through all epochs.
class ClientConnection final : public Connection {
 public:
  ClientConnection(EndpointContext& context, ConnectionHandle handle, ConnectionGroup& group,
                   const SocketAddress& address, const std::string& server_name,
                   const ConnectOptions& options = {});
  // `early_handshake` may be null.
  ClientConnection(EndpointContext& context, ConnectionHandle handle, const ResumeState& state,
                   std::unique_ptr<ClientHandshake> early_handshake);
  // Only takes another endpoint's connection over, and then ends.
  ClientConnection(EndpointContext& context, ConnectionHandle handle, ConnectionGroup& group,
                   const TakeoverTicketFields& ticket, const TakeoverOptions& options);

  void handle_datagram(const SocketAddress& source, ByteView datagram) override;
  void handle_cleartext_packet(const HandshakePacket& packet);
  void handle_cleartext_packet(const RetryPacket& packet);
  void handle_cleartext_packet(const BusyPacket& packet);
  void handle_cleartext_packet(const StatusReplyPacket& packet);
  void handle_cleartext_packet(const GroupReplyPacket& packet);
  void handle_cleartext_packet(const TakeoverReplyPacket& packet);
  std::optional<Transmit> poll_transmit(MutableByteView buffer) override;
  TimePoint get_deadline() const override;
  bool is_finished() const override;
  // Requires an unfinished handshake. See ClientHandshake.
  void remove_flight_limit() { handshake_->remove_flight_limit(); }
  bool is_handshake_deferred() const { return handshake_ && handshake_->is_deferred(); }
  // Both as in Endpoint.
  std::optional<TakeoverTicket> make_takeover_ticket() const {
    return failover_ && owner_ && !has_ended() ? failover_->make_takeover_ticket(*owner_) : std::nullopt;
  }
  Status detach();

 private:
  // The target of the undecided attempt.
  struct Candidate {
    ClientHandoff handoff;
    Channel channel;
    PossibleOwner owner;
    bool has_ended = false;  // At the target. This is not a vote.
  };

  // Why the current epoch has ended at its owner.
  struct OwnerEnd {
    CloseCause cause;
    Reason reason;
    TimePoint time;
  };

  Access get_access() const override { return is_established_ ? Access::kFull : Access::kNone; }
  CloseCause handle_end(CloseCause cause) override;
  void report_closed(Closed closed) override;
  bool defers_close() const override { return has_consented(); }
  void attach_frames(Writer& frames) override;

  void open_channel_if_complete();
  void start_resumed_epoch(const ResumeOffer& offer);
  // Returns whether `reply` is an authentic one about a possible owner of the open connection.
  bool handle_query_reply(const auto& reply);
  // Returns whether `datagram` belongs to `channel`.
  bool try_handle_datagram(const Channel& channel, ByteView datagram);
  void handle_packet(Epoch epoch, const Packet& packet);
  void apply_handoff_frames(Epoch epoch, const Packet& packet);
  void handle_owner_packet(const Packet& packet);
  void handle_non_owner_packet(Epoch epoch, const Packet& packet);
  void handle_welcome(const WelcomeFrame& welcome);
  void handle_store_position(const StorePositionFrame& frame, const PacketHeader& header);
  void handle_owner_vote(const VoteFrame& vote);
  void handle_prepare(const PrepareFrame& prepare, const QueueDelayFrame* queue);
  void handle_resume_keys(const ResumeKeysFrame& frame);
  void handle_log_group(const LogGroupFrame& frame);
  void handle_owner_close(const CloseFrame& close, const Reason& reason);
  Channel& get_channel(Epoch epoch);

  bool has_consented() const {
    return candidate_ && candidate_->handoff.get_state() == ClientHandoff::kConsented;
  }
  // Switches to the candidate, or retires it, if the attempt is decided.
  void reconcile_candidate();
  // For evidence of a later attempt, which the source starts only after the earlier one has aborted.
  void abort_candidate();
  // The highest epoch that any frame from the owner has carried.
  Epoch get_last_epoch() const;
  void end_if_no_owner_is_left();

  void update_timers();
  void advance_takeover();
  void monitor_owner();
  Connected get_handshake_result() const;
  bool is_awaiting_activation() const { return handshake_ && is_established_; }  // Only in a resume.
  TimePoint get_batch_time() const {
    return is_awaiting_activation() ? failover_->get_batch_time() : kImmediately;
  }
  // When to ask whether the silent owner has restarted.
  TimePoint get_status_query_time() const;
  TimePoint get_input_ping_time() const;
  ResumePoint get_resume_point() const;
  void report_final_offset(FinalOffsetResolved result);
  std::optional<Transmit> poll_non_owner_channels(MutableByteView buffer);

  std::vector<SocketAddress> lookup_addresses_;  // The first server, and then those of ConnectOptions.
  std::unique_ptr<Failover> failover_;
  std::unique_ptr<ClientHandshake> handshake_;
  std::shared_ptr<const Connected> refused_handshake_result_;
  std::unique_ptr<Candidate> candidate_;
  std::unique_ptr<FinalOffsetResolver> resolver_;
  std::unique_ptr<TakeoverResolver> takeover_;
  RetiredChannels retired_channels_;
  std::unique_ptr<OwnerEnd> owner_end_;
  TimePoint stall_start_time_ = kNever;       // Since when the owner cannot commit, by its own report.
  TimePoint last_query_time_ = kImmediately;  // Of a status query.
  bool is_behind_flight_ = false;
  bool is_established_ = false;  // The client has had a ticket, so it may send.
  std::optional<PossibleOwner> owner_;
  StreamOffset checkpoint_offset_;  // The owner's store need not hold the bytes before it.
};

}  // namespace hst::core
