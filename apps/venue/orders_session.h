#pragma once

#include <random>

#include "apps/venue/pending_output.h"
#include "hst/application.h"

namespace hst::venue {

// What the OrdersSessions of a node share.
struct OrdersContext {
  std::size_t max_message_size = kMaxMessageSize;
  bool should_verify_bodies = false;  // An order is malformed unless it has the generated body.
  bool has_account_state = false;
  std::mt19937_64 random_generator;
  Bytes output;
};

std::variant<Malformed, LogonRequest> decode_logon(const Logon& logon, std::size_t max_message_size);

// Answers each order with the replies that it asks for, and sends the reports that the logon asks for. It
// generates output as the send buffer takes it, and reads no order while an earlier one has unwritten
// replies.
class OrdersSession : public Session {
 public:
  static constexpr std::uint64_t kReportTimerKey = 0;

  // Both throw Error if their last argument is malformed.
  OrdersSession(OrdersContext& context, const Logon& logon);
  OrdersSession(OrdersContext& context, const SavedSession& saved);

  void handle_activation(ActivationCause cause) override;
  std::size_t handle_input(ByteView input) override;
  void handle_end_of_input(ByteView unread_input) override;
  void handle_timer(std::uint64_t timer_key) override;
  void handle_writable() override;
  Bytes save_state() const override;

 protected:
  std::uint32_t get_order_count() const { return next_order_index_; }
  // Adds the replies to `order`. An override may defer them, or return false to get the order again later.
  virtual bool try_place_order(const Order& order, ByteView bytes);
  // Adds the replies to the first order with deferred ones, if they are ready.
  virtual bool try_add_deferred_replies(PendingOutput& /*pending*/) { return false; }
  virtual bool has_deferred_replies() { return false; }

 private:
  std::size_t reject_order(std::string_view reason);
  void write_pending_output();
  Duration draw_report_interval();

  OrdersContext& context_;
  AccountHash account_hash_;
  std::uint32_t next_order_index_ = 0;
  bool is_input_ended_ = false;
  bool is_waiting_for_replies_ = false;
  double report_rate_ = 0;
  PendingOutput pending_;
  TimePoint next_report_time_;
};

}  // namespace hst::venue
