#pragma once

#include "base/heap_optional.h"
#include "connection/connection.h"
#include "connection/log_reporter.h"
#include "connection/ownership_recorder.h"
#include "connection/path_validator.h"
#include "connection/resume_acceptor.h"
#include "handoff/source.h"
#include "handoff/target.h"

namespace hst::core {

// What a completed handshake tells its server.
struct AcceptedHandshake {
  ConnectionGroup& group;
  KeyLogRecord keys;
  SocketAddress client_address;
  Duration rtt{};
  PeerIdentity peer;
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
                   const OfferMessage& offer, std::unique_ptr<PeerSender> peer);

  void handle_datagram(const SocketAddress& address, ByteView datagram) override;
  std::optional<Transmit> poll_transmit(MutableByteView buffer) override;
  TimePoint get_deadline() const override;
  bool is_handoff_source() const override { return std::holds_alternative<Leaving>(state_); }
  Status request_end(const EndRequestMessage& request) override {
    return apply_end_request(request, /*is_deferred=*/false);
  }

  ConnectionEpoch get_ownership() const { return {id_, channel_->get_epoch()}; }
  bool is_arrival_unsettled() const {
    return unconfirmed_source_ != nullptr || !channel_->get_votes().entry.is_confirmed();
  }

  // --- Durability ---

  void prefetch_recorder() const { prefetch_memory(ownership_recorder_.get(), sizeof(OwnershipRecorder)); }
  void release_output(const Recorder::HeldOutput& output);
  std::optional<LastBatch> find_last_batch() const override;
  // Ends the epoch, and returns what it delivered.
  DeliveryAnswer handle_client_fence();
  // The log group has fenced the epoch. The records beyond `answer` will never commit.
  void handle_log_fence(const DeliveryAnswer& answer);
  // See Endpoint.
  Status start_session(std::string_view account);
  Status record_session_end(CloseCause cause, ReasonCode reason_code);
  Status end_session();
  Status record_checkpoint(ByteView application_state);
  Status record_change(ByteView change);
  Status record_frozen_change(ByteView change);
  bool is_checkpoint_due() const {
    return ownership_recorder_ && ownership_recorder_->is_checkpoint_due(context_.config.state_version);
  }
  bool is_resumable() const { return ownership_recorder_ && ownership_recorder_->is_resumable(); }

  // --- Handoff; see Endpoint ---

  Status check_handoff_start() const;
  ConnectionEpoch get_next_attempt() const { return {id_, Epoch{last_epoch_.get_value() + 1}}; }
  // Requires that check_handoff_start() is kOk.
  void start_handoff(std::unique_ptr<PeerSender> peer, const HandoffTarget& target);
  Status freeze(Epoch epoch, ByteView application_state);
  Status cancel_handoff();
  Status waive_client_confirmation();
  Status request_failover(Duration stall_duration);
  Status accept_handoff();
  Status refuse_handoff(const Reason& reason);

  // --- Peer links ---

  void handle_source_message(const PeerMessage::Body& body);
  void handle_forwarded_chunk(const ChunkMessage& chunk);
  void handle_target_message(const PeerMessage::Body& body);
  void handle_link_failure(Epoch attempt_epoch, const Reason& reason);

 private:
  // Resuming or Arriving -> Owning <-> Leaving. Each can become Ended.
  struct Owning {};
  using Resuming = std::unique_ptr<ResumeAcceptor>;
  using Arriving = std::unique_ptr<TargetHandoff>;
  using Leaving = std::unique_ptr<SourceHandoff>;
  struct Ended {
    Access last_access;
    bool is_announced;                      // The application has had, or will have, an event for the handle.
    std::unique_ptr<PeerSender> successor;  // After a committed handoff.
    BatchNumber end_batch{};                // Closed waits for it.
  };

  Access get_access() const override;
  bool has_failover_request() const override { return log_reporter_.has_failover_request(context_.now); }
  bool is_flushing() const override;
  CloseCause handle_end(CloseCause cause) override;
  bool is_close_cause_final() const override;
  void report_closed(Closed closed) override;
  void handle_polled_ownership() override { finish_end_requests(); }
  bool defers_close() const override { return get_access() < Access::kSendOnly; }
  void attach_frames(Writer& frames) override;
  void handle_kept_segment(const Segment& segment, std::size_t size) override;
  void record_input(OffsetRange range, ByteView payload) override;
  void record_output(ByteView data) override;

  void handle_frames(const Packet& packet);
  void handle_resume_frame(const ResumeFrame& frame);
  OwnerTicket make_ticket() const;

  // Returns null in any other state.
  template <typename Alternative>
  typename Alternative::pointer find_machine() const {
    const Alternative* machine = std::get_if<Alternative>(&state_);
    return machine == nullptr ? nullptr : machine->get();
  }
  // Every input to a state's machine goes through here. Returns kInvalidState in any other state, or if
  // `input` returns false.
  template <typename Alternative>
  Status apply_input(const auto& input);
  // These destroy their argument if it has finished.
  void advance_state(ResumeAcceptor& acceptor);
  void advance_state(TargetHandoff& target);
  void advance_state(SourceHandoff& source);
  void activate(const LogPosition& predecessor, const HandoffActivated& state,
                bool has_session_ended = false);
  // The source may forget the connection once it has this confirmation.
  void confirm_activation();
  Status append_change(ByteView change);
  void hold_output();
  Recorder::HeldOutput get_held_output() const;
  bool should_request_early_vote() const;
  // `is_deferred` is set if the application made the request while the connection was frozen.
  Status apply_end_request(const EndRequestMessage& request, bool is_deferred);
  // Passes `request` on if the connection has left.
  void defer_end_request(const EndRequestMessage& request);
  void apply_frozen_end_request(const EndRequestMessage& request);
  // Returns false unless a handoff from this epoch has committed.
  bool try_send_to_successor(const PeerMessage::Body& body);
  // Tells the successor once neither the application nor an earlier owner can request the end any more.
  void finish_end_requests();

  std::variant<Owning, Resuming, Arriving, Leaving, Ended> state_;
  std::unique_ptr<PeerSender> unconfirmed_source_;
  std::unique_ptr<OwnershipRecorder> ownership_recorder_;  // From the activation on, with a replicated store.
  std::unique_ptr<EndRequestMessage> deferred_end_;        // Waits for the outcome of a vote.
  PathValidator path_validator_;
  LogReporter log_reporter_;
  HeapOptional<Secret> resume_secret_hash_;
  ReplyCounter probe_replies_;
  Duration probe_timestamp_{};  // To be echoed.
  RepeatTimer welcome_timer_;
  BatchNumber last_batch_;
  BatchNumber confirmation_batch_;        // It has the activation, which the source must not forget before.
  Epoch last_epoch_;                      // This epoch, or that of the latest attempt to leave it.
  bool was_idle_before_attempt_ = false;  // When the latest attempt started.
  bool has_deferred_finish_ = false;      // It precedes `deferred_end_`.
  bool may_receive_end_request_ = false;  // From the previous owner.
};

}  // namespace hst::core
