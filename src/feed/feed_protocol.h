// The messages between a consumer and one node: docs/guides/feed.md, "Protocol".
#pragma once

#include "hst/log_payload.h"
#include "storage/catalog.h"
#include "storage/log_source.h"
#include "storage/records.h"

namespace hst::feed {

// A consumer's first byte. No control request starts with it.
inline constexpr std::uint8_t kPreface = 0;

// Selects the records. It is the first message.
struct Subscription {
  static constexpr std::uint8_t kType = 1;
  std::uint32_t share_index = 0;
  std::uint32_t share_count = 1;
  std::string account;
  struct Extension {
    bool includes_events = false;
    std::string consumer_name;
    HST_WIRE_FIELDS(includes_events, consumer_name)
  };
  std::optional<Extension> extension;

  bool includes_events() const { return extension && extension->includes_events; }
  // Requires share_index < share_count.
  bool includes_account(std::string_view name) const {
    if (!account.empty() && name != account) return false;
    return share_count == 1 ||
           (!name.empty() && storage::compute_checksum(to_bytes(name)) % share_count == share_index);
  }
  HST_WIRE_FIELDS(share_index, share_count, account)
};

struct InventoryRequest {
  static constexpr std::uint8_t kType = 2;
  std::uint64_t round = 0;
  // Absent while the consumer does not know how far behind it is.
  struct Extension {
    std::optional<SystemTime> unread_time;  // It has read all that was committed before. Empty means now.
    HST_WIRE_FIELDS(unread_time)
  };
  std::optional<Extension> extension;
  HST_WIRE_FIELDS(round)
};

// Answered when the node holds that committed entry. It replaces an unanswered request for `log`.
struct ReadRequest {
  static constexpr std::uint8_t kType = 3;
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

// In the answer to each round, in the last inventory of a process, and with `end_positions`.
struct NodeReport {
  SystemTime time;
  bool has_last_record = false;           // The process will append no further record to its log.
  std::vector<std::string> member_names;  // Of the node's directory. Empty if they have not changed.
  // As in storage::PeerHistory. Absent if they have not changed.
  std::optional<std::vector<std::string>> confirmed_names;
  std::vector<Dependency> end_positions;  // Of those `changed_logs` that have expired entries.
  HST_WIRE_FIELDS(time, has_last_record, member_names, confirmed_names, end_positions)
};

// The changes since the previous one. It answers an InventoryRequest, and is also sent unasked.
struct Inventory {
  static constexpr std::uint8_t kType = 4;
  std::uint64_t round = 0;  // Of the last request.
  Incarnation live_log;     // The log that the node writes.
  std::vector<storage::LogDescription> changed_logs;
  std::vector<Incarnation> removed_logs;
  struct Extension {
    SystemTime history_start_time;  // Only consumers of the previous release use it, and `end_times`.
    std::vector<std::string> draining_peers;
    std::vector<SystemTime> end_times;  // Of `changed_logs`.
    std::optional<NodeReport> extension;
    HST_WIRE_FIELDS(history_start_time, draining_peers, end_times)
  };
  std::optional<Extension> extension;
  HST_WIRE_FIELDS(round, live_log, changed_logs, removed_logs)
};

struct SelectedRecord {
  std::uint64_t record_index = 0;  // Among all records of its entry.
  ConnectionId connection;
  Epoch epoch;
  StreamOffset begin_offset;
  StreamOffset end_offset;
  Bytes payload;          // Without its account epoch.
  Epoch account_epoch{};  // The reply's extension carries it.
  HST_WIRE_FIELDS(record_index, connection, epoch, begin_offset, end_offset, payload)
};

inline bool is_selected(const SelectedRecord& record, const Subscription& subscription) {
  return subscription.includes_account(parse_log_payload(record.payload).value_or(LogPayload{}).account);
}

struct SelectedEvent {
  std::uint64_t entry_index = 0;
  std::uint64_t record_index = 0;  // It follows those of the entry's SelectedRecords.
  bool is_end = false;
  ConnectionId connection;
  std::string account;
  StreamOffset offset;
  CloseCause cause{};
  ReasonCode reason_code{};
  HST_WIRE_FIELDS(entry_index, record_index, is_end, connection, account, offset, cause, reason_code)
};

// An entry's activations, and its delivery records that the subscription includes or that have no account.
struct SelectedEntry {
  std::uint64_t index = 0;
  std::uint64_t position = 0;
  SystemTime time;
  std::vector<Dependency> dependencies;
  std::vector<SelectedRecord> records;
  std::vector<SelectedEvent> events;  // The reply's extension carries them.

  bool is_empty() const { return dependencies.empty() && records.empty() && events.empty(); }
  HST_WIRE_FIELDS(index, position, time, dependencies, records)
};

// It has the requested entry, and of later consecutive empty entries only the last. It has none if the node
// could not read the first.
struct ReadReply {
  static constexpr std::uint8_t kType = 5;
  Incarnation log;
  std::uint64_t begin_index = 0;
  std::vector<SelectedEntry> entries;
  struct Extension {
    // The last entry is a seal before which committed entries may be lost.
    bool ends_with_lossy_seal = false;
    std::vector<SelectedEvent> events;
    struct AccountEpochs {
      std::vector<Epoch> epochs;  // One for each record of `entries`.
      HST_WIRE_FIELDS(epochs)
    };
    std::optional<AccountEpochs> extension;  // Absent if no record has an account epoch.
    HST_WIRE_FIELDS(ends_with_lossy_seal, events)
  };
  std::optional<Extension> extension;
  HST_WIRE_FIELDS(log, begin_index, entries)
};

using Reply = std::variant<Inventory, ReadReply>;

}  // namespace hst::feed
