#include "tests/system/fix/message_log.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <map>
#include <set>

namespace hst {
namespace {

constexpr int kMsgSeqNumTag = 34;
constexpr int kSenderCompIdTag = 49;

std::vector<std::string> collect_values(const MessageLog& log, std::string_view message_type, int tag) {
  std::vector<std::string> values;
  for (const std::string& message : log) {
    if (get_field(message, kMsgTypeTag) == message_type) values.push_back(get_field(message, tag));
  }
  return values;
}

}  // namespace

MessageLog parse_message_log(const std::string& text) {
  MessageLog log = absl::StrSplit(text, '\n');
  log.pop_back();
  return log;
}

std::string get_field(const std::string& message, int tag) {
  const std::string prefix = fmt::format("\001{}=", tag);
  const std::size_t prefix_index = message.find(prefix);
  if (prefix_index == std::string::npos) return {};
  const std::size_t value_index = prefix_index + prefix.size();
  return message.substr(value_index, message.find('\001', value_index) - value_index);
}

std::size_t count_gateway_changes(const MessageLog& log) {
  const std::vector<std::string> gateways = collect_values(log, "8", kTextTag);
  std::size_t change_count = 0;
  for (std::size_t index = 1; index < gateways.size(); ++index)
    change_count += gateways[index] != gateways[index - 1];
  return change_count;
}

std::vector<std::string> find_violations(const MessageLog& log) {
  const std::set<std::string> permitted_types{"0", "1", "5", "8", "A", "D"};
  std::set<std::string> violations;
  std::map<std::string, std::uint64_t> message_counts;
  for (const std::string& message : log) {
    const std::string sender = get_field(message, kSenderCompIdTag);
    if (get_field(message, kMsgSeqNumTag) != std::to_string(++message_counts[sender]))
      violations.insert("the sequence numbers of " + sender + " are not consecutive");
    const std::string type = get_field(message, kMsgTypeTag);
    if (!permitted_types.contains(type)) violations.insert(fmt::format("{} sent MsgType={}", sender, type));
  }
  const std::vector<std::string> expected_senders{"TRADER", "VENUE"};
  if (collect_values(log, "A", kSenderCompIdTag) != expected_senders)
    violations.insert("expected one Logon from each side");
  if (collect_values(log, "5", kSenderCompIdTag) != expected_senders)
    violations.insert("expected one Logout from each side");
  if (collect_values(log, "D", kClOrdIdTag) != collect_values(log, "8", kClOrdIdTag))
    violations.insert("expected one execution report for each order");
  return {violations.begin(), violations.end()};
}

}  // namespace hst
