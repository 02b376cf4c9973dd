// The ground truth about a venue's messages between accounts.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "hst/types.h"

namespace hst::sim {

// One call of Account::send_message(), even in a void turn. Its ID is its index, so IDs increase with time.
struct SentMessage {
  enum class Effect : std::uint8_t { kNone, kAnswer, kException, kRefusal };

  std::string sender;
  std::string receiver;
  std::size_t event_index = 0;  // In the sender's events.
  std::size_t size = 0;
  Effect effect = Effect::kNone;
  bool has_existing_receiver = false;
  bool is_transmitted = false;  // A handler of the receiver has seen it.
  bool is_fed = false;
};

enum class AccountEventKind : std::uint8_t { kOrder, kSent, kHandled, kReturned };
// What an account has done, in its order. An order has the ID 0.
using AccountEvents = std::vector<std::pair<AccountEventKind, std::uint64_t>>;

struct MessageHistory {
  std::vector<SentMessage> messages;
  std::set<std::string> existing_accounts;
  // The ID of each transmitted message, by its sender and event_index.
  std::map<std::pair<std::string, std::size_t>, std::uint64_t> transmitted_ids;
  std::map<std::string, AccountEvents> fed_events;
  bool may_send = true;
};

}  // namespace hst::sim
