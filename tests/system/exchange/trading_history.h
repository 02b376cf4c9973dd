// Checks what traders sent and received against the engine's journal. It shares no code with the exchange.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace hst {

struct TradingHistory {
  std::uint64_t credit_limit = 0;
  std::map<std::string, std::string> transcripts;  // By account, the lines that its one connection carried.
  std::string journal;
};

// Requires one reply to each order, with the right decision and remaining credit; exactly the accepted orders
// in the journal, in each trader's sequence; a complete fill of each; and one buyer and one seller for each
// trade.
std::vector<std::string> find_violations(const TradingHistory& history);

}  // namespace hst
