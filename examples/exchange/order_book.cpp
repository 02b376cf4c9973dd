#include "order_book.h"

#include <algorithm>

namespace exchange {

std::vector<Execution> OrderBook::match_order(AcceptedOrder incoming) {
  const bool is_buy = incoming.order.side == Side::kBuy;
  const std::int64_t key = std::int64_t{incoming.order.price} * (is_buy ? -1 : 1);
  Queue& opposite_queue = is_buy ? offers_ : bids_;
  std::vector<Execution> executions;
  while (incoming.order.quantity > 0 && !opposite_queue.empty() &&
         opposite_queue.begin()->first.first <= -key) {
    AcceptedOrder& resting = opposite_queue.begin()->second;
    const std::uint32_t quantity = std::min(resting.order.quantity, incoming.order.quantity);
    ++trade_count_;
    for (AcceptedOrder* party : {&resting, &incoming}) {
      party->order.quantity -= quantity;
      executions.push_back(
          {party->account,
           {party->order.id, quantity, resting.order.price, trade_count_, party->order.price}});
    }
    if (resting.order.quantity > 0) continue;
    resting_orders_.erase({resting.connection, opposite_queue.begin()->first});
    opposite_queue.erase(opposite_queue.begin());
  }
  if (incoming.order.quantity == 0) return executions;
  const Priority priority{key, ++order_count_};
  resting_orders_.emplace(incoming.connection, priority);
  (is_buy ? bids_ : offers_).emplace(priority, std::move(incoming));
  return executions;
}

std::vector<Execution> OrderBook::cancel_orders(hst::ConnectionId connection) {
  std::vector<Execution> executions;
  auto entry = resting_orders_.lower_bound({connection, {INT64_MIN, 0}});
  for (; entry != resting_orders_.end() && entry->first == connection; entry = resting_orders_.erase(entry)) {
    const Priority& priority = entry->second;
    const AcceptedOrder resting =
        std::move((priority.first < 0 ? bids_ : offers_).extract(priority).mapped());
    executions.push_back({resting.account,
                          {.order_id = resting.order.id,
                           .quantity = resting.order.quantity,
                           .limit_price = resting.order.price}});
  }
  return executions;
}

}  // namespace exchange
