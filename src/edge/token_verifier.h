#pragma once

#include <deque>
#include <list>

#include "hst/client.h"

namespace hst::edge {

class Edge;

// Has admission nodes authenticate the logon tokens of resumes. It reuses their connections, because all
// terminals of a lost edge arrive at once, and a handshake costs more than the rest of a resume.
class TokenVerifier {
 public:
  // Otherwise the token is rejected, or no admission node has answered.
  using Result = std::variant<AccountDigest, Closed>;

  struct Request {
    std::string token;
    LogonParameters parameters{};
    SocketAddress client_address;
    std::function<void(const Result&)> callback;  // Runs inside a call of the Client.
  };

  explicit TokenVerifier(Edge& edge) : edge_(edge) {}

  // The destruction of `request` cancels it.
  void add_request(std::weak_ptr<Request> request);
  void apply_timeouts();
  bool is_idle() const { return links_.empty(); }

 private:
  // A connection to an admission node, with one request at a time. The first is its logon.
  struct Link {
    std::optional<Connector> connector;
    std::weak_ptr<Request> request;
    TimePoint open_time;
    TimePoint request_time;
    bool is_connected = false;
    bool is_busy = true;
  };
  using LinkIterator = std::list<Link>::iterator;

  void start_requests();
  // Null if none is waiting.
  std::shared_ptr<Request> take_request();
  void open_link(const std::shared_ptr<Request>& request);
  void send_request(Link& link, const std::shared_ptr<Request>& request);
  void read_reply(LinkIterator link);
  void finish_request(Link& link, const AccountDigest& digest);
  void handle_close(LinkIterator link, const Closed& closed);

  Edge& edge_;
  std::deque<std::weak_ptr<Request>> waiting_requests_;
  std::list<Link> links_;
};

}  // namespace hst::edge
