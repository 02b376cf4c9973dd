#pragma once

#include "apps/venue/order_totals.h"
#include "hst/session.h"

namespace hst::venue {

// Each line is an order. The reply is the number of orders that its account has placed, this one included.
class CounterSession : public Session {
 public:
  std::size_t handle_input(ByteView input) override {
    const std::size_t newline_index = to_text(input).find('\n');
    if (newline_index == std::string_view::npos) return 0;
    write(std::to_string(get_account_state<OrderTotals>().add_order(newline_index + 1)) + '\n');
    return newline_index + 1;
  }
  Bytes save_state() const override { return {}; }
};

}  // namespace hst::venue
