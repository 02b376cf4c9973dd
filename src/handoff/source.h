#pragma once

#include "handoff/state_machine.h"
#include "handoff/state_sender.h"

namespace hst::core {

// The source's side of one attempt.
class SourceHandoff {
 public:
  using enum SourceTable::State;

  SourceHandoff(HandoffHost& host, std::unique_ptr<PeerSender> peer, Epoch epoch,
                const SocketAddress& target_address, const SocketAddress& client_address,
                const OfferMessage& offer);

  void handle_target_message(const PeerMessage::Body& body);
  void handle_client_frames(const Packet& packet);
  // Call it for each new packet of the client, with or without frames.
  void record_client_packet() { has_client_answered_ |= get_state() == kPreparing; }
  // Call it for each segment that the receive buffer has accepted.
  void handle_client_segment(const Segment& segment, std::size_t size) { sender_.add_segment(segment, size); }
  void handle_link_failure(const Reason& reason);
  void handle_connection_end() {
    apply_trigger(Trigger::kEnd, {ReasonCode::kConnectionEnded, "the connection ended"});
  }
  // These return whether they applied to the current state.
  bool freeze(ByteView application_state, bool requests_early_vote);
  bool cancel() { return apply_trigger(Trigger::kCancel, "the application cancelled the handoff"); }
  bool waive_client_confirmation() { return is_client_confirmation_waived_ = get_state() == kReleased; }
  // Requires is_frozen(). The target applies an EndRequestMessage if the handoff commits.
  void send_to_target(const PeerMessage::Body& body) { peer_->send_message(LinkKind::kControl, body); }
  // No other call may follow.
  std::unique_ptr<PeerSender> take_target() {
    peer_->end_attempt();
    return std::move(peer_);
  }

  // Moves bytes to the target and applies the timeout. Call it before each packet.
  void advance_attempt(TimePoint now);
  void write_frames(TimePoint now, Writer& frames);
  TimePoint get_deadline() const { return std::min(timeout_.get_deadline(), prepare_timer_.get_deadline()); }

  SourceTable::State get_state() const { return machine_.get_state(); }
  bool has_aborted() const { return get_state() >= kAborted; }
  bool stops_delivery() const { return get_state() >= kFreezing && !has_aborted(); }
  bool is_frozen() const { return get_state() >= kTransferring && !has_aborted(); }
  // Whether the source is frozen, but still sends its committed output.
  bool is_flushing() const { return sender_.is_output_shared() && get_state() < kReleased; }
  // After a commit: how the connection ends here, once no confirmation is outstanding.
  std::optional<CloseCause> get_release_cause() const;

 private:
  enum class Confirmation : std::uint8_t { kAwaited, kReceived, kImpossible };

  // Whether the target votes during the last commit.
  enum class EarlyVote : std::uint8_t { kNotRequested, kRequested, kReceived };

  bool apply_trigger(Trigger trigger, const Reason& reason = {});
  void enter_state();
  void transfer_bytes();
  void transfer_state();
  void announce_vote(Vote vote);
  void report_outcome(HandoffOutcome outcome);
  Reason describe_timeout() const;

  HandoffHost& host_;
  std::unique_ptr<PeerSender> peer_;
  StateMachine<SourceTable> machine_;
  StateSender sender_;
  Timeout timeout_;
  PrepareFrame prepare_;
  std::optional<LogGroupFrame> target_group_;
  const Capabilities client_capabilities_;
  const SocketAddress client_address_;
  RepeatTimer prepare_timer_;
  TimePoint first_prepare_time_ = kNever;
  bool is_client_involved_ = false;
  bool has_client_answered_ = false;  // Since PREPARE.
  bool is_client_confirmation_waived_ = false;
  Confirmation target_confirmation_ = Confirmation::kAwaited;
  EarlyVote early_vote_ = EarlyVote::kNotRequested;
  ReadyFrame consent_;
  Bytes application_state_;
  Reason abort_reason_;
};

}  // namespace hst::core
