#pragma once

#include "apps/connect/socket_closer.h"
#include "apps/connect/venue_client.h"

namespace hst {

// Offsets count the bytes of the local socket's input, so they exclude the logon request.
struct BridgeResult {
  std::optional<std::string> failure;
  StreamOffset saved_offset;
  StreamOffset sent_offset;
  std::optional<StreamOffset> final_offset;
};

// "FAILURE: saved_offset=N sent_offset=N final_offset=N". Requires `result.failure`.
std::string format_failure(const BridgeResult& result);

// Logs on to the venue and copies between that connection and a local non-blocking stream socket. It has no
// buffer of its own: a slow reader on either side applies backpressure to the writer on the other. It reads
// no input before the logon reply, so a logon can be retried at another admission node.
class Bridge {
 public:
  // None runs inside a call of the Bridge other than report_result() and discard_output().
  struct Callbacks {
    // Receives a line with "resumed" and "final_offset=N".
    std::function<void(const std::string&)> handle_resume;
    // A failure follows a success if the socket's peer then does not take the remaining bytes.
    std::function<void(const BridgeResult&)> handle_result;
    // Follows the result once the socket has taken every received byte and is closed. May destroy the Bridge.
    std::function<void()> handle_end;
  };

  // Unless both directions complete, closing `socket` resets it, even if the process is killed.
  Bridge(VenueClient& client, OwnedDescriptor socket, Callbacks callbacks);
  ~Bridge();
  Bridge(const Bridge&) = delete;
  Bridge& operator=(const Bridge&) = delete;

  // The result follows when the final offset is resolved.
  void abort(const Reason& reason);
  // After abort(): resets the socket without waiting for its peer to read.
  void discard_output();
  // Ends the wait for the final offset: calls handle_result now, unless that has run.
  void report_result();
  // Before handle_result, it is a failure with the offsets that are known so far.
  BridgeResult get_result() const;

 private:
  // What one direction waits for.
  enum class Flow : std::uint8_t { kAwaitingSocket, kAwaitingConnection, kFinished };

  bool is_copying() const { return socket_.get() >= 0; }
  void follow_admission_addresses();
  void handle_event(const ConnectorEvent& event);
  void handle_close(const Closed& closed);
  void handle_final_offset(std::optional<StreamOffset> final_offset);
  // `awaited` is what has become ready.
  void copy_bytes(Flow awaited);
  Flow copy_input();
  Flow copy_output();
  void record_socket_error(const char* operation);
  void close_if_input_is_saved();
  void update_watch();
  void close_socket(SocketCloser::Ending ending);
  void report_end_if_due();

  VenueClient& client_;
  EventLoop& loop_;
  OwnedDescriptor socket_;
  Callbacks callbacks_;
  Connector connector_;
  std::vector<ServerAddress> logon_servers_;
  Flow input_ = Flow::kAwaitingConnection;   // From the socket to the venue.
  Flow output_ = Flow::kAwaitingConnection;  // From the venue to the socket.
  Readiness watched_interest_;
  bool is_logged_on_ = false;
  bool should_read_input_first_ = false;
  bool has_result_ = false;
  std::string connection_failure_;  // Why the last connection ended, until a resume succeeds.
  StreamOffset written_offset_;
  std::optional<StreamOffset> progress_offset_;  // The saved offset at the start of progress_timer_.
  BridgeResult result_;
  std::optional<SocketCloser> closer_;
  TimerId address_timer_;
  TimerId progress_timer_;
  TimerId end_timer_;
};

}  // namespace hst
