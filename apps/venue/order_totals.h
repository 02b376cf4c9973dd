#pragma once

#include "hst/account.h"
#include "hst/state_codec.h"

namespace hst::venue {

// The account of the `counter` application, and of `orders` with account_state = true. Each order changes it.
struct OrderTotals final : Account {
  Bytes save_state() const override { return encode_state(order_count, size); }
  std::uint64_t add_order(std::size_t order_size) {
    size += order_size;
    return ++order_count;
  }

  std::uint64_t order_count = 0;
  std::uint64_t size = 0;
};

}  // namespace hst::venue
