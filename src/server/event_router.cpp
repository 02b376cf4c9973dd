#include "server/event_router.h"

#include "server/account_keeper.h"
#include "server/session_log.h"
#include "support/errors.h"
#include "support/exceptions.h"

namespace hst::server {

void EventRouter::handle_event(const Event& event) const {
  context.accounts.apply_events();
  context.sessions.prefetch_event_sessions(event.handle, context.endpoint);
  if (SessionHost* host = context.sessions.find_host(event.handle)) {
    return std::visit(
        Overloaded{[&](const Readable&) { serve_host(*host); }, [&](const Writable&) { serve_host(*host); },
                   [&](const HandoffActivated&) { handle_activation(*host); },
                   [&](const FreezeRequested& request) { handle_freeze_request(*host, request.epoch); },
                   [&](const HandoffFinished& finished) { handle_outcome(*host, finished); },
                   [&](const Closed& closed) { handle_close(*host, closed); },
                   [](const auto&) {}},  // The other events are a client's, or precede the host.
        event.details);
  }
  if (const auto* accepted = std::get_if<Accepted>(&event.details))
    return handle_accept(event.handle, accepted->peer);
  if (const auto* offer = std::get_if<HandoffOffered>(&event.details))
    return handle_offer(event.handle, *offer);
  control.handle_event(event);
}

std::optional<Reason> EventRouter::validate_state(ConnectionHandle handle,
                                                  const HandoffActivated& activated) const try {
  SessionHost* host = context.sessions.find_host(handle);
  if (host == nullptr) throw_invalid_input("the offer was not accepted");
  const bool is_gateway = context.self.role == NodeRole::kGateway;
  const bool is_resume = host->activation_cause == ActivationCause::kResume;
  if (is_resume && activated.application_state.empty()) {
    if (!is_gateway) return std::nullopt;
    return Reason{ReasonCode::kNotResumable, "the connection had not logged on; log on at an admission node"};
  }
  DecodedState decoded = decode_session_state(activated, context.get_time());
  if (is_resume && context.directory.is_account_revoked(decoded.state.account))
    return Disconnector::get_revocation_reason();
  if (decoded.state.has_ended) {
    host->session = make_ended_session({});
    host->flags.is_deactivated = true;
  } else if (!decoded.state.logon) {
    host->session = restore_session(context.application, decoded, activated.state_version);
  } else if (is_gateway) {
    host->session = context.application.create_session(*decoded.state.logon);
    if (!host->session) throw_invalid_input("create_session() returned null");
  }
  host->state = std::move(decoded.state);
  if (is_resume) host->state.is_pinned = false;
  context.accounts.handle_validation(*host);
  return std::nullopt;
} catch (...) {
  log_warning("handoff state rejected", {{"reason", describe_current_exception()}});
  return Reason{ReasonCode::kInvalidState,
                fmt::format("the session state was rejected: {}", describe_current_exception())};
}

SessionHost& EventRouter::add_host(ConnectionHandle handle, SessionPhase phase) const {
  return context.sessions.add_host(handle, context.endpoint.get_info(handle).value_or(ConnectionInfo{}),
                                   phase);
}

std::optional<Reason> EventRouter::get_refusal(bool is_logon) const {
  if (is_logon ? !drainer.accepts_logons() : drainer.is_draining()) return drainer.get_refusal();
  if (context.sessions.get_count() >= context.endpoint_config.max_connections)
    return Reason{ReasonCode::kConnectionLimit, "the node has reached max_connections"};
  if (!context.can_commit())
    return Reason{ReasonCode::kStorageUnavailable, "the node cannot reach a majority of its log group",
                  kRefusalLifetime};
  return std::nullopt;
}

// The client of a resume can choose only among the members of its owner's log group.
std::optional<Reason> EventRouter::check_offer(const HandoffOffered& offer) const {
  if (offer.is_resume) return std::nullopt;
  if (context.self.role != NodeRole::kGateway)
    return Reason{ReasonCode::kWrongRole, "the node is not a gateway"};
  const ClusterNode* source = context.directory.find_node(offer.source_name);
  const bool is_logon = source != nullptr && source->role == NodeRole::kAdmission;
  if (std::optional<Reason> refusal = get_refusal(is_logon)) return refusal;
  return context.application.check_offer(offer);
}

void EventRouter::handle_accept(ConnectionHandle handle, const PeerIdentity& peer) const {
  if (context.directory.is_certificate_revoked(peer)) {
    // An edge would take kUnauthorized for the refusal of its terminal, which another edge can serve.
    Reason reason = ControlService::get_revocation_reason();
    if (is_edge(peer, context.settings))
      reason = {ReasonCode::kWrongRole, "the edge's certificate is revoked"};
    context.endpoint.abort(handle, reason);
  } else if (may_read_feed(peer, context.settings)) {
    control.add_connection(handle, peer);
  } else if (context.self.role == NodeRole::kGateway) {
    context.endpoint.abort(handle,
                           {ReasonCode::kWrongRole, "this node is a gateway; log on at an admission node"});
  } else if (const std::optional<Reason> refusal = get_refusal(/*is_logon=*/true)) {
    context.endpoint.abort(handle, *refusal);
  } else {
    admission.wait_for_logon(add_host(handle, SessionPhase::kLoggingOn), peer);
  }
}

void EventRouter::handle_offer(ConnectionHandle handle, const HandoffOffered& offer) const {
  if (const std::optional<Reason> refusal = check_offer(offer)) {
    context.endpoint.refuse_handoff(handle, *refusal);
    return;
  }
  SessionHost& host = add_host(handle, SessionPhase::kOffered);
  host.activation_cause = offer.is_resume ? ActivationCause::kResume : ActivationCause::kHandoff;
  context.accounts.handle_offer(host, offer);
  context.endpoint.accept_handoff(handle);
  if (offer.is_resume) record_resume(host, offer);
}

// The acceptance of a resume has validated its state, which names the account.
void EventRouter::record_resume(const SessionHost& host, const HandoffOffered& offer) const {
  targets.record_refusal(offer.source_name, {ReasonCode::kTimeout, "the node has just lost a connection"});
  if (host.state.account.empty()) return;
  context.attempts.add_attempt(host.state.account, context.get_time(),
                               {.connection = host.connection_id,
                                .source = offer.source_name,
                                .target = context.self.name,
                                .outcome = "resumed",
                                .freeze_duration = offer.outage_duration});
}

void EventRouter::serve_host(SessionHost& host) const {
  if (host.phase == SessionPhase::kLoggingOn) return admission.read_logon(host);
  runner.serve_session(host);
}

void EventRouter::handle_activation(SessionHost& host) const {
  const ConnectionInfo info = context.endpoint.get_info(host.handle).value_or(ConnectionInfo{});
  host.flags.is_resumable = info.is_resumable;
  host.written_offset = info.written_offset;
  if (host.activation_cause == ActivationCause::kResume) ++context.metrics.resume_count;
  if (host.state.account.empty()) return admission.wait_for_logon(host, {});
  if (host.session && host.state.logon &&
      context.sessions.count_hosts(host.state.account) >= context.settings.max_account_connections)
    return admission.reject_logon(
        host, {ReasonCode::kConnectionLimit, "the account has reached max_account_connections"});
  const SessionHost* partner = context.sessions.find_first_host(host.state.account);
  context.endpoint.set_buffer_quota(host.handle, context.settings.max_account_buffered_bytes,
                                    partner != nullptr ? partner->handle : ConnectionHandle{});
  host.phase = SessionPhase::kActive;
  host.activation_time = context.get_time();
  context.sessions.index_account(host);
  disconnector.handle_activation(host);
  context.accounts.handle_activation(host);
  if (!host.session) return admission.move_to_gateway(host);
  reconciler.check_placement(host);
  drainer.handle_arrival();
  runner.serve_session(host);
}

void EventRouter::handle_freeze_request(SessionHost& host, Epoch epoch) const {
  const std::optional<Bytes> state = host.phase == SessionPhase::kActive
                                         ? runner.save_session(host, scheduler.get_plan(host).is_deliberate())
                                         : std::nullopt;
  if (!state || context.endpoint.freeze(host.handle, epoch, *state) != Status::kOk) {
    context.endpoint.cancel_handoff(host.handle);
    return;
  }
  host.phase = SessionPhase::kFrozen;
  scheduler.handle_freeze(host);
  context.accounts.handle_freeze(host);
}

void EventRouter::handle_outcome(SessionHost& host, const HandoffFinished& finished) const {
  const std::string target_name = scheduler.handle_outcome(host, finished);
  const bool was_frozen = host.phase == SessionPhase::kFrozen;
  if (finished.outcome == HandoffOutcome::kCommitted) {
    host.phase = SessionPhase::kHandedOff;
    runner.end_session(host, was_frozen, {CloseCause::kHandedOff, target_name});
  } else if (finished.outcome == HandoffOutcome::kUnknown) {
    host.phase = SessionPhase::kClosing;
    runner.end_session(host, was_frozen, {CloseCause::kOutcomeUnknown, target_name});
  } else {
    if (was_frozen) host.phase = SessionPhase::kActive;
    runner.serve_session(host);
  }
  context.accounts.handle_outcome(host, finished);
}

void EventRouter::handle_close(SessionHost& host, const Closed& closed) const {
  log_connection_end(host, closed);
  if (MailboxHost* mailbox = host.find_mailbox()) mailbox->acknowledge_output(host, closed.saved_offset);
  ++context.metrics.closes_by_cause[to_string(closed.cause)];
  host.phase = SessionPhase::kClosing;
  // The log decides the end of a session that its client can resume.
  const CloseCause cause =
      closed.cause == CloseCause::kTimedOut && host.flags.is_resumable ? CloseCause::kFenced : closed.cause;
  runner.end_session(host, /*was_frozen=*/false,
                     {.cause = cause,
                      .unsaved_size = host.get_unsaved_size(closed.saved_offset),
                      .reason_code = closed.reason_code,
                      .is_final = cause == CloseCause::kCompleted || cause == CloseCause::kClosedLocally ||
                                  cause == CloseCause::kClosedByPeer || cause == CloseCause::kTimedOut});
  admission.handle_close(host);
  const MoveResult result = scheduler.handle_close(host, {closed.cause, closed.reason_code});
  for (MoveOperation* operation : host.scheduled_operations) operation->handle_early_close(host, result);
  drainer.handle_close(host, result);
  context.accounts.handle_close(host);
  context.sessions.remove_host(host);
}

}  // namespace hst::server
