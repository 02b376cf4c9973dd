// A trader's account: its credit, its open orders, and the mailbox with its fills.
#pragma once

#include <fmt/core.h>
#include <hst/account.h>
#include <hst/state_codec.h>

#include <map>
#include <sstream>

#include "order.h"

namespace exchange {

class Portfolio final : public hst::Account {
 public:
  explicit Portfolio(std::uint64_t credit_limit) : credit_limit_(credit_limit) {}

  hst::Bytes save_state() const override {
    hst::Bytes state = hst::encode_state(is_killed_, used_credit_);
    for (const auto& [id, open] : orders_)
      hst::StateWriter(state).write_fields(id, open.connection, open.is_cancelling, open.order.quantity,
                                           open.order.price, open.order.symbol);
    return state;
  }
  void restore_state(hst::ByteView state) {
    hst::StateReader reader(state);
    reader.read_fields(is_killed_, used_credit_);
    while (!reader.is_at_end()) {
      OpenOrder& open = orders_[reader.read_field<std::uint64_t>()];
      reader.read_fields(open.connection, open.is_cancelling, open.order.quantity, open.order.price,
                         open.order.symbol);
    }
  }

  std::uint64_t get_credit() const { return credit_limit_ - std::min(used_credit_, credit_limit_); }
  bool has_open_orders() const { return !orders_.empty(); }

  // The order's credit and its message commit together.
  bool try_place_order(hst::ConnectionId connection, const Order& order) {
    const std::string book = kBookPrefix + order.symbol;
    if (is_killed_ || order.get_value() > get_credit() || orders_.contains(order.id) ||
        orders_.size() >= kMaxOpenOrderCount ||
        kMaxMailboxSize - get_mailbox().get_capacity() > kMaxUnreadSize ||
        get_send_capacity(book) < hst::kMaxOutboxSize / 2 ||  // The other half is for cancels.
        send_message(book, hst::to_bytes(format_order(order))) != hst::Status::kOk)
      return false;
    used_credit_ += order.get_value();
    orders_[order.id] = {connection, order};
    return true;
  }

  // Returns false unless the order is open. The book decides whether it is filled first.
  bool try_cancel_order(std::uint64_t id) {
    const auto entry = orders_.find(id);
    if (entry == orders_.end()) return false;
    OpenOrder& open = entry->second;
    open.is_cancelling = open.is_cancelling ||
                         send_message(kBookPrefix + open.order.symbol,
                                      hst::to_bytes(format_order({Action::kCancel, id}))) == hst::Status::kOk;
    return open.is_cancelling;
  }

  void set_killed(bool is_killed) {
    is_killed_ = is_killed;
    if (is_killed) cancel_orders(std::nullopt);
  }

  // Fills are never refused. try_place_order() bounds their size instead.
  void handle_activation() override { get_mailbox().set_max_size(kMaxMailboxSize); }

  // Cancel on disconnect. It also runs if the gateway and the terminal have both died.
  void handle_session_end(hst::ConnectionId connection, const hst::SessionEnd& end) override {
    const bool is_logoff =
        end.cause == hst::CloseCause::kCompleted ||
        (end.cause == hst::CloseCause::kClosedByPeer && end.reason_code == hst::ReasonCode::kShuttingDown);
    if (!is_logoff) cancel_orders(connection);
  }

  // A fill or a cancellation: "KIND ID QUANTITY ...".
  void handle_message(std::string_view, hst::ByteView report) override {
    std::string kind;
    std::uint64_t id = 0;
    std::uint32_t quantity = 0;
    std::istringstream{std::string{hst::to_text(report)}} >> kind >> id >> quantity;
    Order& order = orders_.at(id).order;
    used_credit_ -= std::uint64_t{quantity} * order.price;
    if ((order.quantity -= quantity) == 0) orders_.erase(id);
    append_report(hst::to_text(report));
  }

  void handle_returned_message(std::string_view book, hst::ByteView message, hst::ReturnReason) override {
    const Order order = parse_order(hst::to_text(message)).value();
    if (order.action != Action::kCancel)
      return handle_message(book, hst::to_bytes(format_cancellation(order)));
    if (!orders_.contains(order.id)) return;
    orders_[order.id].is_cancelling = false;
    append_report(fmt::format("cancel_rejected {}\n", order.id));
  }

 private:
  static constexpr std::size_t kMaxOpenOrderCount = 1000;  // Each turn logs all of them.
  static constexpr std::size_t kMaxUnreadSize = std::size_t{1} << 20;
  static constexpr std::size_t kMaxMailboxSize = SIZE_MAX / 2;

  struct OpenOrder {
    hst::ConnectionId connection;
    Order order;  // Only its unfilled quantity, price and symbol are saved.
    bool is_cancelling = false;
  };

  // Without `connection`, those of all connections.
  void cancel_orders(std::optional<hst::ConnectionId> connection) {
    for (const auto& [id, open] : orders_) {
      if (open.connection == connection.value_or(open.connection) && !try_cancel_order(id))
        append_report(fmt::format("cancel_rejected {}\n", id));
    }
  }

  void append_report(std::string_view line) {
    if (!get_mailbox().try_append(line)) throw std::runtime_error("the mailbox is full");
  }

  const std::uint64_t credit_limit_;
  bool is_killed_ = false;
  std::uint64_t used_credit_ = 0;  // The value of the open orders.
  std::map<std::uint64_t, OpenOrder> orders_;
};

}  // namespace exchange
