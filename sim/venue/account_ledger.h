#pragma once

#include <map>

#include "hst/application.h"
#include "sim/venue/message_ledger.h"

namespace hst::sim {

// The state of an account: how many orders each of its terminals has placed.
class AccountLedger {
 public:
  using OrderCounts = std::map<std::uint64_t, std::uint64_t>;  // By the terminal's index.

  virtual ~AccountLedger() = default;
  virtual void add_order(std::uint64_t terminal_index) { ++order_counts[terminal_index]; }
  // Counts a call of Session::handle_deactivation() with a final end, or else of
  // Account::handle_session_end().
  virtual void add_end(ConnectionId connection, bool is_deactivation) {
    ++end_counts[{connection, is_deactivation}];
  }
  std::uint64_t get_end_count(ConnectionId connection, bool is_deactivation) const;
  std::uint64_t get_order_count(std::uint64_t terminal_index) const;
  std::uint64_t get_total_count() const;

  OrderCounts order_counts;
  std::map<std::pair<ConnectionId, bool>, std::uint64_t> end_counts;
};

// The result is also an AccountLedger and a MessageLedger. Half of the names get an IncrementalAccount.
std::unique_ptr<Account> make_ledger_account(std::string_view name, std::optional<ByteView> state);

// P7, as the terminals see it: each reply to an order has the account's total, which no other order can have
// had.
void record_order_number(VenueHistory& history, const TerminalHistory& terminal, std::uint64_t order_number);
// Checks that the feed has the account's orders in the order of the numbers in their replies.
void record_fed_orders(VenueHistory& history, const TerminalHistory& terminal, std::uint64_t order_count);
// P7, at the end: `ledger` counts exactly the account's orders in the feed.
void verify_account_ledger(const VenueHistory& history, const std::string& account,
                           const AccountLedger& ledger);

}  // namespace hst::sim
