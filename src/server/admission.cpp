#include "server/admission.h"

#include "hst/logon.h"
#include "server/disconnector.h"
#include "server/session_log.h"
#include "support/exceptions.h"

namespace hst::server {
namespace {

// Outlasts the longest outage that a connection survives, plus two gateways that the client cannot reach.
Duration get_handoff_timeout(const EndpointConfig& config) {
  return std::max(config.liveness_timeout, config.liveness_timeout * 2 / 3 + 2 * config.prepare_timeout);
}

}  // namespace

void Admission::wait_for_logon(SessionHost& host, const PeerIdentity& client) {
  host.phase = SessionPhase::kLoggingOn;
  if (client.role != PeerRole::kAnonymous) client_identities_[host.handle] = client;
  set_logon_timeout(host, "no logon request arrived within logon_timeout");
  read_logon(host);
}

void Admission::read_logon(SessionHost& host) try {
  const auto parsed = parse_logon_request(context_.endpoint.peek(host.handle));
  if (const auto* malformed = std::get_if<MalformedMessage>(&parsed.message))
    return reject_logon(host, {ReasonCode::kProtocolViolation, malformed->reason});
  const auto* request = std::get_if<LogonRequest>(&parsed.message);
  if (request == nullptr) {
    if (!context_.endpoint.is_peer_finished(host.handle)) return;
    return reject_logon(host,
                        {ReasonCode::kProtocolViolation, "the stream does not start with a logon request"});
  }

  const auto identity = client_identities_.find(host.handle);
  AuthenticationRequest authentication{
      std::string{request->token}, context_.endpoint.get_info(host.handle).value().peer_address,
      identity != client_identities_.end() ? identity->second : PeerIdentity{}};
  const EdgeLogon::Kind kind = request->edge.value_or(EdgeLogon{}).kind;
  if (request->edge) {
    if (!is_edge(authentication.client_identity, context_.settings))
      return reject_logon(host,
                          {ReasonCode::kWrongRole,
                           "only a certificate that [node] edges names may send an edge's logon request"});
    authentication.client_address = request->edge->client_address;
    authentication.client_identity = {};
  }

  host.phase = SessionPhase::kAuthenticating;
  set_logon_timeout(host, "the authentication did not finish within logon_timeout");
  const auto add_result = [weak_results = std::weak_ptr{results_}, handle = host.handle, size = parsed.size,
                           parameters = request->parameters, kind](AuthenticationResult result) {
    if (const auto results = weak_results.lock()) {
      results->push_back({handle,
                          size,
                          {parameters.begin(), parameters.end()},
                          std::move(result),
                          kind == EdgeLogon::Kind::kVerification});
    }
  };
  if (kind == EdgeLogon::Kind::kAccount) return add_result(Authenticated{authentication.token});
  authenticator_->authenticate_logon(authentication, add_result);
} catch (...) {
  log_session_problem(context_, host, "authenticator failed", describe_current_exception());
  reject_logon(host, "the authenticator failed");
}

void Admission::apply_results() {
  for (; has_results(); results_->pop_front()) {
    SessionHost* host = context_.sessions.find_host(results_->front().handle);
    if (host != nullptr && host->phase == SessionPhase::kAuthenticating)
      apply_result(*host, results_->front());
  }
}

void Admission::move_to_gateway(SessionHost& host) {
  const TimePoint now = context_.get_time();
  // A frozen connection cannot be rejected.
  const auto plan =
      std::make_shared<MovePlan>(MovePlan{.cause = MoveCause::kAdmission,
                                          .deadline = now + get_handoff_timeout(context_.endpoint_config),
                                          .waits_while_frozen = true});
  scheduler_.request_move(host, plan, now, [this](SessionHost& unmoved_host, const MoveResult& result) {
    const auto* failure = std::get_if<MoveFailed>(&result);
    if (failure == nullptr) return;
    const Reason reason{ReasonCode::kNoTarget, "no gateway accepted the connection: " + failure->reason};
    if (unmoved_host.phase == SessionPhase::kActive) return reject_logon(unmoved_host, reason);
    context_.endpoint.abort(unmoved_host.handle, reason);
  });
}

void Admission::set_logon_timeout(SessionHost& host, const char* reason_text) {
  context_.timers.cancel_timer(host.timer);
  host.timer = context_.timers.add_timer(context_.get_time() + context_.settings.logon_timeout,
                                         [this, &host, reason_text] {
                                           // The request or the Authenticator's result may have arrived, and
                                           // wait for this node's log.
                                           if (context_.endpoint.is_delivery_stalled())
                                             return set_logon_timeout(host, reason_text);
                                           reject_logon(host, {ReasonCode::kTimeout, reason_text});
                                         });
}

void Admission::apply_result(SessionHost& host, Result& result) {
  auto* authenticated = std::get_if<Authenticated>(&result.result);
  if (authenticated == nullptr) return reject_logon(host, std::get<Reason>(result.result));
  Logon logon{std::move(authenticated->account), std::move(result.parameters),
              std::move(authenticated->attributes)};
  if (is_valid_account(logon.account)) host.state.account = logon.account;
  if (const std::optional<Reason> reason = check_logon(host, logon)) return reject_logon(host, *reason);
  // The record has no payload, because the request contains a credential.
  if (context_.endpoint.consume(host.handle, result.request_size) != Status::kOk) return;
  if (result.is_verification) return confirm_token(host);

  client_identities_.erase(host.handle);
  context_.endpoint.start_session(host.handle, host.state.account);
  ++context_.metrics.verified_logon_count;
  context_.timers.cancel_timer(host.timer);
  host.phase = SessionPhase::kActive;
  host.activation_time = context_.get_time();
  host.state.logon = std::make_unique<Logon>(std::move(logon));
  context_.sessions.index_account(host);
  context_.endpoint.record_checkpoint(host.handle, encode_session_state(host.state, {}, context_.get_time()));
  move_to_gateway(host);
}

// The edge may send further requests, which saves a handshake for each terminal of a lost edge.
void Admission::confirm_token(SessionHost& host) {
  if (!try_write_reply(host,
                       {.account_digest = compute_account_digest(std::exchange(host.state.account, {}))}))
    return reject_logon(host, {ReasonCode::kBufferLimit, "the edge does not read its replies"});
  wait_for_logon(host, {});
}

bool Admission::try_write_reply(const SessionHost& host, const LogonReply& reply) {
  Bytes message;
  append_logon_reply(message, reply);
  return context_.endpoint.write(host.handle, message).size == message.size();
}

std::optional<Reason> Admission::check_logon(const SessionHost& host, const Logon& logon) const try {
  if (!is_valid_account(logon.account)) return "the authenticator returned an invalid account name";
  if (context_.directory.is_account_revoked(logon.account)) return Disconnector::get_revocation_reason();
  return context_.application.check_logon(logon);
} catch (...) {
  log_session_problem(context_, host, "check_logon failed", describe_current_exception());
  return "the application failed";
}

void Admission::reject_logon(SessionHost& host, Reason reason) {
  if (reason.code == ReasonCode::kUnspecified) reason.code = ReasonCode::kUnauthorized;
  // A reply without a text is an acceptance.
  if (reason.text.empty()) reason.text = to_string(reason.code);
  ++context_.metrics.rejected_logon_count;
  log_session_problem(context_, host, "logon rejected", reason.text);
  context_.timers.cancel_timer(host.timer);
  host.phase = SessionPhase::kClosing;
  if (try_write_reply(host, {reason.text})) {
    context_.endpoint.record_session_end(host.handle, CloseCause::kClosedLocally, reason.code);
    context_.endpoint.close(host.handle, reason);
  } else {
    context_.endpoint.abort(host.handle, reason);
  }
}

}  // namespace hst::server
