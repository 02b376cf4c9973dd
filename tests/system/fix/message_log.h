// Checks the log that QuickFIX keeps of every message that it sends or receives. It shares no code with the
// gateway.
#pragma once

#include <string>
#include <vector>

namespace hst {

// One message per element.
using MessageLog = std::vector<std::string>;

inline constexpr int kClOrdIdTag = 11;
inline constexpr int kMsgTypeTag = 35;
inline constexpr int kTextTag = 58;

// Ignores an incomplete last line.
MessageLog parse_message_log(const std::string& text);
// Empty if `message` has no such field.
std::string get_field(const std::string& message, int tag);
// The number of execution reports that come from another gateway than their predecessor.
std::size_t count_gateway_changes(const MessageLog& log);
// Requires from each side consecutive sequence numbers, one Logon, one Logout and no recovery message, and
// one execution report for each order, in the order of the orders.
std::vector<std::string> find_violations(const MessageLog& log);

}  // namespace hst
