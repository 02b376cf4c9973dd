#include "apps/connect/bridge.h"

#include <sys/socket.h>

#include <cstring>

#include "support/errors.h"
#include "support/logging.h"

namespace hst {
namespace {

constexpr std::size_t kMaxReadSize = 256 << 10;

void set_reset_on_close(const OwnedDescriptor& socket, bool is_enabled) {
  const linger option{.l_onoff = is_enabled, .l_linger = 0};
  if (setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option) != 0) {
    throw_from_errno("cannot set SO_LINGER");
  }
}

}  // namespace

std::string format_failure(const BridgeResult& result) {
  return fmt::format("{}: saved_offset={} sent_offset={} final_offset={}", result.failure.value(),
                     result.saved_offset, result.sent_offset,
                     result.final_offset ? std::to_string(*result.final_offset) : "unknown");
}

Bridge::Bridge(VenueClient& client, OwnedDescriptor socket, ResultCallback callback)
    : client_(client),
      loop_(client.get_loop()),
      endpoint_(client.get_endpoint()),
      socket_(std::move(socket)),
      callback_(std::move(callback)) {
  set_reset_on_close(socket_, true);
  connector_.emplace(client, [this](const LogonConnector::Result& result) {
    std::visit(Overloaded{[this](ConnectionHandle handle) { start_copying(handle); },
                          [this](const std::string& failure) { abort(failure); }},
               result);
  });
}

Bridge::~Bridge() {
  loop_.cancel_timer(result_timer_);
  client_.release_connection(handle_);
  close_socket();
}

void Bridge::abort(const std::string& reason) {
  if (phase_ == Phase::kEnded) return;
  result_.failure = reason;
  if (phase_ == Phase::kLoggingOn) {
    connector_->cancel_logon();
    report_result(StreamOffset{0});
  } else {
    endpoint_.abort(handle_, reason);
  }
  close_socket();
}

void Bridge::start_copying(ConnectionHandle handle) {
  phase_ = Phase::kCopying;
  handle_ = handle;
  input_start_offset_ = endpoint_.get_info(handle).value().written_offset;
  client_.set_event_handler(handle, [this](Event& event) { handle_event(event); });
  resume_flows(Flow::kAwaitingConnection);
}

void Bridge::handle_event(Event& event) {
  std::visit(Overloaded{[&](const Closed& closed) { handle_close(closed); },
                        [&](const FinalOffsetResolved& resolved) { report_result(resolved.final_offset); },
                        [](const HandoffFinished& handoff) {
                          log_debug("handoff finished",
                                    {{"epoch", handoff.epoch}, {"outcome", to_string(handoff.outcome)}});
                        },
                        [](const auto&) {}},
             event.details);
  resume_flows(Flow::kAwaitingConnection);
}

void Bridge::resume_flows(Flow state) {
  if (phase_ == Phase::kCopying && output_ == state) output_ = copy_output();
  if (phase_ == Phase::kCopying && input_ == state) input_ = copy_input();
  if (phase_ == Phase::kCopying) update_watch();
}

Bridge::Flow Bridge::copy_input() {
  const std::size_t capacity = std::min(kMaxReadSize, endpoint_.get_send_capacity(handle_));
  if (capacity == 0) {
    endpoint_.request_writable(handle_);
    return Flow::kAwaitingConnection;
  }
  std::array<std::uint8_t, kMaxReadSize> buffer;
  const ssize_t size = recv(socket_.get(), buffer.data(), capacity, 0);
  if (size == 0) {
    endpoint_.finish(handle_);
    return Flow::kFinished;
  }
  if (size > 0) {
    result_.sent_offset += size;  // An upper bound until Closed.
    // The bytes are within the send capacity, and Closed follows any error.
    std::ignore = endpoint_.write(handle_, ByteView{buffer}.first(size));
  } else if (errno != EAGAIN) {
    abort(fmt::format("cannot read from the local socket: {}", std::strerror(errno)));
  }
  return Flow::kAwaitingSocket;
}

Bridge::Flow Bridge::copy_output() {
  if (const ByteView unread = endpoint_.peek(handle_); !unread.empty()) {
    const ssize_t size = send(socket_.get(), unread.data(), unread.size(), MSG_NOSIGNAL);
    if (size > 0) {
      endpoint_.consume(handle_, size);
    } else if (errno != EAGAIN) {
      abort(fmt::format("cannot write to the local socket: {}", std::strerror(errno)));
    }
    if (size < std::ssize(unread)) return Flow::kAwaitingSocket;
  }
  if (!endpoint_.is_peer_finished(handle_)) return Flow::kAwaitingConnection;
  // After the end of the input, an EOF would imply that all of it is saved, which only Closed establishes.
  if (input_ != Flow::kFinished) shutdown(socket_.get(), SHUT_WR);
  return Flow::kFinished;
}

void Bridge::update_watch() {
  const Readiness interest{.is_readable = input_ == Flow::kAwaitingSocket,
                           .is_writable = output_ == Flow::kAwaitingSocket};
  if (std::exchange(watched_interest_, interest) == interest) return;
  if (interest == Readiness{}) {
    loop_.unwatch_descriptor(socket_.get());  // A hang-up would be reported in every iteration.
  } else {
    loop_.watch_descriptor(socket_.get(), interest,
                           [this](Readiness) { resume_flows(Flow::kAwaitingSocket); });
  }
}

void Bridge::handle_close(const Closed& closed) {
  result_.saved_offset = to_input_offset(closed.saved_offset);
  result_.sent_offset = to_input_offset(closed.sent_offset);
  if (closed.cause == CloseCause::kCompleted) {
    if (phase_ == Phase::kCopying) set_reset_on_close(socket_, false);
    report_result(closed.saved_offset);
  } else {
    if (!result_.failure) result_.failure = describe_close(closed);
    log_info("connection ended; resolving the final offset", {{"cause", to_string(closed.cause)}});
  }
  close_socket();
}

void Bridge::close_socket() {
  phase_ = Phase::kEnded;
  loop_.unwatch_descriptor(socket_.get());
  socket_ = OwnedDescriptor{};
}

void Bridge::report_result(std::optional<StreamOffset> final_offset) {
  if (final_offset) result_.final_offset = to_input_offset(*final_offset);
  result_timer_ =
      loop_.add_timer(loop_.get_time(), [callback = callback_, result = result_] { callback(result); });
}

std::uint64_t Bridge::to_input_offset(StreamOffset offset) const {
  return std::max(offset, input_start_offset_) - input_start_offset_;
}

}  // namespace hst
