#include "sim/venue/message_ledger.h"

#include "sim/simulator/violation.h"
#include "sim/venue/server_program.h"

namespace hst::sim {
namespace {

using Effect = SentMessage::Effect;

// Above seal_timeout, after which the members adopt an account that nobody asks for.
constexpr Duration kMessageTimeout = 120s;

std::uint64_t decode_message_id(ByteView message) { return StateReader(message).read_field<std::uint64_t>(); }

// Whether `events` has `id`, or a later message of the same pair, as handled.
bool has_handled_since(const AccountEvents& events, const MessageHistory& history, std::uint64_t id) {
  return std::ranges::any_of(events, [&](const auto& event) {
    return event.first == AccountEventKind::kHandled && event.second >= id &&
           history.messages[event.second].sender == history.messages[id].sender;
  });
}

// Empty unless each account has one owner.
std::map<std::string, AccountEvents> collect_account_events(Simulation& simulation,
                                                            const VenueHistory& history) {
  std::map<std::string, AccountEvents> accounts;
  for (const std::string& name : history.messages.existing_accounts) {
    for (Host* node : simulation.get_servers()) {
      if (!node->is_running()) continue;
      Account* account = node->get_program<ServerProgram>().get_server().find_account(name);
      if (account == nullptr) continue;
      if (!accounts.emplace(name, dynamic_cast<MessageLedger&>(*account).events).second) return {};
      if (account->is_suspended()) account->end_suspension();
      node->schedule_task({}, [] {});
    }
    if (!accounts.contains(name)) return {};
  }
  return accounts;
}

// Returns what is still missing, or an empty string.
std::string describe_missing_messages(const std::map<std::string, AccountEvents>& accounts,
                                      MessageHistory& history) {
  if (accounts.empty()) return "an account has no single owner";
  std::vector<int> sent_counts(history.messages.size());
  std::vector<int> result_counts(history.messages.size());
  std::string description;
  for (auto [name, events] : accounts) {
    for (const auto& [kind, id] : events) {
      if (kind != AccountEventKind::kOrder)
        ++(kind == AccountEventKind::kSent ? sent_counts : result_counts)[id];
    }
    std::erase_if(events, [](const auto& event) { return event.first == AccountEventKind::kSent; });
    if (events != history.fed_events[name])
      description = fmt::format("the feed has {} records of {}, whose state has {} or another order",
                                history.fed_events[name].size(), name, events.size());
  }
  for (std::size_t id = 0; id < history.messages.size(); ++id) {
    const SentMessage& message = history.messages[id];
    if (result_counts[id] == sent_counts[id] && (sent_counts[id] == 1 || !message.is_transmitted)) continue;
    return fmt::format("message {} from {} to {} was sent {} times, has {} results, and is_transmitted={}",
                       id, message.sender, message.receiver, sent_counts[id], result_counts[id],
                       message.is_transmitted);
  }
  return description;
}

}  // namespace

void MessageLedger::attach_history(Account& account, Scheduler& scheduler, VenueHistory& history) {
  account_ = &account;
  scheduler_ = &scheduler;
  history_ = &history;
}

void MessageLedger::record_order() {
  if (history_->has_messages) add_event(AccountEventKind::kOrder, 0);
}

void MessageLedger::send_random_messages() {
  if (!history_->has_messages || !history_->messages.may_send) return;
  Random& random = scheduler_->get_random();
  const std::string receiver =
      random.draw_choice({"book0", "book0", "book0", "book1", "book1", "account0", "account1", "nobody"});
  for (std::uint64_t count = random.draw_bool(0.05) ? random.draw_integer(2, 40) : 1; count > 0; --count)
    send_numbered_message(receiver, /*may_have_answer=*/true);
}

void MessageLedger::send_numbered_message(const std::string& receiver, bool may_have_answer) {
  Random& random = scheduler_->get_random();
  std::vector<SentMessage>& messages = history_->messages.messages;
  const std::uint64_t id = messages.size();
  Effect effect = may_have_answer && random.draw_bool(0.7) ? Effect::kAnswer : Effect::kNone;
  if (random.draw_bool(0.03)) effect = random.draw_bool(0.5) ? Effect::kException : Effect::kRefusal;
  Bytes message = encode_state(id);
  if (random.draw_bool(0.05)) message.resize(random.draw_log_uniform(message.size(), kMaxAccountMessageSize));
  const bool has_capacity = message.size() + kAccountMessageOverhead <= account_->get_send_capacity(receiver);
  const Status status = account_->send_message(receiver, message);
  verify_condition(status == (has_capacity ? Status::kOk : Status::kLimitExceeded), id,
                   "has the wrong status");
  if (status != Status::kOk) return;
  messages.push_back({account_->get_name(), receiver, events.size(), message.size(), effect,
                      history_->messages.existing_accounts.contains(receiver)});
  add_event(AccountEventKind::kSent, id);
}

void MessageLedger::check_message(std::string_view sender, ByteView message) {
  MessageHistory& history = history_->messages;
  const std::uint64_t id = decode_message_id(message);
  const SentMessage sent = history.messages.at(id);
  SIM_TRACE(*scheduler_, account_->get_name(), "handles message {} from {}", id, sender);
  history.messages[id].is_transmitted = true;
  verify_condition(
      sent.sender == sender && sent.receiver == account_->get_name() && sent.size == message.size(), id,
      "has the wrong sender, receiver or size");
  verify_condition(
      history.transmitted_ids.try_emplace({sent.sender, sent.event_index}, id).first->second == id, id,
      "replaces another transmitted message, so one of the two turns is void");
  verify_condition(!has_handled_since(events, history, id), id, "is repeated or out of order");
  if (sent.effect == Effect::kRefusal) return account_->Account::handle_message(sender, message);
  add_event(AccountEventKind::kHandled, id);
  if (sent.effect != Effect::kNone) send_numbered_message(sent.sender, /*may_have_answer=*/false);
  if (sent.effect == Effect::kException) throw std::runtime_error("the message asks for an exception");
}

void MessageLedger::check_returned_message(std::string_view receiver, ByteView message, ReturnReason reason) {
  const std::uint64_t id = decode_message_id(message);
  const SentMessage& sent = history_->messages.messages.at(id);
  SIM_TRACE(*scheduler_, account_->get_name(), "gets message {} back: {}", id, to_string(reason));
  ++history_->coverage[fmt::format("venue returned message: {}", to_string(reason))];
  verify_condition(
      sent.sender == account_->get_name() && sent.receiver == receiver && sent.size == message.size(), id,
      "is returned with the wrong sender, receiver or size");
  verify_condition(reason != ReturnReason::kUnknownReceiver || !sent.has_existing_receiver, id,
                   "is returned as unknown, although its receiver existed");
  verify_condition(reason != ReturnReason::kHandlerFailed || sent.effect >= Effect::kException, id,
                   "is returned as failed, although its handler has not failed");
  add_event(AccountEventKind::kReturned, id);
}

void MessageLedger::verify_condition(bool condition, std::uint64_t id, const char* description) const {
  if (condition) return;
  scheduler_->schedule_after(
      {}, [id, description] { throw Violation(fmt::format("P8: message {} {}", id, description)); });
}

void record_fed_events(VenueHistory& history, const FeedRecord& record, std::size_t order_count) {
  if (!history.has_messages) return;
  AccountEvents& events = history.messages.fed_events[std::string{record.account}];
  events.insert(events.end(), order_count, {AccountEventKind::kOrder, 0});
  if (!record.message) return;
  const std::uint64_t id = decode_message_id(record.data);
  SentMessage& sent = history.messages.messages.at(id);
  const bool is_returned = record.message->return_reason.has_value();
  SIM_REQUIRE(record.account == (is_returned ? sent.sender : sent.receiver) &&
                  record.message->sender == (is_returned ? sent.receiver : sent.sender),
              "P8: the feed has message {} with the wrong accounts", id);
  SIM_REQUIRE(!std::exchange(sent.is_fed, true), "P8: the feed has two results of message {}", id);
  SIM_REQUIRE(
      is_returned || (!has_handled_since(events, history.messages, id) && sent.effect < Effect::kException),
      "P8: the feed has message {} out of order, or although its handler has failed", id);
  events.emplace_back(is_returned ? AccountEventKind::kReturned : AccountEventKind::kHandled, id);
  ++history.coverage["venue messages in the feed"];
}

void verify_messages(Simulation& simulation, VenueHistory& history) {
  history.messages.may_send = false;
  const TimePoint deadline = simulation.get_time() + kMessageTimeout;
  while (true) {
    simulation.run_for(1s);
    const std::string description =
        describe_missing_messages(collect_account_events(simulation, history), history.messages);
    if (description.empty()) return;
    SIM_REQUIRE(simulation.get_time() < deadline, "P8: after {} s, {}", to_seconds(kMessageTimeout),
                description);
  }
}

}  // namespace hst::sim
