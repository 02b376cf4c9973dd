#include "runtime/http_listener.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <array>
#include <cerrno>
#include <vector>

#include "support/errors.h"
#include "support/logging.h"

namespace hst::runtime {
namespace {

// For each of a connection's phases: the request, the wait for the page, and the response.
constexpr Duration kHttpPhaseTimeout = std::chrono::seconds{2};
constexpr Duration kBindRetryInterval = std::chrono::seconds{1};
// A sixteenth of the usual descriptor limit of 1,024, so that the log can always open its files.
constexpr std::size_t kMaxHttpConnectionCount = 64;
constexpr std::size_t kMaxHttpRequestSize = 8192;
// At most 1,600 connections per second, which bounds the CPU time and lets each stay for at least 40 ms.
constexpr int kAcceptBatchSize = 16;
constexpr Duration kAcceptInterval = std::chrono::milliseconds{10};

}  // namespace

OwnedDescriptor open_listening_socket(const SocketAddress& address) {
  sockaddr_storage storage{};
  const unsigned size = to_sockaddr(address, storage);
  OwnedDescriptor listener{socket(storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  const int is_enabled = 1;
  if (listener.get() < 0 ||
      setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled) != 0 ||
      bind(listener.get(), reinterpret_cast<const sockaddr*>(&storage), size) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    throw_from_errno(to_string(address));
  }
  return listener;
}

HttpListener::HttpListener(EventLoop& loop, std::string address, RequestHandler handler)
    : loop_(loop), address_(std::move(address)), handler_(std::move(handler)) {
  start_listening(/*is_first_attempt=*/true);
}

void HttpListener::start_listening(bool is_first_attempt) try {
  listener_ = open_listening_socket(resolve_address(address_));
  watch_listener();
} catch (const Error& error) {
  if (is_first_attempt) log_error("cannot listen on metrics_address; retrying", {{"error", error.what()}});
  loop_.add_timer(read_clock() + kBindRetryInterval, [this] { start_listening(/*is_first_attempt=*/false); });
}

void HttpListener::watch_listener() {
  loop_.watch_descriptor(listener_.get(), {.is_readable = true}, [this](Readiness) { accept_connections(); });
}

void HttpListener::accept_connections() {
  loop_.unwatch_descriptor(listener_.get());
  loop_.add_timer(read_clock() + kAcceptInterval, [this] { watch_listener(); });
  for (int count = 0; count < kAcceptBatchSize; ++count) {
    OwnedDescriptor socket{accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    if (socket.get() < 0) return;
    // Closing the oldest keeps idle connections from excluding a health check.
    if (connections_.size() == kMaxHttpConnectionCount) close_connection(connections_.begin()->second);
    const ConnectionNumber number = ++last_connection_number_;
    Connection& connection = connections_[number] = {.number = number, .socket = std::move(socket)};
    restart_timer(connection);
    loop_.watch_descriptor(connection.socket.get(), {.is_readable = true},
                           [this, &connection](Readiness) { read_request(connection); });
  }
}

void HttpListener::read_request(Connection& connection) {
  std::array<char, kMaxHttpRequestSize> buffer{};
  std::string& request = connection.request;
  const ssize_t size = recv(connection.socket.get(), buffer.data(), buffer.size() - request.size(), 0);
  if (size < 0 && errno == EAGAIN) return;
  if (size <= 0) return close_connection(connection);
  request.append(buffer.data(), size);
  if (absl::StrContains(request, "\n\r\n") || absl::StrContains(request, "\n\n"))
    return handle_request(connection);
  if (request.size() == kMaxHttpRequestSize)
    send_response(connection, {"431 Request Header Fields Too Large"});
}

void HttpListener::handle_request(Connection& connection) {
  const std::vector<std::string> words = absl::StrSplit(connection.request, absl::MaxSplits(' ', 2));
  if (words.size() < 3 || !words[2].starts_with("HTTP/1."))
    return send_response(connection, {"400 Bad Request"});
  if (words[0] != "GET" && words[0] != "HEAD") return send_response(connection, {"501 Not Implemented"});
  std::string path = words[1].substr(0, words[1].find('?'));
  connection.request_number = ++last_request_number_;
  if (!handler_(path)) return send_response(connection, {"404 Not Found"});
  connection.awaited_path = std::move(path);
  loop_.unwatch_descriptor(connection.socket.get());
  restart_timer(connection);
}

bool HttpListener::send_responses(const std::string& path, RequestNumber last_number,
                                  const HttpResponse& response) {
  bool has_later_request = false;
  for (auto& [number, connection] : connections_) {
    if (connection.awaited_path != path) continue;
    if (connection.request_number <= last_number) {
      send_response(connection, response);
    } else {
      has_later_request = true;
    }
  }
  return has_later_request;
}

void HttpListener::restart_timer(Connection& connection) {
  loop_.cancel_timer(connection.timer);
  connection.timer =
      loop_.add_timer(read_clock() + kHttpPhaseTimeout, [this, &connection] { handle_timeout(connection); });
}

void HttpListener::handle_timeout(Connection& connection) {
  if (connection.awaited_path.empty()) return close_connection(connection);
  send_response(connection, {kHttpUnavailable, "the event loop is stalled\n"});
}

void HttpListener::send_response(Connection& connection, const HttpResponse& response) {
  connection.awaited_path.clear();
  connection.unsent_output = fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\nConnection: "
      "close\r\n\r\n",
      response.status, response.text.size());
  if (!connection.request.starts_with("HEAD ")) connection.unsent_output += response.text;
  restart_timer(connection);
  loop_.watch_descriptor(connection.socket.get(), {.is_writable = true},
                         [this, &connection](Readiness) { write_output(connection); });
}

void HttpListener::write_output(Connection& connection) {
  std::string& output = connection.unsent_output;
  const ssize_t size = send(connection.socket.get(), output.data(), output.size(), MSG_NOSIGNAL);
  if (size < 0 && errno == EAGAIN) return;
  if (size < 0 || output.erase(0, size).empty()) close_connection(connection);
}

void HttpListener::close_connection(const Connection& connection) {
  loop_.cancel_timer(connection.timer);
  loop_.unwatch_descriptor(connection.socket.get());
  connections_.erase(connections_.find(connection.number));
}

}  // namespace hst::runtime
