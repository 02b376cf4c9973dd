#pragma once

#include <deque>
#include <optional>
#include <string>
#include <variant>

#include "apps/venue/messages.h"
#include "loadtest/history/history.h"

namespace hst::terminals {

struct ScheduledOrder {
  venue::Order order;
  TimePoint scheduled_time;
};
using OrderQueue = std::deque<ScheduledOrder>;

// What a received message means.
struct OrderAnswered {
  TimePoint scheduled_time;
};
struct OrderPartlyAnswered {};
struct ReportReceived {};
struct InvalidMessage {
  std::string reason;
};
using MessageOutcome = std::variant<OrderAnswered, OrderPartlyAnswered, ReportReceived, InvalidMessage>;

// What became of the orders that were sent but not answered when a connection ended.
struct UnansweredOrders {
  OrderQueue saved;
  OrderQueue in_doubt;
  OrderQueue undelivered;  // Only these may be resent.
};

// The terminal's side of the venue protocol on one connection, without I/O. It counts offsets itself,
// verifies every received byte, and builds the connection's history.
class OrderStream {
 public:
  // The first order follows the logon request, which ends at `logon_end_offset`.
  OrderStream(std::uint32_t terminal_index, ConnectionId id, venue::AccountHash account, bool has_valid_token,
              StreamOffset logon_end_offset);

  // Appends the next bytes of the stream to `output`.
  void append_order(const ScheduledOrder& order, Bytes& output);
  std::optional<InvalidMessage> handle_logon_acceptance();
  void handle_logon_rejection();
  // Requires a message that is not Incomplete.
  MessageOutcome handle_message(const venue::ParsedMessage& parsed);
  void record_resume(const history::Resume& resume) { history_.resumes.push_back(resume); }
  // Returns the orders of which no byte was sent.
  OrderQueue handle_close(StreamOffset saved_offset, StreamOffset sent_offset);
  UnansweredOrders handle_final_offset(std::optional<StreamOffset> final_offset);

  bool is_logged_on() const { return logon_ == Logon::kAccepted; }
  bool is_rejected() const { return logon_ == Logon::kRejected; }
  bool has_unanswered_orders() const { return !unanswered_.empty(); }
  // Requires has_unanswered_orders().
  TimePoint get_oldest_scheduled_time() const { return unanswered_.front().scheduled_time; }
  // The bytes of the unanswered orders before `sent_offset`, plus those of their unread replies.
  std::uint64_t compute_outstanding_size(StreamOffset sent_offset) const;
  StreamOffset get_end_offset() const { return end_offset_; }
  // Complete after handle_final_offset().
  const history::ConnectionHistory& get_history() const { return history_; }

 private:
  enum class Logon : std::uint8_t { kPending, kAccepted, kRejected };

  MessageOutcome handle_reply(const venue::Reply& reply, ByteView body);
  MessageOutcome handle_report(const venue::Report& report, ByteView body);

  venue::AccountHash account_;
  Logon logon_ = Logon::kPending;
  std::uint32_t next_reply_index_ = 0;
  std::uint64_t report_count_ = 0;
  StreamOffset end_offset_;
  OrderQueue unanswered_;  // The orders in [history_.answered_offset, end_offset_).
  history::ConnectionHistory history_;
};

}  // namespace hst::terminals
