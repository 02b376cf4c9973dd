// Checks P8 in a scenario with books: each logged order reaches its book once and in order, and so does each
// fill its trader.
#pragma once

#include <span>

#include "loadtest/history/checker.h"

namespace hst::history {

// `copies` has one copy of each generation. `orders` has their ranges, sorted by connection and offset.
void check_books(const History& history, std::span<const LogCopy* const> copies,
                 std::span<const DeliveredRange> orders, std::uint32_t book_count, CheckResult& result);

}  // namespace hst::history
