#include "edge/framed_session.h"

#include "client/retry_policy.h"

namespace hst::edge {
namespace {

constexpr Duration kPingDelay = std::chrono::seconds{10};
constexpr Duration kTerminalTimeout = std::chrono::seconds{30};
// A Connector keeps its right to resume for this long.
constexpr Duration kDecisionTimeout = std::chrono::seconds{30};
// Bounds how long a terminal has a token under a key that is being rotated out.
constexpr Duration kMaxTokenAge = std::chrono::minutes{10};
// For new members of the owner's log group.
constexpr Duration kTokenCheckInterval = std::chrono::seconds{10};
constexpr Duration kRetryDelay = std::chrono::seconds{1};

}  // namespace

FramedSession::FramedSession(Edge& edge, const SocketAddress& client_address, TimePoint connect_time,
                             WakeupCallback wakeup_callback)
    : Session(edge, client_address, std::move(wakeup_callback)),
      phase_start_time_(connect_time),
      last_input_time_(connect_time) {}

FramedSession::~FramedSession() {
  if (is_accepted_ && phase_ < Phase::kEnding) ++edge_.get_statistics().lost_terminal_count;
  release_connector();
}

// --- The terminal's messages ---

void FramedSession::handle_input(ByteView input) {
  last_input_time_ = edge_.get_time();
  has_sent_ping_ = false;
  if (phase_ == Phase::kFinished) return;
  const char* violation = nullptr;
  const auto malformed = reader_.read_messages(input, [&](const Message& message) {
    // Only acknowledgements and heartbeats still matter then.
    if (phase_ >= Phase::kClosing && !std::holds_alternative<AckMessage>(message) &&
        !std::holds_alternative<PingMessage>(message) && !std::holds_alternative<CloseMessage>(message))
      return true;
    violation = std::visit([this](const auto& value) { return handle_message(value); }, message);
    return violation == nullptr;
  });
  if (malformed || violation != nullptr)
    abort_session({ReasonCode::kProtocolViolation, malformed ? malformed->reason : violation});
}

const char* FramedSession::handle_message(const LogonMessage& logon) {
  if (phase_ != Phase::kAwaitingLogon) return "LOGON is repeated";
  receive_window_ = logon.receive_window;
  max_resume_age_ = logon.max_resume_age;
  reported_offset_ = saved_offset_ = logon.saved_offset;
  consumed_offset_ = acknowledged_offset_ = forwarded_offset_ = logon.received_offset;
  is_resume_ = !logon.resume_token.empty();
  if (edge_.is_draining()) return try_drain(), nullptr;
  if (edge_.get_config().admission_nodes.empty())
    return send_go_away({ReasonCode::kNoTarget, "no admission node's name resolves", kRetryDelay}), nullptr;
  is_resume_ ? start_verification(logon) : start_logon(logon);
  return nullptr;
}

void FramedSession::start_logon(const LogonMessage& logon) {
  LogonOptions options =
      edge_.make_logon_options(logon.logon_token, {EdgeLogon::Kind::kToken, client_address_});
  options.parameters = logon.parameters;
  options.account_callback = [this](const AccountDigest& digest) { account_digest_ = digest; };
  connector_.emplace(edge_.get_client(), std::move(options), edge_.get_time(),
                     [this](const ConnectorEvent& event) { handle_event(event); });
  set_phase(Phase::kLoggingOn);
}

void FramedSession::start_verification(const LogonMessage& logon) {
  std::optional<ResumeToken> token = edge_.get_sealer().open_token(logon.resume_token);
  if (!token)
    return send_close({ReasonCode::kUnauthorized, "the resume token is invalid"}, /*is_final=*/false);
  verification_ = std::make_shared<TokenVerifier::Request>(
      TokenVerifier::Request{std::string{logon.logon_token}, logon.parameters, client_address_,
                             [this, token = std::move(*token)](const TokenVerifier::Result& result) {
                               start_takeover(token, result);
                             }});
  edge_.get_verifier().add_request(verification_);
  set_phase(Phase::kVerifying);
}

void FramedSession::start_takeover(const ResumeToken& token, const TokenVerifier::Result& result) {
  verification_.reset();
  if (const auto* closed = std::get_if<Closed>(&result)) return refuse_logon(*closed);
  account_digest_ = std::get<AccountDigest>(result);
  if (token.account_digest != account_digest_)
    return send_close({ReasonCode::kUnauthorized, "the resume token is another account's"},
                      /*is_final=*/false);
  TakeoverOptions options{token.ticket.bytes, saved_offset_, consumed_offset_,
                          edge_.get_config().failover_timeout};
  for (const ServerAddress& node : edge_.get_config().admission_nodes)
    options.lookup_addresses.push_back(node.address);
  connector_.emplace(edge_.get_client(), std::move(options), token.logon_request_size,
                     [this](const ConnectorEvent& event) { handle_event(event); });
  set_phase(Phase::kTakingOver);
}

void FramedSession::refuse_logon(const Closed& closed) {
  edge_.report_failed_logon(client_address_, closed);
  const Reason reason{closed.reason_code, closed.reason, closed.retry_delay};
  core::is_transient_failure(closed) ? send_go_away(reason) : send_close(reason, /*is_final=*/!is_resume_);
}

const char* FramedSession::handle_message(const ContinueMessage&) {
  if (phase_ != Phase::kDeciding) return "CONTINUE does not answer the ACCEPT of a resume";
  if (!start_continuation())
    return send_go_away({ReasonCode::kTimeout, "CONTINUE arrived too late"}), nullptr;
  outage_start_time_ = edge_.get_time();
  set_phase(Phase::kOpen);
  return nullptr;
}

const char* FramedSession::handle_message(const DataMessage& message) {
  if (phase_ != Phase::kOpen) return "DATA precedes ACCEPT or CONTINUE";
  if (is_upstream_finished()) return "DATA follows FINISH";
  if (written_offset_ + message.data.size() - reported_offset_ > edge_.get_config().window_size)
    return "DATA exceeds send_window";
  written_offset_ += message.data.size();
  if (max_resume_age_ > Duration::zero()) arrival_times_.add_bytes(written_offset_, last_input_time_);
  write_upstream(message.data);
  connector_->request_writable();
  if (get_queued_size() > 0 && edge_.get_statistics().queued_size > edge_.get_config().max_queued_bytes)
    send_go_away({ReasonCode::kBufferLimit, "the edge's buffers are full", kRetryDelay});
  return nullptr;
}

const char* FramedSession::handle_message(const AckMessage& ack) {
  if (!is_accepted_) return "ACK precedes ACCEPT";
  if (ack.offset < acknowledged_offset_ || ack.offset > forwarded_offset_)
    return "the offset of ACK is below an earlier one or beyond the sent bytes";
  const bool was_window_full = forwarded_offset_ - acknowledged_offset_ >= receive_window_;
  acknowledged_offset_ = ack.offset;
  consume_acknowledged_bytes();
  if (was_window_full) wakeup_callback_();
  return nullptr;
}

const char* FramedSession::handle_message(const PingMessage&) {
  is_ack_due_ = true;
  wakeup_callback_();
  return nullptr;
}

const char* FramedSession::handle_message(const FinishMessage&) {
  if (phase_ != Phase::kOpen) return "FINISH precedes ACCEPT or CONTINUE";
  finish_upstream();
  return nullptr;
}

const char* FramedSession::handle_message(const CloseMessage& close) {
  const AckMessage ack{std::max(close.received_offset, acknowledged_offset_)};
  if (const char* violation = is_accepted_ ? handle_message(ack) : "CLOSE precedes ACCEPT") return violation;
  abort_session(close.reason);
  return nullptr;
}

// --- The Connector's events ---

void FramedSession::handle_event(const ConnectorEvent& event) {
  std::visit(
      Overloaded{[&](const Connected&) {
                   ++edge_.get_statistics().logon_count;
                   accept_session(Phase::kOpen);
                 },
                 [&](const Readable&) { wakeup_callback_(); },
                 [&](const Writable&) {
                   if (phase_ != Phase::kOpen) return;
                   flush_upstream();
                   if (const auto info = connector_->get_info()) advance_saved_offset(info->saved_offset);
                   if (saved_offset_ < written_offset_) connector_->request_writable();
                 },
                 [&](const Resumed&) {
                   outage_start_time_ = kNever;
                   token_check_time_ = {};
                   if (is_continuing()) return finish_continuation();
                   ++edge_.get_statistics().automatic_resume_count;
                 },
                 [&](const HandoffFinished&) { token_check_time_ = {}; },
                 [&](const Closed& closed) {
                   outage_start_time_ = std::min(outage_start_time_, edge_.get_time());
                   if (closed.cause != CloseCause::kCompleted) {
                     closed_ = std::make_unique<Closed>(closed);
                     return;
                   }
                   advance_saved_offset(closed.saved_offset);
                   send_close({}, /*is_final=*/true, /*is_completed=*/true);
                 },
                 [&](const FinalOffsetResolved& resolved) { handle_final_offset(resolved.final_offset); },
                 [](const auto&) {}},
      event);
}

void FramedSession::handle_final_offset(std::optional<StreamOffset> final_offset) {
  const std::unique_ptr<Closed> closed = std::move(closed_);
  const Reason reason{closed->reason_code, closed->reason, closed->retry_delay};
  if (phase_ == Phase::kLoggingOn) return refuse_logon(*closed);
  if (final_offset) advance_saved_offset(*final_offset);
  if (phase_ == Phase::kTakingOver && connector_->can_resume()) return accept_session(Phase::kDeciding);
  has_continuation_failed_ = is_continuing();
  if (may_resume() && connector_->resume() == Status::kOk) return;
  // Another takeover has not continued the session if this terminal still has its latest token.
  const bool is_overtaken = is_accepted_ && reason.code == ReasonCode::kSuperseded;
  const bool has_ended =
      closed->cause == CloseCause::kClosedByPeer || (phase_ == Phase::kClosing && final_offset);
  if (is_overtaken || (!has_ended && (has_token_ || is_resume_))) return send_go_away(reason);
  send_close(abort_reason_ ? *abort_reason_ : reason, final_offset.has_value());
}

bool FramedSession::start_continuation() {
  is_upstream_held_ = connector_->resume() == Status::kOk;
  return is_upstream_held_;
}

void FramedSession::finish_continuation() {
  is_upstream_held_ = false;
  ++edge_.get_statistics().token_resume_count;
  if (phase_ != Phase::kOpen) return;
  if (has_continuation_failed_ && get_queued_size() > 0 && !is_within_age_limit())
    return send_go_away({ReasonCode::kUnspecified, "a gateway has failed since CONTINUE"});
  flush_upstream();
  connector_->request_writable();
}

bool FramedSession::is_within_age_limit() const {
  return arrival_times_.get_oldest_age(edge_.get_time()) < max_resume_age_;
}

bool FramedSession::may_resume() const {
  if (is_continuing()) return phase_ <= Phase::kClosing;
  return phase_ == Phase::kOpen && is_within_age_limit();
}

void FramedSession::accept_session(Phase phase) {
  reported_offset_ = written_offset_ = saved_offset_;
  is_accepted_ = true;
  is_ack_due_ = false;
  outage_start_time_ = kNever;
  send_message(AcceptMessage{saved_offset_, edge_.get_config().window_size, renew_token(/*is_forced=*/true)});
  set_phase(phase);
}

Bytes FramedSession::renew_token(bool is_forced) {
  std::optional<TakeoverTicket> ticket = connector_->make_takeover_ticket();
  if (!ticket ||
      (!is_forced && ticket->epoch == token_epoch_ && ticket->group_version == token_group_version_))
    return {};
  has_token_ = true;
  token_epoch_ = ticket->epoch;
  token_group_version_ = ticket->group_version;
  token_time_ = edge_.get_time();
  return edge_.get_sealer().seal_token({account_digest_,
                                        static_cast<std::uint32_t>(connector_->get_logon_request_size()),
                                        std::move(*ticket)});
}

void FramedSession::advance_saved_offset(StreamOffset offset) {
  if (offset <= saved_offset_) return;
  saved_offset_ = offset;
  arrival_times_.remove_bytes(offset);
  is_ack_due_ |= is_accepted_;
  wakeup_callback_();
}

// --- Output ---

// Between the end of a connection and its Closed, the Connector has no bytes to consume.
void FramedSession::consume_acknowledged_bytes() {
  if (!connector_ || consumed_offset_ == acknowledged_offset_) return;
  const std::size_t size = std::min(acknowledged_offset_ - consumed_offset_, connector_->peek().size());
  if (connector_->consume(size) == Status::kOk) consumed_offset_ += size;
}

void FramedSession::write_output(Bytes& output) {
  if (phase_ == Phase::kFinished) return;
  const Bytes messages = std::move(control_messages_);
  output.insert(output.end(), messages.begin(), messages.end());
  if (std::exchange(is_ack_due_, false)) {
    reported_offset_ = saved_offset_;
    append_message(output, AckMessage{is_accepted_ ? saved_offset_ : StreamOffset{}});
  }
  const bool has_stream = is_accepted_ && connector_ && !abort_reason_ && phase_ != Phase::kDeciding;
  if (has_stream && !write_data(output)) return;
  auto* close = last_message_ ? std::get_if<CloseMessage>(last_message_.get()) : nullptr;
  if (((has_stream && connector_->is_peer_finished()) || (close != nullptr && close->is_completed)) &&
      !std::exchange(has_sent_finish_, true))
    append_message(output, FinishMessage{});
  if (!last_message_) return;
  if (close != nullptr) close->received_offset = forwarded_offset_;
  append_message(output, *last_message_);
  phase_ = Phase::kFinished;
}

bool FramedSession::write_data(Bytes& output) {
  consume_acknowledged_bytes();
  ByteView data = connector_->peek();
  data = data.subspan(std::min(data.size(), forwarded_offset_ - consumed_offset_));
  const std::size_t size =
      std::min({data.size(), kMaxOutputSize, receive_window_ - (forwarded_offset_ - acknowledged_offset_)});
  append_data(output, data.first(size));
  forwarded_offset_ += size;
  edge_.get_statistics().gateway_byte_count += size;
  return size == data.size();
}

void FramedSession::send_message(const Message& message) {
  append_message(control_messages_, message);
  wakeup_callback_();
}

// --- Timeouts and ends ---

void FramedSession::apply_timeouts() {
  if (phase_ == Phase::kFinished) return;
  if (const std::optional<Reason> reason = find_timeout()) return send_go_away(*reason);
  const TimePoint now = edge_.get_time();
  if (is_accepted_ && now - last_input_time_ >= kPingDelay && !std::exchange(has_sent_ping_, true))
    send_message(PingMessage{});
  // A terminal that does not read gets no further token.
  if (phase_ != Phase::kOpen || now < token_check_time_ || !control_messages_.empty()) return;
  if (const Bytes token = renew_token(now - token_time_ >= kMaxTokenAge); !token.empty())
    send_message(TokenMessage{token});
  // A ticket names the previous owner until the new one has committed its activation.
  if (token_epoch_ == connector_->get_info().value_or(ConnectionInfo{}).epoch)
    token_check_time_ = now + kTokenCheckInterval;
}

std::optional<Reason> FramedSession::find_timeout() {
  const TimePoint now = edge_.get_time();
  const Duration phase_duration = now - phase_start_time_;
  const auto make_timeout = [](bool has_expired, const char* text) {
    return has_expired ? std::optional(Reason{ReasonCode::kTimeout, text}) : std::nullopt;
  };
  constexpr const char* kUnreachableText = "the edge does not reach the cluster";
  if (phase_ == Phase::kAwaitingLogon)
    return make_timeout(phase_duration >= kLogonTimeout, "no LOGON arrived in time");
  if (phase_ < Phase::kDeciding)
    return make_timeout(phase_duration >= kClusterTimeout || edge_.detect_isolation(phase_start_time_),
                        kUnreachableText);
  if (now - last_input_time_ >= kTerminalTimeout) return make_timeout(true, "the terminal is silent");
  if (phase_ == Phase::kDeciding)
    return make_timeout(phase_duration >= kDecisionTimeout, "no CONTINUE arrived in time");
  if (phase_ == Phase::kEnding || !has_token_) return std::nullopt;
  if (outage_start_time_ != kNever)
    return make_timeout(edge_.detect_isolation(outage_start_time_), kUnreachableText);
  const bool has_unsaved_bytes = saved_offset_ < written_offset_;
  if (has_unsaved_bytes && edge_.is_isolated()) return make_timeout(true, kUnreachableText);
  // Most sessions are idle, and reading their connections' state would take a cache miss for each field.
  if (!has_unsaved_bytes && edge_.has_recent_answer() && now < idle_check_time_) return std::nullopt;
  idle_check_time_ = now + 2 * edge_.get_unreachable_timeout();
  const Duration request_age = connector_->get_info().value_or(ConnectionInfo{}).request_age;
  return make_timeout(
      edge_.detect_isolation(now - request_age) || request_age >= edge_.get_unreachable_timeout(),
      kUnreachableText);
}

bool FramedSession::try_drain() {
  if (phase_ >= Phase::kClosing) return false;
  send_go_away({ReasonCode::kDraining, "the edge drains"});
  return true;
}

void FramedSession::set_phase(Phase phase) {
  phase_ = phase;
  phase_start_time_ = edge_.get_time();
}

void FramedSession::abort_session(const Reason& reason) {
  if (!abort_reason_) abort_reason_ = std::make_unique<Reason>(reason);
  wakeup_callback_();
  if (phase_ >= Phase::kClosing) return;
  if (!is_accepted_) {
    release_connector();
    return send_close(reason, /*is_final=*/phase_ == Phase::kLoggingOn);
  }
  // Only an owner can end the session before resume_timeout, and an abort would end the resume before that.
  if (phase_ == Phase::kDeciding && !start_continuation()) return send_close(reason, /*is_final=*/true);
  is_continuing() ? connector_->close(reason) : connector_->abort(reason);
  set_phase(Phase::kClosing);
}

void FramedSession::send_close(const Reason& reason, bool is_final, bool is_completed) {
  ++edge_.get_statistics().closes_by_code[is_completed ? "completed" : to_string(reason.code)];
  last_message_ = std::make_unique<Message>(CloseMessage{reason, is_final, is_completed, saved_offset_});
  set_phase(Phase::kEnding);
  wakeup_callback_();
}

void FramedSession::send_go_away(const Reason& reason) {
  if (phase_ == Phase::kEnding) {
    abort_reason_ = std::make_unique<Reason>(reason);  // The last message no longer waits for the window.
    return wakeup_callback_();
  }
  // Without a token, only this edge can learn the final offset.
  if (is_accepted_ && !has_token_) return abort_session(reason);
  release_connector();
  ++edge_.get_statistics().go_aways_by_code[to_string(reason.code)];
  last_message_ = std::make_unique<Message>(GoAwayMessage{reason});
  set_phase(Phase::kEnding);
  wakeup_callback_();
}

void FramedSession::release_connector() {
  if (connector_ && has_token_) connector_->detach();
  connector_.reset();
  verification_.reset();
}

}  // namespace hst::edge
