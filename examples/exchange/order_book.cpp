#include "order_book.h"

#include <algorithm>

namespace exchange {

std::vector<Execution> OrderBook::match_order(AcceptedOrder incoming) {
  const bool is_buy = incoming.order.side == Side::kBuy;
  const std::int64_t key = std::int64_t{incoming.order.price} * (is_buy ? -1 : 1);
  Queue& opposite_queue = is_buy ? offers_ : bids_;
  std::vector<Execution> executions;
  while (incoming.order.quantity > 0 && !opposite_queue.empty() && opposite_queue.begin()->first <= -key) {
    AcceptedOrder& resting = opposite_queue.begin()->second;
    const std::uint32_t quantity = std::min(resting.order.quantity, incoming.order.quantity);
    ++trade_count_;
    for (AcceptedOrder* party : {&resting, &incoming}) {
      party->order.quantity -= quantity;
      executions.push_back(
          {party->account,
           {party->order.id, quantity, resting.order.price, trade_count_, party->order.price}});
    }
    if (resting.order.quantity == 0) opposite_queue.erase(opposite_queue.begin());
  }
  if (incoming.order.quantity > 0) (is_buy ? bids_ : offers_).emplace(key, std::move(incoming));
  return executions;
}

}  // namespace exchange
