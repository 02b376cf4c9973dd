#include "apps/connect/bridge.h"

#include <sys/socket.h>

#include <cstring>

#include "apps/common/errors.h"
#include "apps/common/logging.h"
#include "apps/venue/messages.h"

namespace hst {
namespace {

constexpr std::size_t kMaxReadSize = 256 << 10;
// Input that is sent before the logon reply saves a round trip, but must move with the admission handoff.
constexpr std::size_t kMaxPipelinedSize = 8 << 10;

void set_reset_on_close(const OwnedDescriptor& socket, bool is_enabled) {
  const linger option{.l_onoff = is_enabled, .l_linger = 0};
  if (setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option) != 0) {
    throw_from_errno("cannot set SO_LINGER");
  }
}

std::string describe_failure(const Closed& closed) {
  const std::string cause = fmt::format("the connection failed ({})", to_string(closed.cause));
  return closed.reason.empty() ? cause : fmt::format("{}: {:?}", cause, closed.reason);
}

}  // namespace

std::string format_failure(const BridgeResult& result) {
  return fmt::format("{}: saved_offset={} sent_offset={} final_offset={}", result.failure.value(),
                     result.saved_offset, result.sent_offset,
                     result.final_offset ? std::to_string(*result.final_offset) : "unknown");
}

Bridge::Bridge(VenueClient& client, OwnedDescriptor socket, ResultCallback callback)
    : loop_(client.get_loop()),
      endpoint_(client.get_endpoint()),
      socket_(std::move(socket)),
      callback_(std::move(callback)) {
  set_reset_on_close(socket_, true);
  logon_request_ = client.create_logon_request();
  connector_.emplace(client, [this](Event& event) { handle_event(event); });
}

Bridge::~Bridge() {
  loop_.cancel_timer(result_timer_);
  close_socket();
}

void Bridge::abort(const std::string& reason) {
  if (phase_ == Phase::kEnded) return;
  result_.failure = reason;
  if (phase_ == Phase::kConnecting) {
    connector_.reset();
    report_result(StreamOffset{0});
  } else {
    result_.sent_offset = input_size_;  // An upper bound until Closed.
    endpoint_.abort(handle_, reason);
  }
  close_socket();
}

void Bridge::handle_event(Event& event) {
  std::visit(Overloaded{[&](const Connected&) { send_logon_request(event.handle); },
                        [&](const Closed& closed) { handle_close(closed); },
                        [&](const FinalOffsetResolved& resolved) { report_result(resolved.final_offset); },
                        [](const HandoffFinished& handoff) {
                          log_debug("handoff finished",
                                    {{"epoch", handoff.epoch}, {"outcome", to_string(handoff.outcome)}});
                        },
                        [](const auto&) {}},
             event.details);
  if (phase_ == Phase::kLoggingOn) read_logon_reply();
  resume_flows(Flow::kAwaitingConnection);
}

void Bridge::resume_flows(Flow state) {
  if (phase_ == Phase::kCopying && output_ == state) output_ = copy_output();
  if (is_active() && input_ == state) input_ = copy_input();
  if (is_active()) update_watch();
}

void Bridge::send_logon_request(ConnectionHandle handle) {
  handle_ = handle;
  phase_ = Phase::kLoggingOn;
  write_to_connection(logon_request_);
}

void Bridge::write_to_connection(ByteView bytes) {
  const WriteResult result = endpoint_.write(handle_, bytes);
  // Any other status means that Closed follows.
  if (result.status == Status::kOk && result.size != bytes.size()) {
    abort(fmt::format("the send buffer accepted only {} of {} bytes", result.size, bytes.size()));
  }
}

void Bridge::read_logon_reply() {
  const venue::ParsedMessage parsed = venue::parse_message(endpoint_.peek(handle_));
  if (std::holds_alternative<venue::Incomplete>(parsed.message) && !endpoint_.is_peer_finished(handle_))
    return;
  const auto* reply = std::get_if<venue::LogonReply>(&parsed.message);
  if (reply == nullptr) {
    abort("the server's first message is not a logon reply");
  } else if (!reply->is_accepted()) {
    abort(fmt::format("the logon was rejected: {:?}", reply->rejection_reason));
  } else {
    endpoint_.consume(handle_, parsed.size);
    phase_ = Phase::kCopying;
  }
}

Bridge::Flow Bridge::copy_input() {
  const std::size_t limit = phase_ == Phase::kLoggingOn ? kMaxPipelinedSize - input_size_ : kMaxReadSize;
  const std::size_t capacity = std::min(limit, endpoint_.get_send_capacity(handle_));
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
    input_size_ += size;
    write_to_connection(ByteView{buffer}.first(size));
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
    if (phase_ == Phase::kLoggingOn) abort("the server finished without a logon reply");
    if (phase_ == Phase::kCopying) set_reset_on_close(socket_, false);
    report_result(closed.saved_offset);
  } else {
    if (!result_.failure) result_.failure = describe_failure(closed);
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
  const StreamOffset input_start{logon_request_.size()};
  return std::max(offset, input_start) - input_start;
}

}  // namespace hst
