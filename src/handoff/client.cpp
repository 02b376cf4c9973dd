#include "handoff/client.h"

namespace hst::core {
namespace {

// After the first answer, target probes only keep the path open and collect an abort.
constexpr Duration kConsentedProbeInterval = 100ms;

}  // namespace

ClientHandoff::ClientHandoff(HandoffHost& host, const PrepareFrame& prepare, TimePoint now)
    : host_(host),
      machine_(prepare.epoch),
      start_time_(now),
      consent_{.epoch = prepare.epoch, .target_rtt = host.get_stream().get_rtt()} {
  probe_timer_.start();
  host_.emit_event(HandoffPreparing{prepare.epoch, prepare.target_address});
}

void ClientHandoff::handle_target_frames(TimePoint now, const Packet& packet) {
  if (const auto* vote = packet.find_frame<VoteFrame>()) handle_vote(*vote);
  const auto* probe_ack = packet.find_frame<ProbeAckFrame>();
  if (probe_ack == nullptr || !apply_trigger(Trigger::kProbeAck)) return;
  consent_timestamp_ = now - start_time_;
  consent_.target_rtt = std::max<Duration>(consent_timestamp_ - probe_ack->timestamp, 1us);
  // The token reaches the target inside STATE, which validates the path without a packet that could be lost.
  if (const auto* challenge = packet.find_frame<PathChallengeFrame>()) consent_.path_token = challenge->token;
  ready_timer_.start();
  probe_timer_.start();
  probe_timer_.poll_due(now, get_probe_schedule());
}

// A later probe means that STATE is overdue. The target then needs a validated path for its abort.
bool ClientHandoff::is_answered_by_consent(const Packet& packet) const {
  const auto* probe_ack = packet.find_frame<ProbeAckFrame>();
  const auto* challenge = packet.find_frame<PathChallengeFrame>();
  return get_state() == kConsented && probe_ack != nullptr && challenge != nullptr &&
         probe_ack->timestamp <= consent_timestamp_ && challenge->token == consent_.path_token;
}

void ClientHandoff::handle_repeated_prepare(TimePoint now) {
  RepeatTimer& timer = get_state() == kProbing ? probe_timer_ : ready_timer_;
  timer.end_backoff(now, host_.get_stream().get_repeat_schedule().timeout);
}

void ClientHandoff::handle_vote(const VoteFrame& frame) {
  if (frame.epoch != get_epoch() || !apply_trigger(to_trigger(frame.vote))) return;
  is_outcome_from_server_ = is_outcome(frame.vote);
  if (get_state() == kCommitted) host_.get_stream().get_send_buffer().mark_saved(frame.cutover_offset);
}

// The answer follows the source's last commit and the vote, which meet the queues of both servers.
RepeatSchedule ClientHandoff::get_ready_schedule() const {
  return host_.get_stream().get_repeat_schedule(/*round_trip_count=*/2);
}

void ClientHandoff::write_source_frames(TimePoint now, Writer& frames) {
  if (ready_timer_.poll_due(now, get_ready_schedule())) frames.write_tagged(consent_);
}

void ClientHandoff::write_target_frames(TimePoint now, bool is_source_lost, Writer& frames) {
  if (is_source_lost && !std::exchange(is_source_lost_, true) && get_state() == kConsented)
    probe_timer_.start();
  if (probe_timer_.poll_due(now, get_probe_schedule()))
    frames.write_tagged(ProbeFrame{now - start_time_, is_source_lost});
}

RepeatSchedule ClientHandoff::get_probe_schedule() const {
  if (get_state() == kProbing) return host_.get_stream().get_repeat_schedule();
  RetransmissionTimeout timeout = get_ready_schedule().timeout;
  timeout.answer_delay = kConsentedProbeInterval;
  // The queue of a source that was fenced for its delay no longer matters.
  if (is_source_lost_) timeout.queue_delay = {};
  return {timeout};
}

bool ClientHandoff::apply_trigger(Trigger trigger) {
  if (!machine_.apply_trigger(trigger, host_)) return false;
  if (get_state() == kCommitted) host_.emit_event(HandoffFinished{get_epoch(), HandoffOutcome::kCommitted});
  if (get_state() == kAborted)
    host_.emit_event(HandoffFinished{get_epoch(), HandoffOutcome::kAborted, "a server aborted the handoff"});
  if (get_state() == kAbandoned)
    host_.emit_event(HandoffFinished{get_epoch(), HandoffOutcome::kUnknown, "the connection ended"});
  return true;
}

}  // namespace hst::core
