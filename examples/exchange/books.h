// The account of an instrument. It matches the orders itself, or passes them to an outside engine.
#pragma once

#include <fmt/core.h>
#include <hst/session.h>
#include <hst/state_codec.h>

#include "order_book.h"

namespace exchange {

// Only a suspended trader returns a report, and gets it again until the operator has resumed it.
template <typename Base>
struct ReportSender : Base {
  void handle_returned_message(std::string_view trader, hst::ByteView report,
                               hst::ReturnReason reason) override {
    if (reason != hst::ReturnReason::kSuspended || Base::send_message(trader, report) != hst::Status::kOk)
      throw std::runtime_error(fmt::format("{} has not got the report {}", trader, hst::to_text(report)));
  }
};

// It logs each order instead of its whole state.
class Book final : public ReportSender<hst::IncrementalAccount> {
 public:
  hst::Bytes save_state() const override { return orders.save_state(); }

  void handle_message(std::string_view trader, hst::ByteView order) override {
    record_change(hst::encode_state(trader, order));
    for (const Report& report : orders.apply_order(trader, parse_order(hst::to_text(order)).value())) {
      // The exception undoes the order's trades, and returns it to `trader`.
      if (send_message(report.account, hst::to_bytes(report.line)) != hst::Status::kOk)
        throw std::runtime_error("too many unconfirmed fills for " + report.account);
    }
  }

  void apply_change(hst::ByteView change, std::uint32_t) override {
    std::string trader;
    std::string order;
    hst::decode_state(change, trader, order);
    orders.apply_order(trader, parse_order(order).value());
  }

  OrderBook orders;
};

// It puts the orders in one sequence, which the engine reads from the mailbox and a standby from the feed.
struct ExternalBook final : ReportSender<hst::Account> {
  hst::Bytes save_state() const override { return hst::encode_state(report_count); }
  void handle_activation() override { get_mailbox().add_subscriber("engine"); }
  void handle_message(std::string_view trader, hst::ByteView order) override {
    const std::uint64_t number = get_mailbox().get_next_number();
    if (!get_mailbox().try_append(fmt::format("{}\t{}\t{}", number, trader, hst::to_text(order))))
      Account::handle_message(trader, order);  // Returns it.
  }

  std::uint64_t report_count = 0;
};

// The engine's connection. It gets the book's report_count, and then "NUMBER\tTRADER\tORDER" for each new
// order. It sends "TRADER\tREPORT" for each report from that count on.
class EngineSession final : public hst::Session {
 public:
  hst::Bytes save_state() const override { return {}; }

  // The subscription ends the previous engine's session, so that engine adds no further report.
  void handle_activation(hst::ActivationCause cause) override {
    if (cause != hst::ActivationCause::kLogon) return;
    auto& book = get_account_state<ExternalBook>();
    write(fmt::format("{}\n", book.report_count));
    if (!subscribe("engine", book.get_mailbox().get_next_number()))
      close("the book has no subscriber \"engine\"");
  }

  std::size_t handle_input(hst::ByteView input) override {
    std::string_view report = get_first_line(input);
    const std::size_t size = report.size();
    if (size == 0) return 0;
    const std::string_view trader = take_field(report, '\t');
    auto& book = get_account_state<ExternalBook>();
    if (book.send_message(trader, hst::to_bytes(report)) == hst::Status::kOk) {
      ++book.report_count;
      return size;
    }
    pause_input();  // Until `trader` has confirmed some of its reports.
    set_timer(0, std::chrono::milliseconds{10});
    return 0;
  }

  void handle_timer(std::uint64_t) override { resume_input(); }
};

}  // namespace exchange
