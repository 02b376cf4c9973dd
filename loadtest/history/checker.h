// Compares what the terminals wrote and were told with what the nodes logged.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "loadtest/history/history.h"

namespace hst::history {

struct CheckOptions {
  std::function<std::string(std::uint32_t terminal_index)> get_account_name;
  // False if a terminal process was killed, so that the logs may hold connections without a history.
  bool has_every_connection = true;
  std::uint32_t book_count = 0;
};

struct CheckResult {
  Violations violations;
  // By terminal index. A lost order was acknowledged or answered, and is in no log.
  std::map<std::uint32_t, std::uint64_t> lost_order_counts;
  std::map<std::uint32_t, std::uint64_t> duplicated_order_counts;
  std::uint64_t connection_count = 0;
  std::uint64_t unchecked_connection_count = 0;
  std::uint64_t logged_order_count = 0;    // Of the checked connections.
  std::uint64_t book_order_count = 0;      // Those that a book has handled.
  std::uint64_t unfilled_order_count = 0;  // With books: the logged orders whose account has handled no fill.
};

// The result does not repeat history.violations.
CheckResult check_history(const History& history, const CheckOptions& options);

}  // namespace hst::history
