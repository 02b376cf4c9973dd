#include "handoff/source.h"

#include "base/check.h"
#include "handoff/public_address.h"

namespace hst::core {

SourceHandoff::SourceHandoff(HandoffHost& host, std::unique_ptr<PeerSender> peer, Epoch epoch,
                             const SocketAddress& target_address, const SocketAddress& client_address,
                             const OfferMessage& offer)
    : host_(host),
      peer_(std::move(peer)),
      machine_(epoch),
      sender_(*peer_, host.get_stream()),
      prepare_{.epoch = epoch,
               .target_address = select_public_address(host.get_config(), target_address, client_address)},
      client_capabilities_(offer.client.capabilities),
      client_address_(client_address) {
  host_.trace_transition({.epoch = epoch,
                          .machine = SourceTable::kName,
                          .from_state = "idle",
                          .to_state = SourceTable::kStateNames.front(),
                          .trigger = "start"});
  peer_->send_message(LinkKind::kControl, offer);
  timeout_.start(host_.get_config().prepare_timeout);
}

void SourceHandoff::handle_target_message(const PeerMessage::Body& body) {
  if (const auto* accept = std::get_if<AcceptMessage>(&body)) {
    prepare_.target_route = accept->target_route;
    prepare_.target_ticket = accept->target_ticket;
    if (!accept->target_group.members.empty() && client_capabilities_.contains(Capability::kLogGroups))
      target_group_ = {prepare_.epoch,
                       select_member_addresses(host_.get_config(), accept->target_group, client_address_)};
    host_.get_stream().set_handoff_queue_delay(accept->queue_delay);
    apply_trigger(Trigger::kAccept);
  } else if (const auto* refusal = std::get_if<RefuseMessage>(&body)) {
    apply_trigger(Trigger::kRefuse, refusal->reason);
  } else if (const auto* message = std::get_if<VoteMessage>(&body)) {
    if (message->vote == Vote::kCommitted) target_confirmation_ = Confirmation::kReceived;
    if (message->vote == Vote::kCommitVote && get_state() == kTransferring)
      early_vote_ = EarlyVote::kReceived;
    apply_trigger(to_trigger(message->vote), "the target aborted the handoff");
  } else if (std::holds_alternative<ForgottenMessage>(body)) {
    target_confirmation_ = Confirmation::kImpossible;
  }
}

void SourceHandoff::handle_client_frames(const Packet& packet) {
  for (const Frame& frame : packet.frames) {
    const auto* ready = std::get_if<ReadyFrame>(&frame);
    if (ready != nullptr && ready->epoch == machine_.get_epoch() && apply_trigger(Trigger::kReady))
      consent_ = *ready;
    const auto* vote = std::get_if<VoteFrame>(&frame);
    if (vote != nullptr && vote->epoch == machine_.get_epoch() && is_outcome(vote->vote)) {
      apply_trigger(to_trigger(vote->vote), "the client reported the target's abort");
    }
  }
  // Freezing here rather than in advance_attempt() saves the application an iteration of its event loop.
  if (get_state() == kCopying) transfer_bytes();
}

void SourceHandoff::handle_link_failure(const Reason& reason) {
  if (target_confirmation_ == Confirmation::kAwaited) target_confirmation_ = Confirmation::kImpossible;
  apply_trigger(Trigger::kCancel, {reason.code, "the peer link to the target failed: " + reason.text});
}

bool SourceHandoff::freeze(ByteView application_state, bool requests_early_vote) {
  if (!apply_trigger(Trigger::kFreeze)) return false;
  sender_.handle_freeze();
  application_state_.assign(application_state.begin(), application_state.end());
  if (requests_early_vote) early_vote_ = EarlyVote::kRequested;
  return true;
}

void SourceHandoff::advance_attempt(TimePoint now) {
  transfer_bytes();
  // An abort would not shorten the wait for this server's own commit, so vote_timeout starts after it.
  if (get_state() == kTransferring && !host_.is_last_batch_committed()) return;
  if (timeout_.has_expired(now)) {
    if (sender_.is_transfer_pending() && sender_.poll_progress()) {
      timeout_.start(host_.get_config().vote_timeout);
    } else if (get_state() == kOffering && peer_->poll_offer_progress()) {
      timeout_.start(host_.get_config().prepare_timeout);
    } else {
      apply_trigger(Trigger::kCancel, describe_timeout());
    }
  }
  timeout_.anchor(now);
}

void SourceHandoff::transfer_bytes() {
  if (get_state() == kPreparing || get_state() == kCopying) sender_.copy_ahead();
  if (get_state() == kCopying && !sender_.is_transfer_pending()) apply_trigger(Trigger::kCopyDone);
  if (get_state() == kTransferring) transfer_state();
  sender_.forward_segments();
}

void SourceHandoff::transfer_state() {
  const std::optional<LastBatch> batch = host_.find_last_batch();
  if (!batch || (!batch->is_committed && early_vote_ == EarlyVote::kNotRequested)) return;
  if (!sender_.send_state(consent_, *batch, application_state_)) return;
  const ReceiveBuffer& input = host_.get_stream().get_receive_buffer();
  HST_CHECK(input.is_fully_acknowledged(),
            "acknowledged_offset={} is behind consumed_offset={} at the cutover",
            input.get_acknowledged_offset().get_value(), input.get_consumed_offset().get_value());
  apply_trigger(Trigger::kState);
  if (early_vote_ == EarlyVote::kReceived) apply_trigger(Trigger::kCommitVote);
}

void SourceHandoff::write_frames(TimePoint now, Writer& frames) {
  if (now < prepare_timer_.get_deadline()) return;
  Stream& stream = host_.get_stream();
  // In a drain, the queue forms after the first attempts have started.
  stream.set_handoff_queue_delay(
      std::max(stream.get_handoff_queue_delay(), host_.get_endpoint_queue_delay()));
  // The client probes the target before it answers.
  prepare_timer_.poll_due(now, stream.get_repeat_schedule(/*round_trip_count=*/2));
  frames.write_tagged(prepare_);
  // A client answers PREPARE only once it has reached the target, but it answers PING unless it is silent.
  first_prepare_time_ = std::min(first_prepare_time_, now);
  if (!has_client_answered_ && now - first_prepare_time_ >= host_.get_config().prepare_timeout / 4)
    frames.write_tagged(PingFrame{});
  if (target_group_) frames.write_tagged(*target_group_);
  if (stream.get_handoff_queue_delay() > 0s && client_capabilities_.contains(Capability::kQueueDelay))
    frames.write_tagged(QueueDelayFrame{stream.get_handoff_queue_delay()});
}

std::optional<CloseCause> SourceHandoff::get_release_cause() const {
  if (get_state() != kReleased || target_confirmation_ == Confirmation::kAwaited) return std::nullopt;
  const bool has_target_confirmed = target_confirmation_ == Confirmation::kReceived;
  if (host_.get_votes().exit.is_confirmed())
    return has_target_confirmed ? CloseCause::kHandedOff : CloseCause::kHandedOffUnconfirmed;
  if (has_target_confirmed && is_client_confirmation_waived_) return CloseCause::kHandedOffUnconfirmed;
  return std::nullopt;
}

bool SourceHandoff::apply_trigger(Trigger trigger, const Reason& reason) {
  if (!machine_.apply_trigger(trigger, host_)) return false;
  if (abort_reason_.text.empty() || get_state() == kRefused) abort_reason_ = reason;
  enter_state();
  return true;
}

void SourceHandoff::enter_state() {
  prepare_timer_.stop();
  switch (get_state()) {
    case kPreparing:
      is_client_involved_ = true;
      timeout_.start(host_.get_config().prepare_timeout);
      return prepare_timer_.start();
    case kFreezing:
      timeout_.start(host_.get_config().freeze_timeout);
      return host_.emit_event(FreezeRequested{machine_.get_epoch()});
    case kTransferring:
      // Under overload, an abort would only add a retry to the load.
      return timeout_.start(host_.get_config().vote_timeout + 4 * peer_->get_overload_delay());
    case kVotedAbort:
      timeout_.stop();
      return announce_vote(Vote::kAbortVote);
    case kReleased:
      announce_vote(Vote::kCommitted);
      abort_reason_ = {};
      return report_outcome(HandoffOutcome::kCommitted);
    case kAborted:
      announce_vote(Vote::kAborted);
      return report_outcome(HandoffOutcome::kAborted);
    case kRefused:
      if (is_client_involved_) announce_vote(Vote::kAborted);
      return report_outcome(HandoffOutcome::kRefused);
    case kUnknown:
      return report_outcome(HandoffOutcome::kUnknown);
    case kOffering:
    case kCopying:
    case kAwaitingVote:
      return;
  }
}

void SourceHandoff::announce_vote(Vote vote) {
  peer_->send_vote(vote);
  if (!is_client_involved_) return;
  // The offset excludes FIN, which may have arrived after STATE left and is then unknown to the target.
  host_.get_votes().exit.announce_vote(machine_.get_epoch(), vote,
                                       host_.get_stream().get_receive_buffer().get_acknowledged_offset());
}

void SourceHandoff::report_outcome(HandoffOutcome outcome) {
  timeout_.stop();
  host_.emit_event(HandoffFinished{machine_.get_epoch(), outcome, std::move(abort_reason_.text),
                                   abort_reason_.code, abort_reason_.retry_delay});
}

Reason SourceHandoff::describe_timeout() const {
  switch (get_state()) {
    case kOffering:
      return "the target did not answer the offer within prepare_timeout";
    case kPreparing:
      return {has_client_answered_ ? ReasonCode::kNoTarget : ReasonCode::kUnspecified,
              "the client was not ready within prepare_timeout: it is silent or cannot reach the target"};
    case kCopying:
      return "the target stopped reading the buffered bytes";
    case kFreezing:
      return "the application did not freeze within freeze_timeout";
    default:
      return "the target did not vote within vote_timeout";
  }
}

}  // namespace hst::core
