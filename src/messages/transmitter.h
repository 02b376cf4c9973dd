// Sends the committed messages of a node's accounts to the owners of their receivers, until those confirm
// them (docs/internals/messages.md, "Transmission"). A wrong route or a repetition costs only time.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <map>

#include "hst/message_store.h"
#include "messages/frame.h"
#include "messages/ledger.h"

namespace hst::messages {

// Where this node sends the messages for one receiver.
struct Route {
  std::string_view receiver;
  Destination* destination = nullptr;  // Null while it is unknown.
  absl::InlinedVector<Outbox*, 1> outboxes;
  std::uint8_t search_count = 0;  // Since the last confirmed message.
  bool is_searching = false;      // Or about to.
  bool is_existing = false;
  bool creates_account = false;
};

// A node, which may be this one.
struct Destination {
  struct Item {
    std::shared_ptr<Outbox> outbox;
    std::uint64_t attempt = 0;
    std::uint64_t index = 0;

    bool is_current() const { return outbox->route != nullptr && outbox->attempt == attempt; }
  };
  struct Batch {
    std::uint64_t number = 0;
    std::size_t size = 0;
    std::vector<Item> items;
  };

  std::string name;
  std::deque<Item> queue;     // The outboxes that have unsent messages.
  std::deque<Batch> batches;  // Those without a receipt.
  std::size_t batches_size = 0;
  std::size_t window_size = kMinWindowSize;
  TimePoint progress_time;  // Of the last receipt, or of the first batch after it.
  bool is_ready = false;    // In Transmitter::ready_destinations_.
  bool has_timeout = false;
};

class Transmitter {
 public:
  class Environment {
   public:
    // The node to try first for an account that exists, or empty.
    virtual std::string find_placement(std::string_view account) const = 0;
    virtual AccountClaim make_search_options(const std::string& account,
                                             const std::string& last_node) const = 0;
    virtual void send_batch(const std::string& node_name, ByteView batch) = 0;
    virtual void request_record(const std::string& account) = 0;

   protected:
    ~Environment() = default;
  };

  // `first_batch_number` must differ from the numbers of this node's earlier processes.
  Transmitter(Environment& environment, AccountStore& store, std::uint64_t first_batch_number)
      : environment_(environment), store_(store), next_batch_number_(first_batch_number) {}

  // Call it after each record of `ledger`, and with all outboxes after its restoration.
  void watch_commit(const Ledger& ledger, std::vector<std::shared_ptr<Outbox>> outboxes);
  void remove_ledger(const Ledger& ledger);
  bool is_known_account(std::string_view account) const;
  // No message to `account` is returned as unknown: a search creates it. `is_urgent` starts that search now.
  void create_account(const std::string& account, bool is_urgent);

  // `account` was recently at `node_name`.
  void set_route(std::string_view account, const std::string& node_name);
  // Returns the outboxes whose messages before `denied_end_index` may be returned, unless they are open.
  std::vector<std::shared_ptr<Outbox>> handle_unknown_account(const std::string& account);
  // Removes the messages of `outbox` before `end_index`.
  void remove_messages(Outbox& outbox, std::uint64_t end_index);
  void handle_receipts(const std::string& node_name, const Frame& frame, TimePoint now);

  void run_due_work(TimePoint now);
  // TimePoint::min() if work is due.
  TimePoint get_next_deadline() const;

  std::uint64_t get_repeated_count() const { return repeated_count_; }
  std::uint64_t get_search_count() const { return search_count_; }
  std::size_t get_outbox_count() const { return outbox_count_; }

 private:
  struct Commit {
    Epoch epoch;
    std::uint64_t position = 0;
    std::shared_ptr<Outbox> outbox;
    std::uint64_t end_index = 0;
  };
  struct SearchRequest {
    std::string account;
    std::string last_node;
  };

  Route* find_route(std::string_view account);
  Route& get_route(std::string_view account);
  Destination& get_destination(const std::string& node_name);
  void attach_outbox(Outbox& outbox);
  void detach_outbox(Outbox& outbox);
  void queue_outbox(Outbox& outbox);
  void rewind_outbox(Outbox& outbox);
  void mark_ready(Destination& destination);
  void handle_receipt(Destination& destination, const Destination::Batch& batch, const Receipt* receipt);
  void request_search(Route& route, const std::string& last_node);
  void start_search(const SearchRequest& request);
  void stop_search(Route& route);
  void apply_commits();
  void send_batch(Destination& destination, bool is_probe);
  void handle_timeout(Destination& destination);

  Environment& environment_;
  AccountStore& store_;
  absl::node_hash_map<std::string, Route> routes_;
  absl::node_hash_map<std::string, Destination> destinations_;
  std::deque<Commit> commits_;  // In the order of the log.
  std::vector<Destination*> ready_destinations_;
  std::multimap<TimePoint, Destination*> timeouts_;
  std::multimap<TimePoint, SearchRequest> search_requests_;
  TimePoint now_;  // Of the last call that has passed it.
  Bytes batch_;
  std::uint64_t next_batch_number_;
  std::size_t outbox_count_ = 0;
  std::uint64_t repeated_count_ = 0;
  std::uint64_t search_count_ = 0;
};

}  // namespace hst::messages
