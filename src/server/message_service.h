#pragma once

#include "messages/receiver.h"
#include "messages/transmitter.h"
#include "server/context.h"

namespace hst::server {

// Carries the messages between this node's accounts and all others (docs/internals/messages.md). It does
// nothing until an account sends or receives one. It must outlive the AccountKeeper.
class MessageService final : private messages::Transmitter::Environment {
 public:
  struct Counters {
    std::uint64_t sent_count = 0;
    std::uint64_t handled_count = 0;
    std::uint64_t suspension_count = 0;
    std::map<std::string_view, std::uint64_t> returned_counts;  // By to_string(ReturnReason).
  };

  // Requires a replicated log.
  MessageService(const Context& context, std::function<TimePoint()> handler_clock);

  messages::Transmitter& get_transmitter() { return transmitter_; }
  Counters& get_counters() { return counters_; }
  // As in Server. Unless `is_urgent`, only the account's placement or a message starts the creation.
  void create_account(const std::string& name, bool is_urgent);

  void run_due_work();
  TimePoint get_next_deadline() const;
  void collect_metrics(MetricWriter& writer) const;

 private:
  std::string find_placement(std::string_view account) const override;
  AccountClaim make_search_options(const std::string& account, const std::string& last_node) const override;
  void send_batch(const std::string& node_name, ByteView batch) override;
  void request_record(const std::string& account) override;

  void handle_event(const AccountLocated& located);
  void handle_event(FrameReceived& received);
  messages::Disposition handle_envelope(const std::string& node_name, const messages::Envelope& envelope);
  bool can_run_turn() const;
  void run_turns();

  const Context& context_;
  const std::function<TimePoint()> handler_clock_;
  AccountStore& account_store_;
  MessageStore& store_;
  messages::Transmitter transmitter_;
  messages::Receiver receiver_;
  std::deque<std::shared_ptr<messages::Outbox>> undeliverable_outboxes_;
  Counters counters_;
  Bytes frame_;
};

}  // namespace hst::server
