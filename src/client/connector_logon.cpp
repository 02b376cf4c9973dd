// A Connector until its logon is accepted or has failed.
#include <fmt/core.h>

#include <bit>

#include "client/logon_attempts.h"
#include "client/outage.h"
#include "client/retained_input.h"
#include "client/retry_policy.h"
#include "hst/client.h"

namespace hst {
namespace {

void validate_logon_options(const LogonOptions& options) {
  const auto require = [](bool condition, const std::string& message) {
    if (!condition) throw Error(ErrorKind::kInvalidArgument, message);
  };
  constexpr std::size_t kMaxTokenSize = kMaxLogonRequestSize - kLogonHeaderSize;
  constexpr std::uint64_t kMaxInitialOffset = std::uint64_t{1} << 62;
  require(!options.servers.empty(), "servers must contain an admission node");
  require(
      options.token.size() <= kMaxTokenSize,
      fmt::format("the token has {} bytes, but at most {} are allowed", options.token.size(), kMaxTokenSize));
  require(options.initial_offset.get_value() <= kMaxInitialOffset,
          fmt::format("initial_offset={} exceeds 2^62", options.initial_offset.get_value()));
  require(options.attempt_interval > Duration::zero() && options.attempt_interval <= std::chrono::hours{24},
          "attempt_interval must be positive and at most 24 h");
  require(options.retry_timeout >= Duration::zero(), "retry_timeout must not be negative");
}

std::size_t generate_random_index() {
  std::array<std::uint8_t, sizeof(std::size_t)> bytes{};
  fill_random(bytes);
  return std::bit_cast<std::size_t>(bytes);
}

}  // namespace

Connector::Connector(Client& client, LogonOptions options, TimePoint now, EventHandler handler)
    : client_(client),
      handler_(std::move(handler)),
      initial_offset_(options.initial_offset),
      phase_(Phase::kLoggingOn) {
  validate_logon_options(options);
  if (!options.first_server_index) options.first_server_index = generate_random_index();
  server_index_ = static_cast<std::uint32_t>(*options.first_server_index % options.servers.size());
  ConnectOptions connect_options{.failover_timeout = options.failover_timeout,
                                 .allows_takeover = options.edge.has_value()};
  for (const ServerAddress& server : options.servers)
    connect_options.lookup_addresses.push_back(server.address);
  const auto start_handshake = [this, connect_options](const ServerAddress& server) {
    const ConnectionHandle handle = get_endpoint().connect(server.address, server.name, connect_options);
    client_.add_route(handle, *this);
    if (id_ == ConnectionHandle{}) id_ = handle;
    return handle;
  };
  const auto abandon_connection = [this](ConnectionHandle handle) { client_.abandon_connection(handle); };
  const auto is_deferred = [this](ConnectionHandle handle) {
    return get_endpoint().get_info(handle).value_or(ConnectionInfo{}).is_handshake_deferred;
  };
  logon_ = std::make_unique<core::PendingLogon>(
      core::PendingLogon{.attempts = {options, now, {start_handshake, abandon_connection, is_deferred}},
                         .is_pipelined = options.is_pipelined,
                         .account_callback = options.account_callback});
  append_logon_request(logon_->request, {options.token, options.parameters, options.edge});
  logon_request_size_ = static_cast<std::uint16_t>(logon_->request.size());
  logon_->attempts.start_due_attempt(now);
  client_.set_timer(*this, logon_->attempts.get_deadline());
}

void Connector::add_server(ServerAddress server) {
  if (!logon_ || close_reason_) return;
  logon_->attempts.add_server(std::move(server), client_.now_);
  client_.set_timer(*this, logon_->attempts.get_deadline());
}

void Connector::send_logon_request(ConnectionHandle handle) {
  const WriteResult result = get_endpoint().write(handle, logon_->request);
  if (result.status != Status::kOk) return;  // Closed follows.
  if (result.size < logon_->request.size()) {
    get_endpoint().abort(handle, "the logon request exceeds send_buffer_size");
    return;
  }
  handle_ = handle;
  server_index_ = static_cast<std::uint32_t>(logon_->attempts.select_attempt(handle));
  client_.set_timer(*this, kNever);
  if (!logon_->is_pipelined) return;
  emit_event(LogonSent{});
  open_stream(Phase::kOpen);
}

void Connector::consume_logon_reply() {
  Endpoint& endpoint = get_endpoint();
  endpoint.consume(handle_, read_logon_reply(endpoint.peek(handle_)));
  if (const std::optional<ConnectionInfo> info = endpoint.get_info(handle_))
    endpoint.acknowledge(handle_, info->consumed_offset);
}

std::size_t Connector::read_logon_reply(ByteView input) {
  if (!logon_->rejection_reason.empty()) return 0;
  const std::size_t earlier_size = logon_->reply.size();
  input = input.first(std::min(input.size(), kMaxLogonReplySize));
  logon_->reply.insert(logon_->reply.end(), input.begin(), input.end());
  const ParsedLogon<LogonReply> parsed = parse_logon_reply(logon_->reply);
  const auto* reply = std::get_if<LogonReply>(&parsed.message);
  if (reply == nullptr) {
    if (std::holds_alternative<MalformedMessage>(parsed.message) ||
        get_endpoint().is_peer_finished(handle_)) {
      get_endpoint().abort(
          handle_, {ReasonCode::kProtocolViolation, "the server's first message is not a logon reply"});
      logon_->reply.resize(earlier_size);  // Closed::unread_bytes repeats `input`.
      return 0;
    }
    return input.size();
  }
  if (!reply->is_accepted()) {
    logon_->rejection_reason = reply->rejection_reason;  // The server's close follows, with the ReasonCode.
  } else {
    if (logon_->account_callback) logon_->account_callback(reply->account_digest);
    logon_.reset();
    is_resume_allowed_ = true;
    emit_event(Connected{});
    if (phase_ == Phase::kLoggingOn) open_stream(Phase::kOpen);
  }
  return parsed.size - earlier_size;
}

void Connector::handle_attempt_close(ConnectionHandle handle, Closed& closed) {
  if (handle == handle_) {
    Bytes& input = closed.unread_bytes;
    const std::size_t reply_size = read_logon_reply(input);
    if (!logon_) {
      // The endpoint has not consumed the reply, so a resumed connection receives it again.
      retained_input_ = std::make_unique<core::RetainedInput>();
      retained_input_->retain_input(input);
      retained_input_->consume(reply_size);
      retained_input_->acknowledge(StreamOffset{get_logon_reply_size()});
    }
    if (peek().empty()) input.clear();
  }
  if (has_stream()) {
    if (logon_) end_logon(closed);
    return handle_close(closed);
  }
  // A server that has restarted, or was fenced during a short silence, has not refused the logon.
  const Duration retry_delay =
      closed.cause == CloseCause::kOwnerLost ? logon_->attempts.get_interval() : closed.retry_delay;
  server_index_ =
      static_cast<std::uint32_t>(logon_->attempts.fail_attempt(client_.now_, handle, retry_delay));
  // A rejection without a code gives no reason to expect another answer.
  const bool is_plain_rejection =
      !logon_->rejection_reason.empty() && closed.reason_code == ReasonCode::kUnspecified;
  if (!is_plain_rejection && core::is_transient_failure(closed)) {
    logon_->reply.clear();
    if (!logon_->rejection_reason.empty())
      logon_->last_rejection = {std::exchange(logon_->rejection_reason, {}), closed, server_index_};
    if (!logon_->attempts.is_exhausted()) return handle_timer();
    // A rejection is the cluster's answer, so it takes precedence over a later failure of one server.
    if (const auto& rejection = logon_->last_rejection) {
      logon_->rejection_reason = rejection->reason;
      closed = rejection->closed;
      server_index_ = rejection->server_index;
    }
  }
  end_logon(closed);
  end_without_stream(std::move(closed));
}

void Connector::end_logon(const Closed& closed) {
  const std::unique_ptr<core::PendingLogon> logon = std::move(logon_);
  // A pipelined connection has yet to resolve its final offset.
  logon->attempts.abandon_attempts(has_stream() ? handle_ : ConnectionHandle{});
  if (!logon->rejection_reason.empty()) {
    emit_event(LogonRejected{logon->rejection_reason});
  } else if (closed.cause == CloseCause::kClosedByPeer && closed.reason_code == ReasonCode::kUnauthorized) {
    emit_event(LogonRejected{closed.reason});
  }
}

}  // namespace hst
