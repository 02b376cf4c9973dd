// The two sides of a run's history: what terminals wrote, and what nodes logged. Their size depends on the
// number of connections and ownerships, not of orders. docs/reference/report.md explains why they suffice.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "apps/venue/messages.h"
#include "loadtest/history/violations.h"

namespace hst::history {

// The digest of a range of orders is the sum of theirs, so ranges from different logs combine by addition.
using Digest = std::uint32_t;

// Covers the position and the header of an order. The body is a function of `account` and the header, and is
// verified where the log is read.
Digest compute_digest(venue::AccountHash account, StreamOffset begin_offset, const venue::Order& order);

struct Resume {
  StreamOffset final_offset;  // What the terminal was told before it resumed.
  Epoch epoch;                // Of the ownership that continued the stream.
};

// One connection as its terminal saw it, across all its resumes. The stream is a logon request followed by
// orders.
struct ConnectionHistory {
  std::uint32_t terminal_index = 0;
  ConnectionId id;
  bool is_rejected = false;  // The logon was rejected, or its token is invalid.
  // The end of the logon request and of the orders that have all their replies.
  StreamOffset answered_offset;
  std::uint64_t answered_count = 0;
  Digest answered_digest = 0;
  // The orders that follow, as far as they begin before `sent_offset`.
  std::vector<venue::Order> unanswered_orders;
  // The transport's claims, which the checker verifies.
  StreamOffset saved_offset;
  StreamOffset sent_offset;
  std::optional<StreamOffset> final_offset;
  std::vector<Resume> resumes;
};

// Adjacent log records of one ownership. They hold orders with consecutive sequence numbers, or no orders.
struct DeliveredRange {
  ConnectionId connection;
  Epoch epoch;
  StreamOffset begin_offset;
  StreamOffset end_offset;
  std::uint64_t first_sequence = 0;
  std::uint64_t order_count = 0;
  Digest digest = 0;

  bool operator==(const DeliveredRange&) const = default;
};

// Consecutive messages between one trader and one book in one direction, which one owner of the receiver has
// handled. They concern orders of one connection whose sequence numbers are `sequence_step` apart.
struct MessageRange {
  std::uint64_t trader = 0;  // The hash of the account.
  std::uint32_t book = 0;
  bool is_fill = false;
  Epoch account_epoch;  // The receiver's.
  ConnectionId connection;
  std::uint64_t first_message_number = 0;  // MessageHeader::sequence_number.
  std::uint64_t first_order_number = 0;    // BookTicket::order_number.
  std::uint64_t last_order_number = 0;
  std::uint64_t first_sequence = 0;
  std::uint64_t sequence_step = 0;
  std::uint64_t count = 0;

  bool operator==(const MessageRange&) const = default;
};

// What one disk holds of one generation of a log, which repair may have left with holes. A log without
// replication has one generation.
struct LogCopy {
  std::string node_name;  // Of the node that delivered the bytes.
  Incarnation incarnation;
  std::uint64_t generation = 0;
  std::uint64_t entry_count = 0;       // Of the entries with a record.
  std::uint64_t index_digest = 0;      // Identifies the set of those entries.
  std::vector<DeliveredRange> ranges;  // Sorted by connection and epoch.
  std::vector<MessageRange> messages;  // Those of one sender and receiver are in the order of the log.
};

// The history of one process, one machine or a whole run.
struct History {
  std::vector<ConnectionHistory> connections;
  std::vector<LogCopy> log_copies;
  Violations violations;  // Those that one side can detect alone.

  void merge(History other);
};

}  // namespace hst::history
