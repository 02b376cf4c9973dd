#include "sim/venue/venue_checks.h"

#include "sim/simulator/violation.h"
#include "sim/venue/account_ledger.h"
#include "sim/venue/server_program.h"

namespace hst::sim {
namespace {

std::vector<const Account*> find_accounts(Simulation& simulation, const std::string& name) {
  std::vector<const Account*> accounts;
  for (Host* node : simulation.get_servers()) {
    if (!node->is_running()) continue;
    if (const Account* account = node->get_program<ServerProgram>().get_server().find_account(name))
      accounts.push_back(account);
  }
  return accounts;
}

}  // namespace

void verify_feed(Simulation& simulation, const VenueHistory& history) {
  for (const TerminalHistory& terminal : history.terminals) {
    const std::uint64_t expected_count = terminal.placed_count.value_or(terminal.reply_count);
    const bool is_complete = simulation.run_until([&] { return terminal.fed_count >= expected_count; }, 60s);
    SIM_REQUIRE(is_complete && terminal.fed_count <= terminal.placed_count.value_or(terminal.order_count),
                "feed: terminal {}: it has {} orders, expected {}", terminal.index, terminal.fed_count,
                expected_count);
  }
}

// No session claims them any more, so those of a failed owner have to be adopted.
void verify_accounts(Simulation& simulation, const VenueHistory& history) {
  simulation.run_for(1s);  // The feed has the orders of a terminal without a final offset.
  for (const TerminalHistory& terminal : history.terminals) {
    const std::string& name = terminal.account;
    if (terminal.fed_count == 0) continue;
    SIM_REQUIRE(simulation.run_until([&] { return find_accounts(simulation, name).size() == 1; }, 60s),
                "P7: {} has {} owners after 60 s", name, find_accounts(simulation, name).size());
    verify_account_ledger(history, name,
                          dynamic_cast<const AccountLedger&>(*find_accounts(simulation, name).front()));
  }
}

void verify_session_ends(Simulation& simulation, const VenueHistory& history) {
  for (const TerminalHistory& terminal : history.terminals) {
    if (terminal.fed_count == 0) continue;
    const AccountLedger* ledger = nullptr;
    const auto has_end = [&] {
      const std::vector<const Account*> accounts = find_accounts(simulation, terminal.account);
      ledger = accounts.size() == 1 ? dynamic_cast<const AccountLedger*>(accounts.front()) : nullptr;
      return ledger != nullptr && ledger->get_end_count(terminal.id, /*is_deactivation=*/false) > 0;
    };
    SIM_REQUIRE(simulation.run_until(has_end, 60s), "session end: {} lacks that of terminal {} after 60 s",
                terminal.account, terminal.index);
    SIM_REQUIRE(
        !terminal.failover_timeout || ledger->get_end_count(terminal.id, /*is_deactivation=*/true) > 0,
        "session end: the resumable session of terminal {} had no final deactivation", terminal.index);
    for (const auto& [handler, call_count] : ledger->end_counts) {
      SIM_REQUIRE(call_count == 1, "session end: ID {:x}: {} includes {} calls of one handler",
                  handler.first.get_value(), terminal.account, call_count);
    }
  }
}

}  // namespace hst::sim
