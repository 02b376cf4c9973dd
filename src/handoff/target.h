#pragma once

#include "handoff/credit.h"
#include "handoff/peer_sender.h"
#include "handoff/state_machine.h"

namespace hst::core {

// The target's side of one attempt. The host's stream collects the state, but stays unused until kActive.
class TargetHandoff {
 public:
  using enum TargetTable::State;

  // The attempt holds a grant of `credit` until STATE arrives.
  TargetHandoff(HandoffHost& host, std::unique_ptr<PeerSender> peer, HandoffCredit& credit, Epoch epoch,
                const OfferMessage& offer);
  ~TargetHandoff() { credit_.remove_handoff(handle_); }

  void handle_source_message(const PeerMessage::Body& body);
  void handle_client_frames(const Packet& packet);
  void handle_link_failure() { apply_trigger(Trigger::kCancel, "the peer link from the source failed"); }
  void handle_connection_end() { apply_trigger(Trigger::kEnd); }
  // These return whether they applied to the current state.
  bool accept(const AcceptMessage& message);
  bool refuse(const Reason& reason) {
    return get_state() == kOffered && apply_trigger(Trigger::kRefuse, reason);
  }

  // Call it before each packet.
  void apply_timeout(TimePoint now);
  TimePoint get_deadline() const { return source_vote_timeout_.get_deadline(); }

  TargetTable::State get_state() const { return machine_.get_state(); }
  bool has_failed() const { return get_state() > kActive; }
  const Reason& get_reason() const { return reason_; }
  // From STATE.
  const PathEstimate& get_path_estimate() const { return path_estimate_; }
  const std::optional<Token>& get_path_token() const { return path_token_; }
  const LogPosition& get_source_position() const { return source_position_; }
  // Both require kActive.
  std::unique_ptr<PeerSender> take_source() { return std::move(peer_); }
  HandoffActivated take_activation() { return std::move(activation_); }

 private:
  bool import_chunk(const ChunkMessage& chunk);
  void import_state(const StateMessage& message);
  bool apply_trigger(Trigger trigger, const Reason& reason = {});
  void enter_state();
  void await_source_vote();
  void announce_to_client(Vote vote);

  HandoffHost& host_;
  std::unique_ptr<PeerSender> peer_;
  HandoffCredit& credit_;
  const ConnectionHandle handle_;
  StateMachine<TargetTable> machine_;
  Timeout source_vote_timeout_;
  bool is_state_provisional_ = false;  // See StateMessage.
  StreamOffset cutover_offset_;
  PathEstimate path_estimate_;
  std::optional<Token> path_token_;
  LogPosition source_position_;
  HandoffActivated activation_;
  Reason reason_;
};

}  // namespace hst::core
