#include "sim/venue/ledger_reader.h"

#include <cstring>

#include "hst/state_codec.h"
#include "sim/simulator/violation.h"
#include "sim/venue/account_ledger.h"

namespace hst::sim {

std::size_t LedgerReader::read_ledgers(ByteView input) {
  const std::size_t size = sizeof(Ledger) + (venue_.has_accounts ? sizeof(std::uint64_t) : 0);
  std::size_t offset = 0;
  for (; input.size() - offset >= size; offset += size) {
    const Ledger previous = ledger_;
    std::memcpy(&ledger_, input.data() + offset, sizeof ledger_);
    std::array increments = {ledger_.order_count - previous.order_count,
                             ledger_.report_count - previous.report_count,
                             ledger_.fill_count - previous.fill_count};
    std::ranges::sort(increments);
    SIM_REQUIRE(
        ledger_.terminal_index == history_.index && increments[1] == 0 && increments[2] == 1,
        "P1: terminal {}: the ledger of {} orders, {} reports and {} fills follows that of {}, {} and {}",
        history_.index, ledger_.order_count, ledger_.report_count, ledger_.fill_count, previous.order_count,
        previous.report_count, previous.fill_count);
    if (venue_.has_accounts && ledger_.order_count > previous.order_count) {
      record_order_number(venue_, history_,
                          StateReader(input.subspan(offset + sizeof(Ledger))).read_field<std::uint64_t>());
    }
  }
  history_.reply_count = ledger_.order_count;
  return offset;
}

}  // namespace hst::sim
