// The messages between a consumer and one node: docs/internals/feed.md, "Protocol".
#pragma once

#include "hst/log_payload.h"
#include "storage/encoding.h"
#include "storage/log_source.h"
#include "storage/records.h"

namespace hst::feed {

// A consumer's first byte. No control request starts with it.
inline constexpr std::uint8_t kPreface = 0;

// Selects the records. It is the first message.
struct Subscription {
  static constexpr std::uint8_t kType = 6;
  std::uint32_t share_index = 0;
  std::uint32_t share_count = 1;
  std::string account;
  bool includes_events = false;
  std::string consumer_name;

  // Requires share_index < share_count.
  bool includes_account(std::string_view name) const {
    if (!account.empty() && name != account) return false;
    return share_count == 1 ||
           (!name.empty() && storage::compute_checksum(to_bytes(name)) % share_count == share_index);
  }
  HST_WIRE_FIELDS(share_index, share_count, account, includes_events, consumer_name)
};

struct InventoryRequest {
  static constexpr std::uint8_t kType = 7;
  std::uint64_t round = 0;
  // The consumer has read all that was committed before. Empty while it does not know how far behind it is.
  std::optional<SystemTime> read_time;
  HST_WIRE_FIELDS(round, read_time)
};

// Answered at once if the node holds that committed entry, and for the node's own log as soon as it does. It
// replaces an unanswered request for `log`.
struct ReadRequest {
  static constexpr std::uint8_t kType = 8;
  Incarnation log;
  std::uint64_t index = 0;
  HST_WIRE_FIELDS(log, index)
};

using Request = std::variant<Subscription, InventoryRequest, ReadRequest>;

// The records of `log` up to `position` come first.
struct Dependency {
  Incarnation log;
  std::uint64_t position = 0;
  HST_WIRE_FIELDS(log, position)
};

// What one node holds of one log.
struct LogDescription {
  Incarnation log;
  std::vector<storage::IndexRange> ranges;  // The committed entries, in ascending order.
  storage::OpenCopy member;
  bool has_links = true;  // False if a DeliveryLog wrote it, whose records name no predecessors.

  bool is_empty() const { return ranges.empty() && member.generation == 0; }
  bool operator==(const LogDescription&) const = default;
  HST_WIRE_FIELDS(log, ranges, member, has_links)
};

// The changes since the previous one. It answers an InventoryRequest, and is also sent unasked.
struct Inventory {
  static constexpr std::uint8_t kType = 9;
  std::uint64_t round = 0;  // Of the last request.
  Incarnation live_log;     // The log that the node writes.
  SystemTime time;
  std::vector<LogDescription> changed_logs;
  HST_WIRE_FIELDS(round, live_log, time, changed_logs)
};

struct SelectedRecord {
  std::uint64_t record_index = 0;  // Among all records of its entry.
  ConnectionId connection;
  Epoch epoch;
  StreamOffset begin_offset;
  StreamOffset end_offset;
  Bytes payload;
  HST_WIRE_FIELDS(record_index, connection, epoch, begin_offset, end_offset, payload)
};

inline bool is_selected(const SelectedRecord& record, const Subscription& subscription) {
  return subscription.includes_account(parse_log_payload(record.payload).value_or(LogPayload{}).account);
}

struct SelectedEvent {
  std::uint64_t record_index = 0;  // It follows those of the entry's SelectedRecords.
  bool is_end = false;
  ConnectionId connection;
  std::string account;
  StreamOffset offset;
  CloseCause cause{};
  ReasonCode reason_code{};
  HST_WIRE_FIELDS(record_index, is_end, connection, account, offset, cause, reason_code)
};

// An entry's activations, and its delivery records that the subscription includes or that have no account.
struct SelectedEntry {
  std::uint64_t index = 0;
  std::uint64_t position = 0;
  SystemTime time;
  std::vector<Dependency> dependencies;
  std::vector<SelectedRecord> records;
  std::vector<SelectedEvent> events;

  bool is_empty() const { return dependencies.empty() && records.empty() && events.empty(); }
  HST_WIRE_FIELDS(index, position, time, dependencies, records, events)
};

// It has the requested entry, and of later consecutive empty entries only the last. It has none if the node
// could not read the first.
struct ReadReply {
  static constexpr std::uint8_t kType = 10;
  Incarnation log;
  std::uint64_t begin_index = 0;
  std::vector<SelectedEntry> entries;
  bool ends_with_seal = false;
  bool ends_with_loss = false;          // Committed entries may be missing before the last one.
  std::uint64_t previous_position = 0;  // Of the entry before `begin_index`.
  HST_WIRE_FIELDS(log, begin_index, entries, ends_with_seal, ends_with_loss, previous_position)
};

using Reply = std::variant<Inventory, ReadReply>;

}  // namespace hst::feed
