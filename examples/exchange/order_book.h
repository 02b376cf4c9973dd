#pragma once

#include <map>
#include <set>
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
  // Returns one cancellation for each resting order of `connection`.
  std::vector<Execution> cancel_orders(hst::ConnectionId connection);

 private:
  // The price, negated for a buy order, and then the arrival number. So the best order is the first.
  using Priority = std::pair<std::int64_t, std::uint64_t>;
  using Queue = std::map<Priority, AcceptedOrder>;

  Queue bids_;
  Queue offers_;
  std::set<std::pair<hst::ConnectionId, Priority>> resting_orders_;
  std::uint64_t order_count_ = 0;
  std::uint64_t trade_count_ = 0;
};

}  // namespace exchange
