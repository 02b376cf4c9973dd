#pragma once

#include "sim/venue/ledger_application.h"

namespace hst::sim {

// Checks the ledgers that one terminal receives.
class LedgerReader {
 public:
  LedgerReader(VenueHistory& venue, TerminalHistory& history) : venue_(venue), history_(history) {}

  // Returns the size of the whole ledgers in `input`.
  std::size_t read_ledgers(ByteView input);
  // Whether every order has its reply, and every report has arrived.
  bool is_complete() const {
    return ledger_.order_count >= history_.order_count && ledger_.report_count >= history_.report_count;
  }

 private:
  VenueHistory& venue_;
  TerminalHistory& history_;
  Ledger ledger_{.terminal_index = history_.index};
};

}  // namespace hst::sim
