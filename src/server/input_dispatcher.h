#pragma once

#include <set>

#include "server/context.h"

namespace hst::server {

// The most input that one turn consumes, and the most output that it is asked for. One turn per commit must
// carry 1 Gbit/s: this size allows a commit of 4 ms.
inline constexpr std::size_t kTurnSize = std::size_t{512} << 10;

using HandlerClock = std::function<TimePoint()>;  // See ServerConfig::handler_clock.

// Passes a session's unread messages to its handler, and consumes them with one record.
class InputDispatcher {
 public:
  enum class End : std::uint8_t {
    kNeedsInput,
    kStopped,  // The session has paused its input, is closing, or awaits the receipt of its logon reply.
    kOrderLimit,
    kTurnLimit,  // Of the turn's input, output or duration.
  };

  InputDispatcher(const Context& context, const HandlerClock& clock) : context_(context), clock_(clock) {}

  // An exception from a handler propagates. The messages before it still count.
  End dispatch_messages(SessionHost& host, std::uint64_t max_order_count);
  std::size_t get_handled_size() const { return consumed_size_; }
  // Consumes the messages that were handled since the last call, and returns their number.
  std::uint64_t consume_messages(const SessionHost& host);
  // The messages that were handled since then stay unread instead.
  void discard_messages() { consumed_size_ = payload_size_ = order_count_ = 0; }
  void replace_record(ByteView record);
  void release_buffer() { payload_ = Bytes{}; }

 private:
  bool awaits_logon_receipt(const SessionHost& host) const;
  void poll_logon_receipt(ConnectionHandle handle);
  // Returns the size of the message, or 0.
  std::size_t dispatch_message(SessionHost& host, ByteView input);
  void handle_exhausted_input(SessionHost& host, ByteView unread_input) const;

  const Context& context_;
  const HandlerClock& clock_;
  std::set<ConnectionHandle> polled_handles_;  // Each has a timer for poll_logon_receipt().
  std::size_t consumed_size_ = 0;
  std::uint64_t order_count_ = 0;
  Bytes payload_;
  std::size_t payload_size_ = 0;  // Up to the last message that was handled and has a record.
  bool is_record_replaced_ = false;
  std::optional<std::size_t> record_index_;  // Where the record starts in `payload_`, during handle_input().
};

}  // namespace hst::server
