// Passes the batches that a node receives to its accounts, and confirms them after their commit
// (docs/internals/messages.md, "Transmission").
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <functional>
#include <list>

#include "hst/account.h"
#include "messages/frame.h"

namespace hst::messages {

// What became of a message.
struct Disposition {
  enum class Kind : std::uint8_t {
    kRejected,  // Its sender repeats it, possibly to another node.
    kAccepted,  // It has had its turn, now or earlier, if `position` commits.
    kDeferred,  // It can have its turn after `position` has committed.
  };

  Kind kind = Kind::kRejected;
  Epoch epoch;
  std::uint64_t position = 0;
};

class Receiver {
 public:
  using Handler = std::function<Disposition(const std::string& node_name, const Envelope&)>;
  // As AccountStore::find_outcome().
  using OutcomeFinder = std::function<std::optional<ChangeOutcome>(Epoch, std::uint64_t position)>;

  Receiver(OutcomeFinder find_outcome, Handler handler)
      : find_outcome_(std::move(find_outcome)), handler_(std::move(handler)) {}

  // `frame` has a batch, and refers to the memory of `input`.
  void add_batch(const std::string& node_name, Frame frame, Bytes input);
  bool has_ready_message() const;
  // Requires has_ready_message().
  void handle_next_message();
  // Turns the committed batches into receipts.
  void apply_commits(TimePoint now);
  // Rejects each message that is not committed yet, so that its sender searches for another owner.
  void reject_all_messages(TimePoint now);
  bool has_batches() const { return active_source_count_ > 0; }
  bool has_commits() const;

  // Starts a frame to `node_name`.
  void write_pending_receipts(const std::string& node_name, Bytes& output);
  // The next node whose receipts cannot wait for a batch any longer, or null.
  const std::string* poll_due_node(TimePoint now);
  TimePoint get_receipt_deadline() const;

 private:
  struct Source;
  struct Batch {
    Source* source = nullptr;
    Bytes input;
    Frame frame;
    std::vector<Disposition> dispositions;
    std::size_t handled_count = 0;  // Of its accepted and rejected messages.
    std::size_t decided_count = 0;  // The prefix of `dispositions` whose commits are decided.
    bool is_decided = false;
  };
  struct Source {
    std::string name;
    std::list<Batch> batches;  // Those without a receipt.
    std::vector<Receipt> receipts;
    std::size_t receipts_size = 0;  // Of their batches.
    TimePoint receipt_deadline = kNever;
  };
  struct Item {
    Batch* batch = nullptr;
    std::size_t index = 0;
  };

  bool is_decided(const Disposition& disposition) const;
  bool has_ready_deferred_message() const;
  void set_disposition(const Item& item, const Disposition& disposition);
  void finish_batch(Batch& batch, TimePoint now);
  std::size_t get_window_size() const;

  const OutcomeFinder find_outcome_;
  const Handler handler_;
  absl::node_hash_map<std::string, Source> sources_;
  std::deque<Item> queued_messages_;
  std::deque<Item> deferred_messages_;
  std::deque<Batch*> handled_batches_;  // In the order of the log.
  std::deque<std::pair<TimePoint, Source*>> receipt_deadlines_;
  std::size_t active_source_count_ = 0;  // Of those with batches.
};

}  // namespace hst::messages
