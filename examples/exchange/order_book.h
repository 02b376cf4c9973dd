#pragma once

#include <map>
#include <vector>

#include "order.h"

namespace exchange {

struct Execution {
  std::string account;
  Fill fill;
};

// Matches by price and then by arrival, at the resting order's price.
class OrderBook {
 public:
  // Returns two executions for each trade: the resting order's, and then that of `incoming`.
  std::vector<Execution> match_order(AcceptedOrder incoming);

 private:
  // The key is the price, negated for a buy order, so the best order is the first.
  using Queue = std::multimap<std::int64_t, AcceptedOrder>;

  Queue bids_;
  Queue offers_;
  std::uint64_t trade_count_ = 0;
};

}  // namespace exchange
