#include "sim/venue/account_ledger.h"

#include "hst/state_codec.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

class WholeStateAccount : public Account, public AccountLedger {
 public:
  Bytes save_state() const override { return encode_state(order_counts, end_counts); }
  void handle_session_end(ConnectionId connection, const SessionEnd&) override {
    add_end(connection, /*is_deactivation=*/false);
  }
};

class IncrementalLedgerAccount : public IncrementalAccount, public AccountLedger {
 public:
  Bytes save_state() const override { return encode_state(order_counts, end_counts); }
  void handle_session_end(ConnectionId connection, const SessionEnd&) override {
    add_end(connection, /*is_deactivation=*/false);
  }
  void add_order(std::uint64_t terminal_index) override {
    AccountLedger::add_order(terminal_index);
    record_change(encode_state(terminal_index));
  }
  void add_end(ConnectionId connection, bool is_deactivation) override {
    AccountLedger::add_end(connection, is_deactivation);
    record_change(encode_state(connection, is_deactivation));
  }
  void apply_change(ByteView change, std::uint32_t /*state_version*/) override {
    StateReader reader(change);
    const auto value = reader.read_field<std::uint64_t>();
    if (reader.is_at_end()) return AccountLedger::add_order(value);
    AccountLedger::add_end(ConnectionId{value}, reader.read_field<bool>());
  }
};

template <typename AccountType>
std::unique_ptr<Account> restore_ledger(std::optional<ByteView> state) {
  auto account = std::make_unique<AccountType>();
  if (state) decode_state(*state, account->order_counts, account->end_counts);
  return account;
}

// The reply and the feed record of an order arrive in either order, so the later one completes the check.
void verify_feed_order(VenueHistory& history, const std::string& account, std::uint64_t order_number) {
  const std::vector<std::size_t>& fed_terminals = history.fed_terminals[account];
  const auto reply = history.order_numbers[account].find(order_number);
  if (reply == history.order_numbers[account].end() || order_number > fed_terminals.size()) return;
  SIM_REQUIRE(fed_terminals.at(order_number - 1) == reply->second,
              "feed: {}: its order number {} is of terminal {}, expected {}", account, order_number,
              fed_terminals.at(order_number - 1), reply->second);
}

}  // namespace

std::uint64_t AccountLedger::get_order_count(std::uint64_t terminal_index) const {
  const auto entry = order_counts.find(terminal_index);
  return entry == order_counts.end() ? 0 : entry->second;
}

std::uint64_t AccountLedger::get_end_count(ConnectionId connection, bool is_deactivation) const {
  const auto entry = end_counts.find({connection, is_deactivation});
  return entry == end_counts.end() ? 0 : entry->second;
}

std::uint64_t AccountLedger::get_total_count() const {
  std::uint64_t total_count = 0;
  for (const auto& [terminal_index, order_count] : order_counts) total_count += order_count;
  return total_count;
}

std::unique_ptr<Account> make_ledger_account(std::string_view name, std::optional<ByteView> state) {
  AccountEvents events;
  if (state) decode_state(*state, *state, events);
  std::unique_ptr<Account> account =
      name.back() % 2 == 0 ? restore_ledger<MessageAccount<WholeStateAccount>>(state)
                           : restore_ledger<IncrementalMessageAccount<IncrementalLedgerAccount>>(state);
  dynamic_cast<MessageLedger&>(*account).events = std::move(events);
  return account;
}

void record_order_number(VenueHistory& history, const TerminalHistory& terminal, std::uint64_t order_number) {
  const auto [entry, is_new] =
      history.order_numbers[terminal.account].try_emplace(order_number, terminal.index);
  SIM_REQUIRE(is_new, "P7: {}: terminals {} and {} both placed its order number {}", terminal.account,
              entry->second, terminal.index, order_number);
  verify_feed_order(history, terminal.account, order_number);
}

void record_fed_orders(VenueHistory& history, const TerminalHistory& terminal, std::uint64_t order_count) {
  std::vector<std::size_t>& fed_terminals = history.fed_terminals[terminal.account];
  for (; order_count > 0; --order_count) {
    fed_terminals.push_back(terminal.index);
    verify_feed_order(history, terminal.account, fed_terminals.size());
  }
}

void verify_account_ledger(const VenueHistory& history, const std::string& account,
                           const AccountLedger& ledger) {
  for (const TerminalHistory& terminal : history.terminals) {
    const std::uint64_t expected_count = terminal.account == account ? terminal.fed_count : 0;
    SIM_REQUIRE(ledger.get_order_count(terminal.index) == expected_count,
                "P7: {}: its state has {} orders of terminal {}, expected {}", account,
                ledger.get_order_count(terminal.index), terminal.index, expected_count);
  }
}

}  // namespace hst::sim
