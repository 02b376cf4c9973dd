#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "hst/event_loop.h"
#include "support/files.h"

namespace hst::runtime {

inline constexpr std::string_view kHttpOk = "200 OK";
inline constexpr std::string_view kHttpUnavailable = "503 Service Unavailable";

// A non-blocking TCP socket. Throws Error.
OwnedDescriptor open_listening_socket(const SocketAddress& address);

struct HttpResponse {
  std::string_view status;
  std::string text;
};

// Answers one GET or HEAD request per connection. Its descriptors, its memory and the time of each connection
// are bounded, and it waits for no client. cpp-httplib has none of these properties
// (journal/metrics-server.md).
class HttpListener {
 public:
  // Increases with each complete request.
  using RequestNumber = std::uint64_t;
  // Returns whether `path` exists. If so, send_responses() must follow later, or the client receives 503.
  using RequestHandler = std::function<bool(const std::string& path)>;

  // While `address` cannot be resolved or bound, logs that once and retries. `loop` must not run after the
  // listener's destruction.
  HttpListener(EventLoop& loop, std::string address, RequestHandler handler);

  RequestNumber get_last_request_number() const { return last_request_number_; }
  // Answers the waiting requests for `path` up to `last_number`. Returns whether later ones are waiting.
  bool send_responses(const std::string& path, RequestNumber last_number, const HttpResponse& response);

 private:
  using ConnectionNumber = std::uint64_t;
  struct Connection {
    ConnectionNumber number = 0;
    OwnedDescriptor socket;
    TimerId timer;
    std::string request;
    std::string awaited_path;  // Empty unless the request waits for send_responses().
    RequestNumber request_number = 0;
    std::string unsent_output;
  };

  void start_listening(bool is_first_attempt);
  void watch_listener();
  void accept_connections();
  void read_request(Connection& connection);
  void handle_request(Connection& connection);
  void handle_timeout(Connection& connection);
  void restart_timer(Connection& connection);
  void send_response(Connection& connection, const HttpResponse& response);
  void write_output(Connection& connection);
  void close_connection(const Connection& connection);

  EventLoop& loop_;
  const std::string address_;
  const RequestHandler handler_;
  OwnedDescriptor listener_;
  std::map<ConnectionNumber, Connection> connections_;
  ConnectionNumber last_connection_number_ = 0;
  RequestNumber last_request_number_ = 0;
};

}  // namespace hst::runtime
