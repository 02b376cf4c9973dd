// A Connector's lifetime, stream calls and event dispatch.
#include "hst/connector.h"

#include <algorithm>

#include "client/logon_attempts.h"
#include "client/outage.h"
#include "client/retained_input.h"
#include "hst/client.h"

namespace hst {
namespace {

TakeoverOptions add_logon_sizes(TakeoverOptions options, std::size_t logon_request_size) {
  options.saved_offset += logon_request_size;
  options.consumed_offset += kLogonHeaderSize;
  return options;
}

}  // namespace

Connector::Connector(Client& client, ConnectionHandle handle, EventHandler handler)
    : client_(client),
      handler_(std::move(handler)),
      id_(handle),
      handle_(handle),
      phase_(Phase::kOpen),
      is_resume_allowed_(true) {
  client_.add_route(handle, *this);
}

Connector::Connector(Client& client, TakeoverOptions options, std::size_t logon_request_size,
                     EventHandler handler)
    : Connector(client,
                client.get_endpoint().take_over(add_logon_sizes(std::move(options), logon_request_size)),
                std::move(handler)) {
  logon_request_size_ = static_cast<std::uint16_t>(logon_request_size);
}

Connector::~Connector() {
  if (logon_) logon_->attempts.abandon_attempts();
  client_.abandon_connection(handle_);
  client_.set_timer(*this, kNever);
  client_.discard_events(*this);
}

WriteResult Connector::write(ByteView data) {
  if (awaits_stream()) return {is_finish_requested_ || close_reason_ ? Status::kClosed : Status::kOk};
  if (close_reason_) return {Status::kClosed};
  return get_endpoint().write(handle_, data);
}

std::size_t Connector::get_send_capacity() const {
  return has_stream() && !close_reason_ ? get_endpoint().get_send_capacity(handle_) : 0;
}

Status Connector::request_writable() {
  return awaits_stream() ? Status::kOk : get_endpoint().request_writable(handle_);
}

ByteView Connector::peek() const {
  if (retained_input_) return retained_input_->peek();
  return logon_ ? ByteView{} : get_endpoint().peek(handle_);
}

Status Connector::consume(std::size_t size) {
  if (!retained_input_ && !logon_) return get_endpoint().consume(handle_, size);
  if (size > peek().size()) return Status::kInvalidArgument;
  if (retained_input_) {
    retained_input_->consume(size);
    consume_duplicates();
  }
  return Status::kOk;
}

Status Connector::acknowledge(StreamOffset offset) {
  if (const auto info = get_info(); info && offset > info->consumed_offset) return Status::kInvalidArgument;
  if (logon_) return offset == StreamOffset{} ? Status::kOk : Status::kInvalidArgument;
  if (!retained_input_) return get_endpoint().acknowledge(handle_, offset + get_logon_reply_size());
  retained_input_->acknowledge(offset + get_logon_reply_size());
  consume_duplicates();
  return Status::kOk;
}

bool Connector::is_peer_finished() const {
  return !retained_input_ && !logon_ && get_endpoint().is_peer_finished(handle_);
}

Status Connector::finish() {
  is_finish_requested_ = true;
  return awaits_stream() ? Status::kOk : get_endpoint().finish(handle_);
}

Status Connector::close(const Reason& reason) {
  if (phase_ == Phase::kLoggingOn) return abort(reason);
  close_reason_ = std::make_unique<Reason>(reason);
  // A close during the handshake of a resume would end it before a server has the session.
  if (awaits_stream() || phase_ == Phase::kResuming) return Status::kOk;
  if (!logon_) return get_endpoint().close(handle_, reason);
  // A close would leave the rejection of a pipelined logon unread, and both sides would wait for each other.
  constexpr Duration kLogonReplyTimeout = std::chrono::seconds{1};
  client_.set_timer(*this, client_.now_ + kLogonReplyTimeout);
  return Status::kOk;
}

Status Connector::abort(const Reason& reason) {
  is_resume_allowed_ = false;
  if (!awaits_stream()) return get_endpoint().abort(handle_, reason);
  const Closed closed{.cause = CloseCause::kClosedLocally, .reason = reason.text, .reason_code = reason.code};
  if (logon_) end_logon(closed);
  end_without_stream(closed);
  return Status::kOk;
}

Status Connector::detach() {
  if (awaits_stream()) return abort();
  is_resume_allowed_ = false;
  return get_endpoint().detach(handle_);
}

std::optional<ConnectionInfo> Connector::get_info() const {
  std::optional<ConnectionInfo> info = get_endpoint().get_info(handle_);
  if (!info) return info;
  for (StreamOffset* offset : {&info->saved_offset, &info->sent_offset, &info->written_offset}) {
    *offset = to_application_offset(*offset);
  }
  if (retained_input_) info->consumed_offset += retained_input_->get_duplicate_size();
  const StreamOffset reply_end{get_logon_reply_size()};
  for (StreamOffset* offset : {&info->acknowledged_offset, &info->consumed_offset}) {
    *offset = StreamOffset{std::max(*offset, reply_end) - reply_end};
  }
  return info;
}

Endpoint& Connector::get_endpoint() const { return client_.get_endpoint(); }

StreamOffset Connector::to_application_offset(StreamOffset offset) const {
  const StreamOffset request_end{logon_request_size_};
  return initial_offset_ + (std::max(offset, request_end) - request_end);
}

void Connector::handle_event(Event& event) {
  const auto handle_connected = [&](Connected& connected) {
    if (logon_) return send_logon_request(event.handle);
    if (phase_ == Phase::kResuming) return finish_resume();
    emit_event(connected);
  };
  const auto handle_readable = [&](Readable& readable) {
    if (event.handle != handle_) return;
    if (logon_) {
      consume_logon_reply();
      if (!logon_ && close_reason_) get_endpoint().close(handle_, *close_reason_);
    }
    if (retained_input_) {
      consume_duplicates();
      if (retained_input_->is_covered_by(get_endpoint().peek(handle_))) retained_input_.reset();
    }
    if (!logon_ && !retained_input_) emit_event(readable);
  };
  const auto forward_event = [&](auto& details) {
    if constexpr (std::is_constructible_v<ConnectorEvent, decltype(details)>) emit_event(std::move(details));
  };
  std::visit(
      Overloaded{
          handle_connected, handle_readable,
          [&](Closed& closed) { logon_ ? handle_attempt_close(event.handle, closed) : handle_close(closed); },
          [&](FinalOffsetResolved& resolved) { handle_final_offset(std::move(resolved)); }, forward_event},
      event.details);
}

void Connector::handle_timer() {
  if (phase_ == Phase::kDelayingResume) return start_resume();
  if (phase_ == Phase::kEnded) return outage_->resume_state.reset();
  if (close_reason_) {
    get_endpoint().close(handle_, *close_reason_);
    return;
  }
  logon_->attempts.start_due_attempt(client_.now_);
  client_.set_timer(*this, logon_->attempts.get_deadline());
}

void Connector::emit_event(ConnectorEvent event) { client_.queue_event(*this, std::move(event)); }

void Connector::open_stream(Phase phase) {
  phase_ = phase;
  if (is_finish_requested_) get_endpoint().finish(handle_);
  emit_event(Writable{});
}

}  // namespace hst
