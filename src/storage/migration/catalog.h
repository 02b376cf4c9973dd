// Which entries consecutive segments hold, and where. It is a function of their batches.
#pragma once

#include <map>

#include "storage/migration/extent_map.h"

namespace hst::storage::segments {

struct CatalogedLog {
  LogItem facts;
  IndexSet committed_indexes;
  // The entries were written without replication, whether or not repair has copied them since.
  bool has_unreplicated_origin = false;
  std::optional<std::uint64_t> end_position;  // Of a seal without a loss.
};

// An incarnation without replication is a log whose entries are its batches.
class Catalog {
 public:
  struct Generation {
    std::uint64_t begin_index = 0;
    std::uint64_t commit_index = 0;
    Bytes state;
    ExtentMap extents;
  };

  // Call it before the first batch. A missing segment beyond `number` was lost, and has not expired.
  void set_max_expired_number(std::uint64_t number) { max_expired_number_ = number; }
  // Batches are applied in the order of the log. Some may be missing.
  void apply_batch(const SegmentHeader& segment, const Batch& batch);
  // Checkpoints also refer to segments that no longer exist. `segment_numbers` are those that do.
  void remove_missing_segments(std::span<const std::uint64_t> segment_numbers);
  // Forgets a `range` that compaction has removed after its expiry, and that a checkpoint has restated.
  void remove_expired_range(Incarnation log, IndexRange range);

  // The closed extents that begin before the expired index of their log.
  std::vector<Extent> list_expired_extents() const;
  // In the order of their first appearance.
  std::vector<CatalogedLog> list_logs() const;
  // The committed entries from `index` on that share its extent.
  std::optional<Extent> find_extent(Incarnation log, std::uint64_t index) const;
  const std::map<GenerationId, Generation>& get_open_generations() const { return generations_; }

 private:
  // The position of a seal without a loss is the state of this generation, which is never open.
  static constexpr std::uint64_t kEndPositionGeneration = UINT64_MAX - 1;

  struct Log {
    LogItem facts;
    std::uint64_t sequence_number = 0;
    ExtentMap closed_extents;
    std::optional<std::uint64_t> end_position;
  };
  using GenerationIterator = std::map<GenerationId, Generation>::const_iterator;

  void apply_item(const EntryItem& item, Location location);
  void apply_item(const CommitItem& item, Location);
  void apply_item(const OpenItem& item, Location);
  void apply_item(const StateItem& item, Location);
  void apply_item(const ReleaseItem& item, Location);
  void apply_item(const LogItem& item, Location);
  void apply_item(const CheckpointItem& item, Location location);
  void apply_item(const ExtentItem& item, Location);
  void add_unreplicated_batch(const SegmentHeader& segment, const Batch& batch);
  void remove_segments(const std::function<bool(std::uint64_t number)>& predicate, bool is_expiry);

  Log& get_log(Incarnation log);
  std::vector<const Log*> sort_logs() const;
  Generation* find_generation(GenerationId id);
  std::pair<GenerationIterator, GenerationIterator> find_generations(Incarnation log) const;
  CatalogedLog describe_log(const Log& log) const;

  std::map<Incarnation, Log> logs_;
  std::uint64_t log_count_ = 0;
  std::map<GenerationId, Generation> generations_;  // The open ones.
  std::optional<std::uint64_t> max_expired_number_;
  std::uint64_t expired_segment_number_ = 0;
  std::pair<Incarnation, std::uint64_t> next_batch_;  // The incarnation and position that leave no gap.
};

}  // namespace hst::storage::segments
