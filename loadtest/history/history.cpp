#include "loadtest/history/history.h"

#include <algorithm>
#include <iterator>

namespace hst::history {

Digest compute_digest(venue::AccountHash account, StreamOffset begin_offset, const venue::Order& order) {
  // Multiplies to 128 bits and folds, so that every input bit affects every output bit.
  const auto absorb = [](std::uint64_t state, std::uint64_t word) {
    const __uint128_t product = static_cast<__uint128_t>(state ^ word) * 0x9e3779b97f4a7c15;
    return static_cast<std::uint64_t>(product ^ (product >> 64));
  };
  std::uint64_t state = absorb(account.get_value(), begin_offset.get_value());
  state = absorb(state, order.sequence);
  state = absorb(state, std::uint64_t{order.size} << 32 | order.reply_size);
  return static_cast<Digest>(absorb(state, order.reply_count));
}

void History::merge(History other) {
  std::ranges::move(other.connections, std::back_inserter(connections));
  std::ranges::move(other.log_copies, std::back_inserter(log_copies));
  violations.merge(other.violations);
}

}  // namespace hst::history
