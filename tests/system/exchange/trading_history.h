// Checks what traders sent and received against the books' records. It shares no code with the exchange.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace hst {

struct TradingHistory {
  std::uint64_t credit_limit = 0;
  std::map<std::string, std::string> transcripts;  // By account, the lines that its one connection carried.
  std::map<std::string, std::string> drop_copies;  // By account, what a second subscriber received.
  std::string book_records;  // "ACCOUNT\tORDER" for each order, in the sequence of its book.
};

// Requires one reply to each order, with the right decision and remaining credit; exactly the accepted orders
// in the books, in each trader's sequence; a complete fill of each; one buyer and one seller for each trade;
// and the same fills in each drop copy. A trader uses one instrument.
std::vector<std::string> find_violations(const TradingHistory& history);

}  // namespace hst
