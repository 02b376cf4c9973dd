// What the holders of closed ranges tell each other: docs/internals/delivery-log.md, "Repair".
#pragma once

#include "storage/catalog.h"
#include "storage/failure_domains.h"

namespace hst::storage {

enum class Membership : std::uint8_t { kServing, kDraining, kRemoved };

// The cluster as a RangeRepairer sees it. No call here calls the repairer.
class RepairHost {
 public:
  // To that node's RangeRepairer::handle_message(). The message may be lost, and can be as large as an entry.
  virtual void send_repair_message(const std::string& node_name, ByteView message) = 0;
  // Also for this node. Whether a node is reachable does not matter.
  virtual Membership get_membership(const std::string& node_name) const = 0;
  // The process that sends that node's messages. Zero while none is connected, or if its disk has failed.
  virtual Incarnation get_process(const std::string& node_name) const = 0;
  virtual const FailureDomains& get_failure_domains() const = 0;
  // Whether that node is known to require fewer copies than this one, as during a rolling change.
  virtual bool has_lower_replica_count(const std::string& /*node_name*/) const { return false; }
  // The other serving nodes that may become holders, in order of preference.
  virtual std::vector<std::string> list_serving_nodes() const = 0;
  // The nodes that this one may select as members of its log group, and those that may select it.
  virtual std::vector<std::string> list_partners() const { return {}; }

 protected:
  ~RepairHost() = default;
};

struct RepairConfig {
  Duration repair_delay = std::chrono::minutes{10};
};

// The sender's descriptions of the logs about which it asks.
struct InventoryRequest {
  static constexpr std::uint8_t kType = 1;
  std::uint64_t round = 0;
  std::vector<LogDescription> logs;
  HST_WIRE_FIELDS(round, logs)
};

// It omits the logs that the sender does not know.
struct InventoryReply {
  static constexpr std::uint8_t kType = 2;
  std::uint64_t round = 0;
  std::vector<LogDescription> logs;
  HST_WIRE_FIELDS(round, logs)
};

struct RangeCopy {
  GenerationId generation;
  std::vector<std::string> holder_names;
  std::uint64_t end_index = 0;  // As in LogDescription.
  std::uint64_t begin_index = 0;
  std::vector<Entry> entries;
  HST_WIRE_FIELDS(generation, holder_names, end_index, begin_index, entries)
};

struct CopyRequest {
  static constexpr std::uint8_t kType = 3;
  std::uint64_t copy_id = 0;
  RangeCopy copy;
  HST_WIRE_FIELDS(copy_id, copy)
};

// The copy is durable.
struct CopyConfirmation {
  static constexpr std::uint8_t kType = 4;
  std::uint64_t copy_id = 0;
  Duration write_duration{};  // From its arrival.
  HST_WIRE_FIELDS(copy_id, write_duration)
};

// Asks for a HistoryReply.
struct HistoryRequest {
  static constexpr std::uint8_t kType = 7;
  HST_WIRE_FIELDS()
};

// The logs that name the requester as a holder, and that have not expired.
struct HistoryReply {
  static constexpr std::uint8_t kType = 8;
  std::vector<LogItem> logs;
  HST_WIRE_FIELDS(logs)
};

using RepairMessage = std::variant<InventoryRequest, InventoryReply, CopyRequest, CopyConfirmation,
                                   HistoryRequest, HistoryReply>;

// It follows an InventoryRequest or InventoryReply.
struct InventoryTrailer {
  static constexpr std::uint8_t kType = 5;
  SystemTime expiry_time;  // The sender's ExpiryMark::due_time.
  HST_WIRE_FIELDS(expiry_time)
};

// When a holder stored the entries of one log, relative to retention_age. A recent copy from repair can be of
// any age. The default value says nothing.
struct EntryAges {
  std::uint64_t old_end_index = 0;          // It stored all earlier entries before that age.
  std::uint64_t recent_index = UINT64_MAX;  // The first entry that its group has stored since.
  HST_WIRE_FIELDS(old_end_index, recent_index)
};

// It follows the InventoryTrailer of a reply.
struct AgeTrailer {
  static constexpr std::uint8_t kType = 6;
  std::vector<EntryAges> ages;  // For each of `logs`.
  HST_WIRE_FIELDS(ages)
};

void send_message(RepairHost& host, const std::string& node_name, const auto&... parts) {
  Bytes bytes;
  (core::append_tagged_message(bytes, parts), ...);
  host.send_repair_message(node_name, bytes);
}

}  // namespace hst::storage
