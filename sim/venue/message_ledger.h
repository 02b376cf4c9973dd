// P8: the messages of the suite `messages`, and their checks.
#pragma once

#include "hst/account.h"
#include "hst/feed_types.h"
#include "hst/state_codec.h"
#include "sim/venue/venue_history.h"

namespace hst::sim {

inline const std::vector<std::string> kBookNames = {"book0", "book1"};

// The part of an account's state that lists its orders and messages.
class MessageLedger {
 public:
  virtual ~MessageLedger() = default;

  void attach_history(Account& account, Scheduler& scheduler, VenueHistory& history);
  // Both do nothing in a venue without messages.
  void record_order();
  // To books, traders and an account that never exists.
  void send_random_messages();

  void check_message(std::string_view sender, ByteView message);
  void check_returned_message(std::string_view receiver, ByteView message, ReturnReason reason);

  AccountEvents events;

 protected:
  virtual void add_event(AccountEventKind kind, std::uint64_t id) { events.emplace_back(kind, id); }

 private:
  void send_numbered_message(const std::string& receiver, bool may_have_answer);
  // The Server catches what a handler throws, so the Violation is thrown from a task.
  void verify_condition(bool condition, std::uint64_t id, const char* description) const;

  Account* account_ = nullptr;
  Scheduler* scheduler_ = nullptr;
  VenueHistory* history_ = nullptr;
};

// Adds the events to the state of `Base`.
template <typename Base>
class MessageAccount : public Base, public MessageLedger {
 public:
  Bytes save_state() const override { return encode_state(Base::save_state(), events); }
  void handle_message(std::string_view sender, ByteView message) override { check_message(sender, message); }
  void handle_returned_message(std::string_view receiver, ByteView message, ReturnReason reason) override {
    check_returned_message(receiver, message, reason);
  }
};

template <typename Base>
class IncrementalMessageAccount final : public MessageAccount<Base> {
 public:
  void apply_change(ByteView change, std::uint32_t state_version) override {
    if (!to_text(change).ends_with(kChangeSuffix)) return Base::apply_change(change, state_version);
    this->events.push_back(StateReader(change).read_field<AccountEvents::value_type>());
  }

 private:
  static constexpr std::string_view kChangeSuffix = "an account event";

  void add_event(AccountEventKind kind, std::uint64_t id) override {
    MessageLedger::add_event(kind, id);
    this->record_change(encode_state(kind, id, kChangeSuffix));
  }
};

// For each record of the feed that has an account.
void record_fed_events(VenueHistory& history, const FeedRecord& record, std::size_t order_count);
// Waits until each committed message is handled or returned, and compares the accounts and the feed.
void verify_messages(Simulation& simulation, VenueHistory& history);

}  // namespace hst::sim
