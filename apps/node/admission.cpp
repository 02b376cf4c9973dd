#include "apps/node/admission.h"

#include "hst/token.h"

namespace hst::node {
namespace {

// Outlasts the longest outage that a connection survives, plus two gateways that the client cannot reach.
Duration get_handoff_timeout(const EndpointConfig& config) {
  return std::max(config.liveness_timeout, config.liveness_timeout * 2 / 3 + 2 * config.prepare_timeout);
}

}  // namespace

void Admission::start_session(Session& session) {
  set_timer(session, context_.loop.get_time() + context_.settings.server.logon_timeout,
            &Admission::handle_logon_timeout);
  serve_session(session);
}

void Admission::serve_session(Session& session) {
  if (session.phase != SessionPhase::kLoggingOn) return;
  if (context_.loop.get_time() < pause_end_time_)
    return set_timer(session, pause_end_time_, &Admission::start_session);

  const ByteView input = context_.endpoint.peek(session.handle);
  const venue::ParsedMessage parsed = venue::parse_message(input, context_.settings.max_message_size);
  if (const auto* request = std::get_if<venue::LogonRequest>(&parsed.message)) {
    handle_logon(session, *request, parsed.size);
  } else if (const auto* malformed = std::get_if<venue::Malformed>(&parsed.message)) {
    reject_logon(context_, session, malformed->reason);
  } else if (parsed.size > 0 || input.size() >= kMaxLogonRequestSize ||
             context_.endpoint.is_peer_finished(session.handle)) {
    reject_logon(context_, session, "the stream does not start with a logon request");
  }
}

void Admission::set_timer(Session& session, TimePoint deadline, void (Admission::*handler)(Session&)) {
  context_.loop.cancel_timer(session.timer);
  session.timer = context_.loop.add_timer(deadline, [this, handler, handle = session.handle] {
    (this->*handler)(*context_.sessions.find_session(handle));
  });
}

void Admission::handle_logon_timeout(Session& session) {
  if (session.phase != SessionPhase::kLoggingOn) return;
  reject_logon(context_, session, "no logon request arrived within logon_timeout");
}

void Admission::handle_logon(Session& session, const venue::LogonRequest& request, std::size_t message_size) {
  auto account = verify_token(token_keys_, request.token, std::chrono::system_clock::now());
  if (const auto* error = std::get_if<TokenError>(&account))
    return reject_logon(context_, session, to_string(*error));

  ++context_.metrics.verified_logon_count;
  context_.loop.cancel_timer(session.timer);
  session.phase = SessionPhase::kActive;
  session.state = {
      .account = std::get<std::string>(std::move(account)),
      .report_rate = request.report_rate,
      .output = {.min_report_size = request.min_report_size, .max_report_size = request.max_report_size}};
  recorder_.consume_logon(session, message_size);

  const TimePoint now = context_.loop.get_time();
  // A frozen connection can be neither rejected nor aborted.
  const auto plan = std::make_shared<MovePlan>(MovePlan{
      .deadline = now + get_handoff_timeout(context_.settings.endpoint), .waits_while_frozen = true});
  mover_.request_move(session, plan, now, [this](Session& unmoved_session, const MoveResult& result) {
    const auto* failure = std::get_if<MoveFailed>(&result);
    if (failure == nullptr) return;
    const std::string reason = "no gateway accepted the connection: " + failure->reason;
    if (unmoved_session.phase == SessionPhase::kActive)
      return reject_logon(context_, unmoved_session, reason);
    context_.endpoint.abort(unmoved_session.handle, reason);
  });
}

}  // namespace hst::node
