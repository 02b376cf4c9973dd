#include "tests/system/exchange/trading_history.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <deque>

namespace hst {
namespace {

using Strings = std::vector<std::string>;

Strings split_text(const std::string& text, char delimiter) {
  return absl::StrSplit(text, delimiter, absl::SkipEmpty());
}

class HistoryChecker {
 public:
  explicit HistoryChecker(const TradingHistory& history) {
    std::map<std::string, Strings> recorded_orders;
    for (const std::string& line : split_text(history.book_records, '\n')) {
      const Strings fields = split_text(line, '\t');
      recorded_orders[fields.at(0)].push_back(fields.at(1));
    }
    for (const auto& [account, transcript] : history.transcripts) {
      Trader trader{.account = account, .credit = history.credit_limit};
      for (const std::string& line : split_text(transcript, '\n')) apply_line(trader, line);
      while (!trader.unanswered_orders.empty()) apply_next_order(trader);
      compare_lines("replies to " + account, trader.replies, trader.expected_replies);
      compare_lines("book records of " + account, recorded_orders[account], trader.accepted_orders);
      recorded_orders.erase(account);
      check_open_quantities(trader);
      if (history.drop_copies.contains(account))
        compare_lines("drop copy of " + account, split_text(history.drop_copies.at(account), '\n'),
                      trader.fills);
    }
    for (const auto& [account, orders] : recorded_orders)
      compare_lines("book records of " + account, orders, {});
    check_trades();
  }

  Strings violations;

 private:
  struct OpenOrder {
    bool is_buy = false;
    std::int64_t quantity = 0;
    std::uint64_t price = 0;
  };
  struct Trader {
    std::string account;
    std::uint64_t credit = 0;
    std::uint64_t last_trade_id = 0;
    std::deque<std::string> unanswered_orders;
    Strings accepted_orders;
    Strings expected_replies;
    Strings replies;
    Strings fills;
    std::map<std::string, OpenOrder> open_orders;
  };
  // Each element is the quantity and the price of a fill.
  struct Trade {
    Strings buyer_fills;
    Strings seller_fills;
  };

  void apply_line(Trader& trader, const std::string& line) {
    const Strings words = split_text(line, ' ');
    if (words.at(0) == "buy" || words[0] == "sell") {
      trader.unanswered_orders.push_back(line);
    } else if (words[0] == "fill") {
      trader.fills.push_back(line);
      apply_fill(trader, words);
    } else {
      trader.replies.push_back(line);
      if (!trader.unanswered_orders.empty()) apply_next_order(trader);
    }
  }

  // Exactly the fills that precede an order's reply have released their credit.
  static void apply_next_order(Trader& trader) {
    const std::string line = std::move(trader.unanswered_orders.front());
    trader.unanswered_orders.pop_front();
    const Strings words = split_text(line, ' ');
    const OpenOrder order{words[0] == "buy", std::stoll(words.at(2)), std::stoull(words.at(3))};
    const bool is_accepted = order.quantity * order.price <= trader.credit;
    if (is_accepted) {
      trader.credit -= order.quantity * order.price;
      trader.accepted_orders.push_back(line);
      trader.open_orders[words[1]] = order;
    }
    trader.expected_replies.push_back(
        fmt::format("{} {} {}", is_accepted ? "accepted" : "rejected", words[1], trader.credit));
  }

  void apply_fill(Trader& trader, const Strings& words) {
    const std::uint64_t trade_id = std::stoull(words.at(4));
    if (trade_id < trader.last_trade_id)
      violations.push_back(fmt::format("{} received trade {} out of sequence", trader.account, trade_id));
    trader.last_trade_id = trade_id;
    OpenOrder& order = trader.open_orders[words[1]];
    order.quantity -= std::stoll(words[2]);
    trader.credit += std::stoull(words[2]) * order.price;
    Trade& trade = trades_[words[4] + " of " + words.at(5)];
    (order.is_buy ? trade.buyer_fills : trade.seller_fills).push_back(words[2] + " " + words[3]);
  }

  void compare_lines(const std::string& subject, const Strings& actual, const Strings& expected) {
    if (actual == expected) return;
    const auto [actual_line, expected_line] = std::ranges::mismatch(actual, expected);
    violations.push_back(fmt::format("{}: found \"{}\", expected \"{}\"", subject,
                                     actual_line == actual.end() ? "" : *actual_line,
                                     expected_line == expected.end() ? "" : *expected_line));
  }

  void check_open_quantities(const Trader& trader) {
    for (const auto& [id, order] : trader.open_orders) {
      if (order.quantity != 0)
        violations.push_back(
            fmt::format("order {} of {} has open quantity {}", id, trader.account, order.quantity));
    }
  }

  void check_trades() {
    for (const auto& [id, trade] : trades_) {
      if (trade.buyer_fills.size() != 1 || trade.buyer_fills != trade.seller_fills)
        violations.push_back(fmt::format("trade {} does not have one equal fill on each side", id));
    }
  }

  std::map<std::string, Trade> trades_;
};

}  // namespace

std::vector<std::string> find_violations(const TradingHistory& history) {
  return HistoryChecker(history).violations;
}

}  // namespace hst
