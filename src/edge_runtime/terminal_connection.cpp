#include "edge_runtime/terminal_connection.h"

#include "crypto/certificate.h"
#include "edge/framed_session.h"
#include "edge/plain_session.h"
#include "hst/directory.h"

namespace hst::edge {
namespace {

constexpr Duration kBacklogTimeout = std::chrono::seconds{30};
constexpr Duration kLingerTimeout = std::chrono::seconds{2};
// A session adds nothing to a backlog, so only answers to WebSocket pings can reach this size.
constexpr std::size_t kMaxBacklogSize = 65536;

}  // namespace

TerminalConnection::TerminalConnection(ConnectionContext& context, SSL_CTX& tls, OwnedDescriptor descriptor,
                                       const SocketAddress& client_address)
    : context_(context),
      client_address_(client_address),
      connect_time_(context.loop.get_time()),
      socket_(context.loop, tls, std::move(descriptor), *this) {
  start_timer(FramedSession::kLogonTimeout);
}

void TerminalConnection::handle_handshake() {
  X509* certificate = socket_.get_peer_certificate();
  if (certificate == nullptr) return;
  const std::string account = read_common_name(*certificate);
  if (!is_valid_account(account) || context_.edge.get_config().admission_nodes.empty())
    return handle_disconnect();
  stop_timer();
  has_started_session_ = true;
  session_ =
      std::make_unique<PlainSession>(context_.edge, client_address_, account, [this] { request_flush(); });
}

void TerminalConnection::handle_data(ByteView data) {
  if (is_ending_ || is_disconnected_) return;
  // No message type has this low byte.
  if (!has_started_session_ && !websocket_ && data.front() >= 'A') {
    websocket_ = std::make_unique<WebSocket>(
        context_.allowed_origins, WebSocket::Callbacks{[this](ByteView bytes) { socket_.send(bytes); },
                                                       [this](ByteView bytes) { pass_to_session(bytes); }});
  }
  if (!websocket_) return pass_to_session(data);
  websocket_->handle_input(data);
  if (socket_.get_backlog_size() > kMaxBacklogSize) return handle_disconnect();
  if (websocket_->has_ended()) request_flush();
}

void TerminalConnection::pass_to_session(ByteView data) {
  if (!std::exchange(has_started_session_, true)) {
    stop_timer();
    session_ = std::make_unique<FramedSession>(context_.edge, client_address_, connect_time_,
                                               [this] { request_flush(); });
  }
  session_->handle_input(data);
  if (!session_->accepts_input()) socket_.set_reading(false);
}

void TerminalConnection::handle_progress() {
  stop_timer();
  request_flush();
}

void TerminalConnection::handle_input_end() {
  if (!is_ending_ && (!session_ || !session_->handle_input_end())) handle_disconnect();
}

void TerminalConnection::handle_disconnect() {
  is_disconnected_ = true;
  request_flush();
}

bool TerminalConnection::flush() {
  if (!is_disconnected_ && !is_ending_) send_output();
  if (!is_disconnected_ && is_ending_ && socket_.is_open() && socket_.get_backlog_size() == 0) {
    socket_.shut_down(/*sends_close_notify=*/!has_failed_);
    start_timer(kLingerTimeout);
  }
  if (is_disconnected_) {
    if (!has_started_session_) ++context_.failed_handshake_count;
    return false;
  }
  if (socket_.get_backlog_size() > 0 && timer_ == TimerId{}) start_timer(kBacklogTimeout);
  is_flush_requested_ = false;
  return true;
}

void TerminalConnection::send_output() {
  Bytes& output = context_.output_buffer;
  while (session_ && socket_.is_open() && socket_.get_backlog_size() == 0) {
    output.clear();
    session_->write_output(output);
    if (output.empty()) break;
    websocket_ ? websocket_->send_data(output) : socket_.send(output);
  }
  if (session_) socket_.set_reading(session_->accepts_input());
  is_ending_ = (session_ && session_->is_finished()) || (websocket_ && websocket_->has_ended());
  if (!is_ending_) return;
  has_failed_ = session_ && session_->has_failed();
  session_.reset();
  if (websocket_) websocket_->close();
}

void TerminalConnection::request_flush() {
  if (!std::exchange(is_flush_requested_, true)) context_.ready_connections.push_back(this);
}

void TerminalConnection::start_timer(Duration timeout) {
  stop_timer();
  timer_ = context_.loop.add_timer(context_.loop.get_time() + timeout, [this] { handle_disconnect(); });
}

}  // namespace hst::edge
