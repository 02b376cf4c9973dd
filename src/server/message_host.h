#pragma once

#include "messages/ledger.h"
#include "messages/receiver.h"
#include "server/context.h"

namespace hst::server {

class AccountHost;

// The Server's side of one account's messages: their turns, and their part of the account's records.
class MessageHost {
 public:
  using RecordKind = messages::Ledger::RecordKind;

  // `records` are what write_record() and write_counters() have produced. Throws Error if one is malformed.
  MessageHost(const Context& context, AccountHost& account, std::span<const ByteView> records);
  ~MessageHost();

  // For Account.
  Status send_message(std::string_view receiver, ByteView message);
  std::size_t get_send_capacity(std::string_view receiver) const { return ledger_.get_capacity(receiver); }
  bool is_suspended() const { return ledger_.get_health().is_suspended; }
  void end_suspension();
  void refuse_message() { is_refused_ = true; }

  // Both run a turn. If that fails, they reload the account, which destroys this object.
  messages::Disposition receive_message(const messages::Envelope& envelope);
  void return_first_message(messages::Outbox& outbox);

  bool needs_record() const { return ledger_.needs_record(); }
  // Whether a checkpoint with all counters would delay the other turns.
  bool needs_pass() const;
  bool is_in_pass() const { return is_in_pass_; }
  // Empty without a change. kOutboxes starts a pass. The results are valid until the next call.
  ByteView write_record(RecordKind kind);
  // The next part of the pass, in proportion to `change_size`, or empty.
  ByteView write_counters(std::size_t change_size);
  // The log has both results.
  void handle_record();
  // This owner is about to give the account up. Discards the unrecorded messages.
  void prepare_release();

 private:
  // Both return false if they have reloaded the account.
  bool try_record_changes();
  // Counts this owner as failed, until it has lasted for some time.
  bool start_probation();
  void end_probation();
  void run_turn(const MessageHeader& header, ByteView message);
  MessageStore& get_store() const;

  const Context& context_;
  AccountHost& account_;
  messages::Ledger ledger_;
  std::vector<std::shared_ptr<messages::Outbox>> recorded_outboxes_;  // Until handle_record().
  Bytes buffer_;
  std::size_t pass_credit_ = 0;  // In bytes of counters.
  // Of the batch that has counted this owner. Zero after its commit.
  std::optional<std::uint64_t> probation_position_;
  bool is_in_pass_ = false;
  bool is_pass_complete_ = false;
  bool is_refused_ = false;
  Timer probation_timer_{context_.timers, [this] { end_probation(); }};
};

}  // namespace hst::server
