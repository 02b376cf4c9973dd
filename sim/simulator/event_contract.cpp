#include "sim/simulator/event_contract.h"

#include <algorithm>
#include <utility>

#include "sim/simulator/violation.h"

namespace hst::sim {

void EventContract::record_handoff_start(Epoch epoch) { pending_epochs_.push_back(epoch); }

void EventContract::record_event(const Event::Details& details) {
  static constexpr std::array kPhaseNames = {"connecting", "connected", "resolving", "unannounced",
                                             "offered",    "owning",    "ended"};
  const Phase phase = phase_;
  const bool is_established = phase == Phase::kConnected || phase == Phase::kOwning;
  const bool is_allowed = std::visit(
      Overloaded{[&](const Readable&) { return is_established; },
                 [&](const Writable&) { return is_established || phase == Phase::kConnecting; },
                 [&](const Connected&) { return advance_phase(Phase::kConnecting, Phase::kConnected); },
                 [&](const Accepted&) { return advance_phase(Phase::kUnannounced, Phase::kOwning); },
                 [&](const HandoffOffered&) { return advance_phase(Phase::kUnannounced, Phase::kOffered); },
                 [&](const HandoffActivated&) { return advance_phase(Phase::kOffered, Phase::kOwning); },
                 [&](const FreezeRequested& request) {
                   return phase == Phase::kOwning &&
                          std::ranges::count(pending_epochs_, request.epoch) == 1 &&
                          std::exchange(latest_announced_epoch_, request.epoch) < request.epoch;
                 },
                 [&](const HandoffPreparing& preparing) {
                   pending_epochs_.push_back(preparing.epoch);
                   return phase == Phase::kConnected &&
                          std::exchange(latest_announced_epoch_, preparing.epoch) < preparing.epoch;
                 },
                 [&](const HandoffFinished& finished) {
                   return std::erase(pending_epochs_, finished.epoch) == 1 &&
                          finished.reason.empty() == (finished.outcome == HandoffOutcome::kCommitted);
                 },
                 [&](const Closed& closed) { return !has_pending_attempt() && accept_closed(closed.cause); },
                 [&](const FinalOffsetResolved&) { return advance_phase(Phase::kResolving, Phase::kEnded); }},
      details);
  SIM_REQUIRE(is_allowed, "events: unexpected {} for a handle that is {} with {} pending attempts",
              describe_event(details), kPhaseNames[static_cast<std::size_t>(phase)], pending_epochs_.size());
}

bool EventContract::advance_phase(Phase expected_phase, Phase next_phase) {
  return std::exchange(phase_, next_phase) == expected_phase;
}

bool EventContract::accept_closed(CloseCause cause) {
  const bool is_client = phase_ == Phase::kConnecting || phase_ == Phase::kConnected;
  const Phase phase =
      std::exchange(phase_, is_client && cause != CloseCause::kCompleted ? Phase::kResolving : Phase::kEnded);
  switch (cause) {
    case CloseCause::kCompleted:
    case CloseCause::kClosedLocally:
    case CloseCause::kClosedByPeer:
    case CloseCause::kTimedOut:
      return is_client || phase == Phase::kOwning;
    case CloseCause::kHandshakeFailed:
    case CloseCause::kOwnerLost:
      return is_client;
    case CloseCause::kFenced:
    case CloseCause::kHandedOff:
    case CloseCause::kHandedOffUnconfirmed:
    case CloseCause::kOutcomeUnknown:
      return phase == Phase::kOwning;
    case CloseCause::kNeverActivated:
      return phase == Phase::kOffered;
  }
  return false;
}

std::string describe_event(const Event::Details& details) {
  return std::visit<std::string>(
      Overloaded{[](const Readable&) { return "Readable"; }, [](const Writable&) { return "Writable"; },
                 [](const Connected&) { return "Connected"; }, [](const Accepted&) { return "Accepted"; },
                 [](const HandoffOffered& offered) {
                   return fmt::format("HandoffOffered(by {})",
                                      offered.is_resume ? "the client" : offered.source_name);
                 },
                 [](const HandoffActivated&) { return "HandoffActivated"; },
                 [](const FreezeRequested&) { return "FreezeRequested"; },
                 [](const HandoffPreparing& preparing) {
                   return fmt::format("HandoffPreparing(epoch {})", preparing.epoch.get_value());
                 },
                 [](const HandoffFinished& finished) {
                   return fmt::format("HandoffFinished(epoch {}, {}, \"{}\")", finished.epoch.get_value(),
                                      to_string(finished.outcome), finished.reason);
                 },
                 [](const Closed& closed) {
                   return fmt::format("Closed({}, \"{}\", saved {}, sent {})", to_string(closed.cause),
                                      closed.reason, closed.saved_offset.get_value(),
                                      closed.sent_offset.get_value());
                 },
                 [](const FinalOffsetResolved& resolved) {
                   return fmt::format(
                       "FinalOffsetResolved({}{})",
                       resolved.final_offset ? fmt::to_string(resolved.final_offset->get_value()) : "unknown",
                       resolved.resume_state ? ", resumable" : "");
                 }},
      details);
}

}  // namespace hst::sim
