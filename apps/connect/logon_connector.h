#pragma once

#include "apps/connect/venue_client.h"

namespace hst {

// Logs on through the first admission node that answers, with at most one logon request outstanding. It tries
// another node when a handshake is slow or a connection ends before its logon reply, as at a draining node.
class LogonConnector {
 public:
  // A connection whose logon reply is consumed, which the callback then owns, or an error message.
  using Result = std::variant<ConnectionHandle, std::string>;

  // `callback` runs once, and must not destroy this object. Throws Error.
  LogonConnector(VenueClient& client, std::function<void(const Result&)> callback);
  ~LogonConnector();
  LogonConnector(const LogonConnector&) = delete;
  LogonConnector& operator=(const LogonConnector&) = delete;

  void cancel_logon() { release_attempts_except(ConnectionHandle{}); }

 private:
  void start_attempt();
  // The nodes of the released attempts may be tried again.
  void release_attempts_except(ConnectionHandle kept_handle);
  void handle_event(const Event& event);
  void read_logon_reply(ConnectionHandle handle);
  void report_failure(const std::string& description);

  VenueClient& client_;
  std::function<void(const Result&)> callback_;
  Bytes logon_request_;
  std::vector<ClusterNode> remaining_nodes_;
  std::unordered_map<ConnectionHandle, ClusterNode> attempts_;
  TimerId attempt_timer_;
};

std::string describe_close(const Closed& closed);

}  // namespace hst
