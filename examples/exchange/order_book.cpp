#include "order_book.h"

#include <fmt/core.h>
#include <hst/state_codec.h>

#include <algorithm>

namespace exchange {

std::vector<Report> OrderBook::apply_order(std::string_view account, Order order) {
  std::pair incoming{std::string{account}, order};
  if (order.action == Action::kCancel) {
    const auto priority = priorities_.extract({incoming.first, order.id});
    if (!priority) return {};
    order = get_queue(priority.mapped().first).extract(priority.mapped()).mapped().second;
    return {{incoming.first, format_cancellation(order)}};
  }
  const std::int64_t key = std::int64_t{order.price} * (order.action == Action::kBuy ? -1 : 1);
  Queue& opposite_queue = get_queue(-key);
  std::vector<Report> reports;
  while (incoming.second.quantity > 0 && !opposite_queue.empty() &&
         opposite_queue.begin()->first.first <= -key) {
    auto& resting = opposite_queue.begin()->second;
    const std::uint32_t quantity = std::min(resting.second.quantity, incoming.second.quantity);
    ++trade_count_;
    for (auto* party : {&resting, &incoming}) {
      party->second.quantity -= quantity;
      reports.push_back({party->first, fmt::format("fill {} {} {} {} {}\n", party->second.id, quantity,
                                                   resting.second.price, trade_count_, order.symbol)});
    }
    if (resting.second.quantity > 0) continue;
    priorities_.erase({resting.first, resting.second.id});
    opposite_queue.erase(opposite_queue.begin());
  }
  if (incoming.second.quantity == 0) return reports;
  const Priority priority{key, ++order_count_};
  priorities_.emplace(std::pair{incoming.first, order.id}, priority);
  get_queue(key).emplace(priority, std::move(incoming));
  return reports;
}

hst::Bytes OrderBook::save_state() const {
  hst::Bytes state = hst::encode_state(trade_count_);
  for (const Queue& queue : queues_) {
    for (const auto& [priority, resting] : queue)
      hst::StateWriter(state).write_fields(resting.first, format_order(resting.second));
  }
  return state;
}

// Resting orders do not match one another, and they are saved in the order of their priority.
void OrderBook::restore_state(hst::ByteView state) {
  hst::StateReader reader(state);
  reader.read_fields(trade_count_);
  while (!reader.is_at_end()) {
    const auto [account, line] = reader.read_field<std::pair<std::string, std::string>>();
    apply_order(account, parse_order(line).value());
  }
}

}  // namespace exchange
