#include "handoff/target.h"

namespace hst::core {
namespace {

// The source usually casts the second vote within this time, and the client then needs only the outcome.
constexpr Duration kSourceVoteTimeout = 5ms;
// Under heavy loss, a client this near often relays the vote before the peer link has repaired it.
constexpr Duration kMaxRelayRtt = 10ms;

}  // namespace

TargetHandoff::TargetHandoff(HandoffHost& host, std::unique_ptr<PeerSender> peer, HandoffCredit& credit,
                             Epoch epoch, const OfferMessage& offer)
    : host_(host),
      peer_(std::move(peer)),
      credit_(credit),
      handle_(host.get_handle()),
      machine_(epoch),
      activation_{.state_version = offer.state_version} {
  credit_.grant_credit(handle_, offer.client_rtt, host_.get_endpoint_queue_delay());
  host_.get_stream().set_handoff_queue_delay(
      std::max(credit_.get_queue_delay(), host_.get_endpoint_queue_delay()));
}

void TargetHandoff::handle_source_message(const PeerMessage::Body& body) {
  if (const auto* message = std::get_if<VoteMessage>(&body))
    apply_trigger(to_trigger(message->vote), "the source aborted the handoff");
  if (get_state() == kVotedCommit && std::holds_alternative<StateCommittedMessage>(body)) await_source_vote();
  if (get_state() != kPrepared) return;
  if (const auto* message = std::get_if<StateMessage>(&body)) import_state(*message);
  if (const auto* chunk = std::get_if<ChunkMessage>(&body); chunk != nullptr && !import_chunk(*chunk)) {
    apply_trigger(Trigger::kCancel, "the buffered bytes exceed max_buffered_bytes");
  }
}

void TargetHandoff::handle_client_frames(const Packet& packet) {
  credit_.handle_client_packet(handle_);
  const auto* vote = packet.find_frame<VoteFrame>();
  if (vote != nullptr && vote->epoch == machine_.get_epoch() && is_outcome(vote->vote)) {
    apply_trigger(to_trigger(vote->vote), "the client reported the source's abort");
  }
  const auto* probe = packet.find_frame<ProbeFrame>();
  // Only the source could second a vote on a provisional state.
  if (probe != nullptr && probe->is_source_lost)
    apply_trigger(is_state_provisional_ ? Trigger::kEnd : Trigger::kCancel, "the client has lost the source");
}

bool TargetHandoff::accept(const AcceptMessage& message) {
  if (!apply_trigger(Trigger::kAccept)) return false;
  peer_->send_message(LinkKind::kControl, message);
  return true;
}

void TargetHandoff::apply_timeout(TimePoint now) {
  source_vote_timeout_.anchor(now);
  if (!source_vote_timeout_.has_expired(now)) return;
  source_vote_timeout_.stop();
  announce_to_client(Vote::kCommitVote);
}

bool TargetHandoff::import_chunk(const ChunkMessage& chunk) {
  Stream& stream = host_.get_stream();
  return chunk.direction == Direction::kFromClient ? stream.get_receive_buffer().import_chunk(chunk)
                                                   : stream.get_send_buffer().import_chunk(chunk);
}

void TargetHandoff::import_state(const StateMessage& message) {
  const TransferredState& state = message.state;
  is_state_provisional_ = message.is_provisional;
  credit_.complete_handoff(handle_, state.path.rtt);
  Stream& stream = host_.get_stream();
  if (!host_.can_commit()) {
    apply_trigger(Trigger::kRefuse, get_storage_refusal());
  } else if (state.application_state.size() > host_.get_config().max_application_state_size) {
    apply_trigger(Trigger::kCancel, "the application state exceeds max_application_state_size");
  } else if (!stream.get_receive_buffer().import_state(state) ||
             !stream.get_send_buffer().import_state(state)) {
    apply_trigger(Trigger::kCancel, "the state does not match the buffered bytes");
  } else {
    cutover_offset_ = state.delivered_offset;
    path_estimate_ = state.path;
    path_token_ = state.path_token;
    source_position_ = {state.source_incarnation, state.source_position};
    activation_.application_state.assign(state.application_state.begin(), state.application_state.end());
    const auto& validator = host_.get_config().state_validator;
    const std::optional<Reason> refusal =
        validator ? validator(host_.get_handle(), activation_) : std::nullopt;
    apply_trigger(refusal ? Trigger::kRefuse : Trigger::kState, refusal.value_or(Reason{}));
  }
}

bool TargetHandoff::apply_trigger(Trigger trigger, const Reason& reason) {
  if (!machine_.apply_trigger(trigger, host_)) return false;
  if (has_failed()) reason_ = reason;
  enter_state();
  return true;
}

void TargetHandoff::enter_state() {
  source_vote_timeout_.stop();
  switch (get_state()) {
    case kVotedCommit:
      if (!is_state_provisional_) await_source_vote();
      return peer_->send_vote(Vote::kCommitVote);
    case kActive:
      // The source repeats the outcome too, and a client that lacks it keeps probing.
      announce_to_client(Vote::kCommitted);
      host_.get_votes().entry.stop_repeating();
      return host_.get_votes().entry.repeat_once();
    case kAborted:
      peer_->send_vote(Vote::kAborted);
      return announce_to_client(Vote::kAborted);
    case kRefused:
      return peer_->send_message(LinkKind::kControl, RefuseMessage{reason_});
    case kForgotten:
      // The vote stays valid, but repeating it could only make the client commit to an inactive target.
      host_.get_votes().entry = {};
      return peer_->send_message(LinkKind::kControl, ForgottenMessage{});
    case kOffered:
    case kPrepared:
      return;
  }
}

void TargetHandoff::await_source_vote() {
  is_state_provisional_ = false;
  const bool is_client_relay =
      path_estimate_.rtt <= kMaxRelayRtt && decode_loss_rate(path_estimate_.loss_rate) >= kHeavyLossRate;
  // The shortest timeout still lets the source's vote in the same datagram come first.
  source_vote_timeout_.start((is_client_relay ? 1ns : kSourceVoteTimeout) +
                             2 * host_.get_stream().get_handoff_queue_delay());
}

void TargetHandoff::announce_to_client(Vote vote) {
  host_.get_votes().entry.announce_vote(machine_.get_epoch(), vote, cutover_offset_);
}

}  // namespace hst::core
