#pragma once

#include "apps/connect/logon_connector.h"
#include "support/files.h"

namespace hst {

// Offsets count the bytes that were read from the local socket, so they exclude the logon request.
struct BridgeResult {
  std::optional<std::string> failure;
  std::uint64_t saved_offset = 0;
  std::uint64_t sent_offset = 0;
  std::optional<std::uint64_t> final_offset;
};

// "FAILURE: saved_offset=N sent_offset=N final_offset=N". Requires `result.failure`.
std::string format_failure(const BridgeResult& result);

// Logs on to the venue and copies between that connection and a local non-blocking stream socket. It has no
// buffer of its own: a slow reader on either side applies backpressure to the writer on the other. It reads
// no input before the logon reply, so a logon can be retried at another admission node.
class Bridge {
 public:
  // Runs once, never inside the constructor or abort(), and may destroy the Bridge.
  using ResultCallback = std::function<void(const BridgeResult&)>;

  // Unless both directions complete, closing `socket` resets it, even if the process is killed.
  Bridge(VenueClient& client, OwnedDescriptor socket, ResultCallback callback);
  ~Bridge();
  Bridge(const Bridge&) = delete;
  Bridge& operator=(const Bridge&) = delete;

  // The result follows when the final offset is resolved.
  void abort(const std::string& reason);
  // What is known so far.
  const BridgeResult& get_result() const { return result_; }

 private:
  enum class Phase : std::uint8_t { kLoggingOn, kCopying, kEnded };
  // What one direction waits for.
  enum class Flow : std::uint8_t { kAwaitingSocket, kAwaitingConnection, kFinished };

  void start_copying(ConnectionHandle handle);
  void handle_event(Event& event);
  // Continues each direction that is in `state`.
  void resume_flows(Flow state);
  Flow copy_input();
  Flow copy_output();
  void update_watch();
  void handle_close(const Closed& closed);
  void close_socket();
  void report_result(std::optional<StreamOffset> final_offset);
  std::uint64_t to_input_offset(StreamOffset offset) const;

  VenueClient& client_;
  EventLoop& loop_;
  Endpoint& endpoint_;
  OwnedDescriptor socket_;
  ResultCallback callback_;
  std::optional<LogonConnector> connector_;
  ConnectionHandle handle_;
  StreamOffset input_start_offset_;
  Phase phase_ = Phase::kLoggingOn;
  Flow input_ = Flow::kAwaitingConnection;   // From the socket to the venue.
  Flow output_ = Flow::kAwaitingConnection;  // From the venue to the socket.
  Readiness watched_interest_;
  BridgeResult result_;
  TimerId result_timer_;
};

}  // namespace hst
