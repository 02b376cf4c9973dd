// The part of an account's row that makes its messages exactly-once (docs/internals/messages.md, "The row").
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>
#include <vector>

#include "messages/codec.h"
#include "messages/counter_table.h"

namespace hst::messages {

class Ledger;
struct Route;
struct Destination;

// The unconfirmed messages of one account to one receiver. An index counts the messages of this object.
struct Outbox : std::enable_shared_from_this<Outbox> {
  struct Message {
    Bytes data;
    std::optional<ReturnReason> return_reason;
  };

  std::uint64_t get_end_index() const { return first_stored_index + messages.size(); }
  bool is_open() const { return counters != nullptr; }
  const Message& get_message(std::uint64_t index) const { return messages[index - first_stored_index]; }

  Ledger* ledger = nullptr;  // Null once the outbox is empty, or its account has left.
  std::string receiver;
  // Those before `begin_index` are empty, and are erased together.
  absl::InlinedVector<Message, 1> messages;
  std::uint64_t first_stored_index = 0;
  std::size_t size = 0;  // As kMaxOutboxSize counts it.
  std::uint64_t begin_index = 0;
  // Set if the outbox is *open*: the receiver exists. Until that is committed no owner transmits a message,
  // so it can still be returned. The message at `begin_index` follows its `acknowledged_count`.
  Counters* counters = nullptr;

  // The row's outbox is [recorded_begin_index, recorded_end_index).
  std::uint64_t recorded_begin_index = 0;
  std::uint64_t recorded_end_index = 0;
  bool is_changed = false;

  // The Transmitter's fields.
  std::uint64_t committed_end_index = 0;  // Zero until the opening has committed.
  std::uint64_t sent_end_index = 0;
  std::uint64_t queried_end_index = 0;  // These messages precede the route's search.
  std::uint64_t denied_end_index = 0;   // These precede a search that has not found the receiver.
  std::uint64_t attempt = 0;            // Increases whenever the transmission starts again.
  Route* route = nullptr;
  std::size_t route_index = 0;
  Destination* destination = nullptr;  // Of this attempt.
  bool is_queued = false;
};

class Ledger {
 public:
  enum class RecordKind : std::uint8_t {
    kChanges,
    kOutboxes,  // All outboxes. write_counters() must follow until it returns true.
    kAll,
  };
  struct Health {
    std::uint64_t failover_count =
        0;  // Of consecutive owners that began to handle messages, and failed soon.
    bool is_suspended = false;
  };

  Ledger(std::string account, Epoch epoch) : account_(std::move(account)), epoch_(epoch) {}
  ~Ledger();
  Ledger(const Ledger&) = delete;
  Ledger& operator=(const Ledger&) = delete;

  const std::string& get_account() const { return account_; }
  Epoch get_epoch() const { return epoch_; }
  std::size_t get_peer_count() const { return counters_.get_entries().size(); }
  std::size_t get_capacity(std::string_view receiver) const;
  std::uint64_t get_handled_count(std::string_view sender) const;
  const Health& get_health() const { return health_; }
  std::vector<std::shared_ptr<Outbox>> list_outboxes() const;
  // Confirmations are recorded only with another change, because a receiver ignores a repeated message.
  bool needs_record() const { return needs_record_; }
  bool has_changes() const { return needs_record_ || !changed_outboxes_.empty(); }

  // It checks no limit.
  Outbox& add_message(std::string_view receiver, ByteView data, std::optional<ReturnReason> return_reason);
  void open_outbox(Outbox& outbox);
  // Removes recorded messages: confirmed ones if the outbox is open, and otherwise returned ones.
  void remove_messages(Outbox& outbox, std::uint64_t end_index);
  void discard_unrecorded_messages();
  // At most once for each record.
  void increment_handled_count(std::string_view sender);
  void set_health(const Health& health);

  // Appends a record to `output`. Returns the outboxes that have changed.
  std::vector<std::shared_ptr<Outbox>> write_record(Bytes& output, RecordKind kind);
  // Appends a record with about `size` bytes of the next counters. Returns whether they are the last.
  bool write_counters(Bytes& output, std::size_t size);
  // Throws Error if `record` is malformed.
  void apply_record(ByteView record);

 private:
  class RecordWriter;

  Outbox& get_outbox(std::string_view receiver);
  void mark_changed(Outbox& outbox);
  void pop_messages(Outbox& outbox, std::uint64_t count);

  const std::string account_;
  const Epoch epoch_;
  CounterTable counters_;  // An entry shows that the other account exists.
  absl::btree_map<absl::string_view, std::shared_ptr<Outbox>> outboxes_;  // A key refers to its value.
  std::vector<std::shared_ptr<Outbox>> changed_outboxes_;
  const Counters* changed_sender_ = nullptr;
  std::size_t next_counters_index_ = 0;  // Of write_counters().
  Health health_;
  bool needs_record_ = false;
};

}  // namespace hst::messages
