#include "apps/connect/bridge.h"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "apps/connect/tcp_peer.h"
#include "support/logging.h"

namespace hst {
namespace {

constexpr std::size_t kMaxReadSize = 256 << 10;

OwnedDescriptor enable_reset_on_close(OwnedDescriptor socket) {
  set_reset_on_close(socket, true);
  return socket;
}

std::string describe_close(std::string_view subject, const Closed& closed) {
  const std::string cause = fmt::format("{} failed ({})", subject, to_string(closed.cause));
  return closed.reason.empty() ? cause : fmt::format("{}: {:?}", cause, closed.reason);
}

}  // namespace

std::string format_failure(const BridgeResult& result) {
  return fmt::format("{}: saved_offset={} sent_offset={} final_offset={}", result.failure.value(),
                     result.saved_offset.get_value(), result.sent_offset.get_value(),
                     result.final_offset ? std::to_string(result.final_offset->get_value()) : "unknown");
}

Bridge::Bridge(VenueClient& client, OwnedDescriptor socket, Callbacks callbacks)
    : client_(client),
      loop_(client.get_loop()),
      socket_(enable_reset_on_close(std::move(socket))),
      callbacks_(std::move(callbacks)),
      connector_(client.start_logon([this](const ConnectorEvent& event) { handle_event(event); })),
      logon_servers_(client.get_logon_options().servers),
      written_offset_(client.get_logon_options().initial_offset),
      result_{.saved_offset = written_offset_, .sent_offset = written_offset_} {
  follow_admission_addresses();
}

Bridge::~Bridge() {
  loop_.cancel_timer(address_timer_);
  loop_.cancel_timer(progress_timer_);
  loop_.cancel_timer(end_timer_);
  loop_.unwatch_descriptor(socket_.get());
}

void Bridge::abort(const Reason& reason) {
  if (!is_copying()) return;
  if (!result_.failure) result_.failure = reason.text;
  close_socket(SocketCloser::Ending::kReset);
  connector_.abort(reason);
}

void Bridge::discard_output() {
  const bool has_lost_output = closer_ && !closer_->is_output_delivered();
  closer_.reset();
  if (has_lost_output && has_result_ && !result_.failure) {
    result_.failure = "the local peer did not receive every reply";
    callbacks_.handle_result(result_);
  }
  report_end_if_due();
}

void Bridge::report_result() {
  result_ = get_result();
  if (!std::exchange(has_result_, true)) callbacks_.handle_result(result_);
}

BridgeResult Bridge::get_result() const {
  BridgeResult result = result_;
  if (!has_result_ && !result.failure)
    result.failure = connection_failure_.empty() ? "the connection has not completed" : connection_failure_;
  return result;
}

// --- The connection ---

// A logon can start before the lookup that reports an admission node's new address.
void Bridge::follow_admission_addresses() {
  address_timer_ = loop_.add_timer(read_clock() + client_.get_logon_options().attempt_interval, [this] {
    if (is_logged_on_ || has_result_) return;
    for (const ServerAddress& server : client_.list_servers()) {
      if (std::ranges::any_of(logon_servers_, [&](const ServerAddress& known) {
            return known.name == server.name && known.address == server.address;
          }))
        continue;
      logon_servers_.push_back(server);
      connector_.add_server(server);
    }
    follow_admission_addresses();
  });
}

void Bridge::handle_event(const ConnectorEvent& event) {
  const Overloaded handle_details{
      [&](const Connected&) {
        is_logged_on_ = true;
        should_read_input_first_ = is_copying() && has_peer_finished(socket_);
      },
      [&](const LogonRejected& rejected) {
        connection_failure_ = fmt::format("the logon was rejected: {:?}", rejected.reason);
      },
      [&](const Closed& closed) { handle_close(closed); },
      [&](const FinalOffsetResolved& resolved) { handle_final_offset(resolved.final_offset); },
      [&](const Resumed& resumed) {
        callbacks_.handle_resume(fmt::format("resumed after {}: final_offset={}",
                                             std::exchange(connection_failure_, {}),
                                             resumed.final_offset.get_value()));
      },
      [](const HandoffFinished& handoff) {
        log_debug("handoff finished", {{"epoch", handoff.epoch}, {"outcome", to_string(handoff.outcome)}});
      },
      [](const auto&) {}};
  std::visit(handle_details, event);
  copy_bytes(Flow::kAwaitingConnection);
}

void Bridge::handle_close(const Closed& closed) {
  loop_.cancel_timer(progress_timer_);
  progress_offset_.reset();
  result_.saved_offset = closed.saved_offset;
  result_.sent_offset = closed.sent_offset;
  if (closed.cause == CloseCause::kCompleted) {
    close_socket(SocketCloser::Ending::kEof);
    connection_failure_.clear();
    return handle_final_offset(closed.saved_offset);
  }
  const LogonOptions& options = client_.get_logon_options();
  if (is_logged_on_) {
    connection_failure_ =
        describe_close(connection_failure_.empty() ? "the connection" : "an attempt to resume", closed);
    log_info("connection ended; resolving the final offset", {{"cause", to_string(closed.cause)}});
  } else if (connection_failure_.empty()) {
    const auto& [name, address] = logon_servers_[connector_.get_server_index()];
    connection_failure_ = describe_close(
        fmt::format("cannot log on through {} at {}: the connection", name, to_string(address)), closed);
  }
  if (!options.failover_timeout) close_socket(SocketCloser::Ending::kReset);
}

void Bridge::handle_final_offset(std::optional<StreamOffset> final_offset) {
  if (connector_.resume() == Status::kOk) {
    result_.sent_offset = written_offset_;  // An upper bound until Closed.
    return;
  }
  close_socket(SocketCloser::Ending::kReset);
  if (!result_.failure && !connection_failure_.empty()) result_.failure = connection_failure_;
  result_.final_offset = final_offset;
  has_result_ = true;
  callbacks_.handle_result(result_);
  report_end_if_due();
}

// --- The socket ---

void Bridge::copy_bytes(Flow awaited) {
  if (!is_copying()) return;
  if (input_ == awaited) input_ = copy_input();
  if (output_ == awaited || output_ == Flow::kAwaitingConnection) output_ = copy_output();
  if (result_.failure && input_ == Flow::kFinished) close_if_input_is_saved();
  update_watch();
}

Bridge::Flow Bridge::copy_input() {
  const std::size_t capacity = std::min(kMaxReadSize, connector_.get_send_capacity());
  if (capacity == 0) {
    connector_.request_writable();
    return Flow::kAwaitingConnection;
  }
  std::array<std::uint8_t, kMaxReadSize> buffer;
  const ssize_t size = recv(socket_.get(), buffer.data(), capacity, 0);
  if (size > 0) {
    written_offset_ += connector_.write(ByteView{buffer}.first(size)).size;
    result_.sent_offset = written_offset_;  // An upper bound until Closed.
    return Flow::kAwaitingSocket;
  }
  if (size < 0 && errno == EAGAIN) return Flow::kAwaitingSocket;
  if (size < 0) record_socket_error("read from");
  // After an error the input may be truncated. The venue gets all that was read, but no end of stream.
  if (!result_.failure) connector_.finish();
  return Flow::kFinished;
}

Bridge::Flow Bridge::copy_output() {
  if (result_.failure) {
    // The local peer is gone. A gateway whose output is blocked would not read the rest of the input.
    connector_.consume(connector_.peek().size());
    return Flow::kAwaitingConnection;
  }
  // A byte for a closed socket makes its kernel reset the connection, and discard the input that it still
  // has.
  if (should_read_input_first_ && input_ == Flow::kAwaitingSocket) return Flow::kAwaitingConnection;
  if (const ByteView unread = connector_.peek(); !unread.empty()) {
    const ssize_t size = send(socket_.get(), unread.data(), unread.size(), MSG_NOSIGNAL);
    if (size < 0 && errno != EAGAIN) {
      record_socket_error("write to");
      return copy_output();
    }
    if (size > 0) connector_.consume(size);
    if (size < std::ssize(unread)) return Flow::kAwaitingSocket;
  }
  if (!connector_.is_peer_finished()) return Flow::kAwaitingConnection;
  // After the end of the input, an EOF would imply that all of it is saved, which only Closed establishes.
  if (input_ != Flow::kFinished) shutdown(socket_.get(), SHUT_WR);
  return Flow::kFinished;
}

void Bridge::record_socket_error(const char* operation) {
  if (!result_.failure)
    result_.failure = fmt::format("cannot {} the local socket: {}", operation, std::strerror(errno));
}

// Connector::close() stops the delivery of replies and has a fixed timeout, so it must not precede the last
// saved byte. The timer ends the wait for input that the gateway never consumes, such as a truncated order.
void Bridge::close_if_input_is_saved() {
  const std::optional<ConnectionInfo> info = connector_.get_info();
  if (!info) return;
  if (info->saved_offset == written_offset_) {
    connector_.close(*result_.failure);
  } else {
    connector_.request_writable();
  }
  if (std::exchange(progress_offset_, info->saved_offset) == info->saved_offset) return;
  loop_.cancel_timer(progress_timer_);
  progress_timer_ =
      loop_.add_timer(loop_.get_time() + client_.get_liveness_timeout(), [this] { abort(*result_.failure); });
}

void Bridge::update_watch() {
  const Readiness interest{.is_readable = input_ == Flow::kAwaitingSocket,
                           .is_writable = output_ == Flow::kAwaitingSocket};
  if (std::exchange(watched_interest_, interest) == interest) return;
  if (interest == Readiness{}) {
    loop_.unwatch_descriptor(socket_.get());  // A hang-up would be reported in every iteration.
  } else {
    loop_.watch_descriptor(socket_.get(), interest, [this](Readiness) { copy_bytes(Flow::kAwaitingSocket); });
  }
}

void Bridge::close_socket(SocketCloser::Ending ending) {
  if (!is_copying()) return;
  loop_.unwatch_descriptor(socket_.get());
  closer_.emplace(loop_, std::move(socket_), connector_.peek(), ending, [this] { discard_output(); });
}

void Bridge::report_end_if_due() {
  if (!has_result_ || closer_) return;
  loop_.cancel_timer(end_timer_);
  end_timer_ = loop_.add_timer(loop_.get_time(), callbacks_.handle_end);
}

}  // namespace hst
