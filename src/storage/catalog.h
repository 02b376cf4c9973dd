// Which entries a physical log holds, and where. It is a function of the durable batches, so the writer,
// recovery and replay build it alike.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "storage/extent_map.h"
#include "storage/peer_history.h"
#include "storage/snapshot_space.h"

namespace hst::storage {

// A process's part in the newest generation that it has in memory. All zero if it has none.
struct MemberStatus {
  std::uint64_t generation = 0;
  std::uint64_t member_count = 0;
  bool is_original = false;  // It has run since the generation began, so it has lost no entry.

  bool operator==(const MemberStatus&) const = default;
  HST_WIRE_FIELDS(generation, member_count, is_original)
};

// What one node holds of one log.
struct LogDescription {
  Incarnation log;
  std::vector<std::string> holder_names;  // As in LogItem. Empty if the log is not replicated.
  std::vector<IndexRange> ranges;         // The committed entries, in ascending order.
  std::vector<IndexRange> closed_ranges;  // Those that no log group replicates any more.
  std::uint64_t appended_index = 0;       // The end of the entries of open generations, committed or not.
  std::uint64_t expired_index = 0;
  std::uint64_t end_index = 0;
  bool is_own = false;
  MemberStatus member;  // Only LogSource sets it.
  SystemTime end_time;  // When this node first stored `end_index`, or zero. It is not encoded.
  // Not sent. The entries were written without replication, whether or not repair has copied them since.
  bool has_unreplicated_origin = false;
  std::optional<std::uint64_t> end_position;  // Not encoded. Of a seal without a loss.

  std::uint64_t get_committed_index() const { return ranges.empty() ? 0 : ranges.back().end; }
  bool is_replicated() const { return !holder_names.empty(); }
  bool operator==(const LogDescription&) const = default;
  HST_WIRE_FIELDS(log, holder_names, ranges, closed_ranges, appended_index, expired_index, end_index, is_own,
                  member)
};

// Like PeerHistory, the position of a seal without a loss is the state of a generation that is never open.
inline constexpr std::uint64_t kEndPositionGeneration = UINT64_MAX - 1;

// Thread-safe. An incarnation without replication is a log whose entries are its batches.
class Catalog {
 public:
  // Call it before the first batch. A missing segment beyond `number` was lost, and has not expired.
  void set_max_expired_number(std::uint64_t number) { max_expired_number_ = number; }
  // Batches are applied in the order of the log. Some may be missing.
  void apply_batch(const SegmentHeader& segment, const Batch& batch);
  // In place of the unreplicated batches from `first_batch` to `end_position`.
  void add_unread_batches(const SegmentHeader& segment, const Batch& first_batch, std::uint64_t end_position);
  // Ahead of the batch that contains `item`.
  void add_log_facts(const LogItem& item);
  // Checkpoints also refer to segments that no longer exist. `segment_numbers` are those that do.
  void remove_missing_segments(std::span<const std::uint64_t> segment_numbers);
  // Records that the logs without replication end with their last batch so far.
  void end_unreplicated_logs();
  // Appends the items from which a reader of only each segment's first batch builds this catalog.
  void encode_checkpoint(BatchBuffer& batch) const;

  // Forget entries that cannot be read.
  void truncate_generation(GenerationId id, std::uint64_t end_index);
  // It has no effect on entries that are open, or that a copy in another segment has replaced meanwhile.
  void discard_unreadable_extent(const Extent& extent);
  // Forgets the closed entries of these segments. Returns the open generations that have entries in them.
  std::vector<GenerationId> discard_segments(const std::set<std::uint64_t>& numbers);
  // Changes whenever one of those two has forgotten entries.
  std::uint64_t get_discard_count() const { return discard_count_; }

  struct Expiry {
    bool is_expired = false;
    std::vector<GenerationId> blocking_generations;
  };
  // Forgets the oldest segment, unless an open generation needs it. With `requires_consent`, it also keeps
  // one that has closed entries beyond the consent index of their log.
  Expiry expire_segment(std::uint64_t number, bool requires_consent);
  // Forgets any segment that neither an open generation nor recovery needs. Returns whether it has.
  bool expire_unneeded_segment(std::uint64_t number);
  // By the other holders' clocks, the entries of `log` before `index` may expire for their age.
  void set_consent_index(Incarnation log, std::uint64_t index);
  // A clock in another failure domain has confirmed the age of the entries of `log` before `index`.
  void confirm_age(Incarnation log, std::uint64_t index);
  // Whether each closed entry in segment `number` has such a confirmation.
  bool is_age_confirmed(std::uint64_t number) const;
  // The first entry of `log` that is stored in a segment after `number`, or UINT64_MAX.
  std::uint64_t find_first_index_after(Incarnation log, std::uint64_t number, bool includes_copies) const;
  // Forgets the first run of a log, whose segment remains. The result must be durable before compaction
  // removes those entries.
  LogItem expire_prefix(const ExtentRun& run);
  // Forgets a `range` that compaction has removed after such an expiry, and that a checkpoint has restated.
  void remove_expired_range(Incarnation log, IndexRange range);
  // The closed extents that begin before the expired index of their log.
  std::vector<Extent> list_expired_extents() const;
  // For each log that has one, its ExtentMap::find_first_run().
  std::vector<ExtentRun> list_first_runs(std::uint64_t min_segment_number) const;

