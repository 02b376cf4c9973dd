// What a node and the controller tell each other about the chunks of logs: docs/internals/spans.md.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "hst/log_file_system.h"

namespace hst {

// The entries [begin_index, end_index) of one log.
struct LogRange {
  Incarnation log;
  std::uint64_t begin_index = 0;
  std::uint64_t end_index = 0;

  bool is_empty() const { return begin_index >= end_index; }
  bool overlaps_range(const LogRange& other) const {
    return log == other.log && begin_index < other.end_index && other.begin_index < end_index;
  }
  auto operator<=>(const LogRange&) const = default;
};

// A merge of two records takes the higher role.
enum class SpanRole : std::uint8_t {
  kFormerHolder,  // It unlinks its chunks, because replica_count other holders have confirmed theirs.
  kSpareHolder,   // It keeps its chunks and serves them, but fetches none, and may leave the cluster.
  kHolder,        // It has the span, or fetches it.
};

// A node holds a span if its chunks cover `range`. Their bounds need not be those of the span.
struct SpanRecord {
  LogRange range;
  std::string owner_name;  // Empty if no reporter knew it.
  std::uint64_t size = 0;  // In bytes.
  SystemTime entry_time;   // The highest one, by the owner's clock.
  SystemTime record_time;  // By the cluster's clock. Retention measures the span's age from it.
  std::map<std::string, SpanRole, std::less<>> roles;

  bool operator==(const SpanRecord&) const = default;
};

// The changes of a node's view.
struct SpanUpdate {
  std::vector<SpanRecord> spans;
  std::map<Incarnation, std::uint64_t> floors;  // The entries of that log below this index have expired.
  bool is_saved = true;                         // This update and the earlier ones are on the node's disk.
};

// Chunks that no record in the reporter's view covers.
struct UnrecordedSpan {
  LogRange range;
  std::string owner_name;
  std::uint64_t size = 0;
  SystemTime entry_time;
  std::vector<std::string> member_names;  // The other nodes that probably have them.

  bool operator==(const UnrecordedSpan&) const = default;
};

// A node's whole state. It confirms each span that names the node at `version_number` and has no missing
// range.
struct HolderReport {
  static constexpr std::size_t kMaxUnrecordedSpanCount = 256;

  std::uint64_t version_number = 0;      // The SpanRecordStore sets it.
  std::vector<LogRange> missing_ranges;  // Ascending and disjoint.
  // Those parts of them that its log groups will still write, so that they are not lost.
  std::vector<LogRange> unwritten_ranges;
  std::vector<UnrecordedSpan> unrecorded_spans;
  // Floors on its disk that are above their records, as after a conversion. Each range starts at zero.
  std::vector<LogRange> expired_ranges;
  bool is_disk_failed = false;
  SystemTime time;  // The node's clock.
  // The node's settings. The controller uses the highest values in the cluster.
  std::uint64_t replica_count = 0;
  Duration repair_delay{};
  Duration retention_age = Duration::max();
  // The part of the node's retention_size that its journal and its open spans leave.
  std::uint64_t max_held_size = UINT64_MAX;

  bool operator==(const HolderReport&) const = default;
};

// The controller's verdict on the spans that name a node as a holder.
struct SpanStatus {
  std::vector<Incarnation> under_replicated_logs;
  std::vector<LogRange> lost_ranges;  // No member of the cluster has these entries.

  bool operator==(const SpanStatus&) const = default;
};

// The `spans/` and `floors/` records that name one node. No call blocks, and all work without a controller.
class SpanRecordStore {
 public:
  // The first one has all records, and each new subscription has one. The caller answers with a report.
  virtual std::optional<SpanUpdate> take_update() = 0;
  virtual bool has_update() const = 0;
  // `report` must describe the node after the last result of take_update(). It is not repeated.
  virtual void submit_report(HolderReport report) = 0;
  // The last one that a controller has sent.
  virtual const SpanStatus& get_status() const = 0;
  // Whether the updates that were taken are complete, because they include one from a verified term.
  virtual bool is_verified() const = 0;

 protected:
  ~SpanRecordStore() = default;
};

}  // namespace hst
