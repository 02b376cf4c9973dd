#pragma once

#include <memory>

#include "edge/messages.h"

namespace hst::edge {

struct TerminalOptions {
  std::string logon_token;
  LogonParameters parameters = kDefaultLogonParameters;
  std::uint32_t receive_window = 1 << 20;
  std::chrono::milliseconds max_resume_age{};
};

// A terminal's side of docs/reference/edge-protocol.md, without I/O or timers, for load tests and the
// simulator.
class Terminal {
 public:
  enum class Phase : std::uint8_t { kDisconnected, kLoggingOn, kDeciding, kOpen, kClosed };
  // Runs after the terminal has applied a message of the edge. It must not destroy the terminal.
  using MessageHandler = std::function<void(const Message&)>;

  explicit Terminal(TerminalOptions options) : options_(std::move(options)) {}

  // --- The connection to an edge ---

  // Starts with LOGON. It replaces an earlier connection.
  void start_connection();
  void end_connection();
  // Returns the edge's violation of the protocol.
  std::optional<MalformedMessage> handle_input(ByteView input, const MessageHandler& handler);
  // A due acknowledgement joins other messages. It leaves alone only with `is_ack_due`, or if it must not
  // wait.
  void write_output(Bytes& output, bool is_ack_due = false);
  bool has_unacknowledged_bytes() const { return acknowledged_offset_ < consumed_offset_; }
  void send_ping() { append_message(control_messages_, PingMessage{}); }

  // --- The streams ---

  // Accepts everything.
  void write(ByteView data) { unsaved_bytes_.insert(unsaved_bytes_.end(), data.begin(), data.end()); }
  void finish() { is_finished_ = true; }
  // Also applies to later connections.
  void close(const Reason& reason) { close_reason_ = std::make_unique<Reason>(reason); }
  // In kDeciding: continues with the bytes from the final offset.
  void resume();
  ByteView peek() const { return unread_bytes_; }
  void consume(std::size_t size);
  bool is_peer_finished() const { return is_peer_finished_; }

  Phase get_phase() const { return phase_; }
  StreamOffset get_saved_offset() const { return saved_offset_; }
  StreamOffset get_sent_offset() const { return std::max(sent_offset_, max_sent_offset_); }
  StreamOffset get_written_offset() const { return saved_offset_ + unsaved_bytes_.size(); }
  StreamOffset get_received_offset() const { return consumed_offset_ + unread_bytes_.size(); }
  const Bytes& get_resume_token() const { return resume_token_; }

 private:
  // Returns whether the message is valid in the current state.
  bool apply_message(const Message& message);
  bool advance_saved_offset(StreamOffset offset);

  TerminalOptions options_;
  Phase phase_ = Phase::kDisconnected;
  MessageReader reader_;
  Bytes control_messages_;
  Bytes resume_token_;
  std::uint32_t send_window_ = 0;
  Bytes unsaved_bytes_;
  StreamOffset saved_offset_;
  StreamOffset sent_offset_;      // On the current connection.
  StreamOffset max_sent_offset_;  // On earlier ones, unless a final offset has followed.
  Bytes unread_bytes_;
  StreamOffset consumed_offset_;
  StreamOffset acknowledged_offset_;
  std::unique_ptr<Reason> close_reason_;
  bool is_finished_ = false;
  bool is_peer_finished_ = false;
  // On the current connection.
  bool has_sent_finish_ = false;
  bool has_sent_close_ = false;
  bool is_ping_unanswered_ = false;
};

}  // namespace hst::edge