  // Changes whenever a release or a copy adds to the closed ranges.
  std::uint64_t get_closing_count() const { return closing_count_; }
  // When a process last started on an empty, damaged or restored directory. Zero if that batch has expired.
  SystemTime get_history_start_time() const;
  PeerHistory get_peer_history() const;
  // For a directory that is empty, damaged or restored. The next checkpoint records it.
  void reset_peer_history();
  bool has_log(Incarnation log) const;
  // In the order of their first appearance.
  std::vector<LogDescription> list_logs() const;
  // Only the logs that have an open generation or are among `other_logs`, in the same order.
  std::vector<LogDescription> list_open_logs(std::set<Incarnation> other_logs) const;
  // The committed entries from `index` on that share its extent.
  std::optional<Extent> find_extent(Incarnation log, std::uint64_t index) const;

  // The last entry in segment `number` of each log's closed ranges, and of each open generation.
  std::vector<Extent> list_last_entries(std::uint64_t number) const;

  struct SegmentExtents {
    std::vector<Extent> closed;
    std::vector<Extent> open;            // Committed or not.
    bool has_discarded_entries = false;  // After a failed read, which may have been temporary.
    bool has_expired_entries = false;    // After expire_prefix().
  };
  SegmentExtents list_segment_extents(std::uint64_t number) const;
  bool is_open(GenerationId id) const;
  SnapshotSpace& get_snapshot_space() { return snapshot_space_; }
  const SnapshotSpace& get_snapshot_space() const { return snapshot_space_; }

  struct Snapshot {
    struct Log {
      LogItem facts;
      SystemTime end_time;
      std::vector<Extent> closed_extents;
      HST_WIRE_FIELDS(facts, end_time, closed_extents)
    };
    std::vector<Log> logs;
    SystemTime history_start_time;
    HST_WIRE_FIELDS(logs, history_start_time)
  };
  // It replaces the batches of the segments up to `last_segment_number`, which is finished.
  Snapshot take_snapshot(std::uint64_t last_segment_number) const;
  void apply_snapshot(const Snapshot& snapshot);

  struct Generation {
    std::uint64_t begin_index = 0;
    std::uint64_t commit_index = 0;
    Bytes state;
    ExtentMap extents;
  };
  std::map<GenerationId, Generation> get_open_generations() const;

 private:
  struct Log {
    LogItem facts;
    std::uint64_t sequence_number = 0;
    ExtentMap closed_extents;
    SystemTime end_time;
    std::uint64_t removed_index =
        0;  // Of expire_prefix(). A checkpoint in progress may have earlier entries.
    std::uint64_t consent_index = 0;
    std::uint64_t confirmed_index = 0;
    std::optional<std::uint64_t> end_position;
  };
  using GenerationIterator = std::map<GenerationId, Generation>::const_iterator;

  // Whether the closed entries in segment `number` precede the index that `get_limit` returns for their log.
  bool is_segment_below(std::uint64_t number,
                        const std::function<std::uint64_t(const Log&)>& get_limit) const;
  void apply_item(const EntryItem& item, Location location);
  void apply_item(const CommitItem& item, Location);
  void apply_item(const OpenItem& item, Location);
  void apply_item(const StateItem& item, Location);
  void apply_item(const ReleaseItem& item, Location);
  void apply_item(const LogItem& item, Location);
  void apply_item(const CheckpointItem& item, Location location);
  void apply_item(const ExtentItem& item, Location);
  void add_unreplicated_batches(const SegmentHeader& segment, const Batch& first_batch,
                                std::uint64_t end_position);

  void remove_segments(const std::function<bool(std::uint64_t number)>& predicate, bool is_expiry);
  void forget_empty_logs();

  Log& get_log(Incarnation log);
  std::vector<const Log*> sort_logs() const;
  Generation* find_generation(GenerationId id);
  std::pair<GenerationIterator, GenerationIterator> find_generations(Incarnation log) const;
  LogDescription describe_log(const Log& log) const;

  mutable std::mutex mutex_;
  std::map<Incarnation, Log> logs_;
  std::uint64_t log_count_ = 0;
  SystemTime history_start_time_;
  PeerHistory peer_history_;
  std::atomic<std::uint64_t> closing_count_ = 0;
  std::atomic<std::uint64_t> discard_count_ = 0;
  std::map<GenerationId, Generation> generations_;            // The open ones.
  std::map<Incarnation, ExtentMap> recently_closed_extents_;  // Since the last checkpoint.
  std::set<std::uint64_t> damaged_segment_numbers_;           // This process has discarded entries of them.
  std::set<std::uint64_t> partly_expired_segment_numbers_;
  std::optional<std::uint64_t> max_expired_number_;
  std::uint64_t checkpoint_segment_number_ = 0;
  std::uint64_t expired_segment_number_ = 0;          // A checkpoint in progress may still refer to it.
  std::pair<Incarnation, std::uint64_t> next_batch_;  // The incarnation and position that leave no gap.
  SystemTime last_batch_time_;
  SnapshotSpace snapshot_space_;
};

}  // namespace hst::storage
