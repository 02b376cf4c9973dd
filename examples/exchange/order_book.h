#pragma once

#include <array>
#include <map>
#include <vector>

#include "order.h"

namespace exchange {

// A fill or a cancellation, as the line that `account` gets.
struct Report {
  std::string account;
  std::string line;
};

// Matches by price and then by arrival, at the resting order's price. The same orders give the same reports.
class OrderBook {
 public:
  // A trade has two reports: the resting order's, and then that of `order`. The cancel of an order that has
  // left the book has none.
  std::vector<Report> apply_order(std::string_view account, Order order);

  hst::Bytes save_state() const;
  void restore_state(hst::ByteView state);

 private:
  // The price, negated for a buy order, and then the arrival number. So the best order is the first.
  using Priority = std::pair<std::int64_t, std::uint64_t>;
  using Queue = std::map<Priority, std::pair<std::string, Order>>;

  Queue& get_queue(std::int64_t price_key) { return queues_.at(price_key < 0 ? 0 : 1); }

  std::array<Queue, 2> queues_;
  std::map<std::pair<std::string, std::uint64_t>, Priority> priorities_;  // By account and order ID.
  std::uint64_t order_count_ = 0;
  std::uint64_t trade_count_ = 0;
};

}  // namespace exchange
