// Writes passes of one log's table to the node's disk beside the commits, and releases the entries that they
// cover.
#pragma once

#include "consensus/replica_writer.h"
#include "consensus/schedule.h"
#include "ownership/table_pass.h"

namespace hst::replication {

class CheckpointWriter {
 public:
  // `cache_size` is ReplicatedLogConfig::entry_cache_size.
  CheckpointWriter(storage::GroupStorage& storage, SyncQueue& queue, Schedule& schedule,
                   std::uint64_t cache_size)
      : storage_(storage), queue_(queue), schedule_(schedule), cache_size_(cache_size) {}

  // The storage has a pass of `size` bytes from an earlier process, which yields the table at `index`.
  void adopt_recovered(std::uint64_t index, std::uint64_t size);
  // Call it for each entry that the table applies.
  void handle_entry(const storage::EntryView& entry);
  // A running pass may have parts in the files that the storage wants back, so it does not count.
  void request_pass() { is_requested_ = true; }
  // Call it before the table is replaced.
  void abandon_pass() { pass_.reset(); }
  // Writes the next part if one is due. It follows writer.write_changes(replica).
  void run_update(OwnershipTable& table, Replica& replica, ReplicaWriter& writer);

  // Lets the storage drop the entries that the last pass covers, and that `replica` no longer has.
  void release_entries(const Replica& replica, ReplicaWriter& writer) const;

  // The size of the entries between two passes.
  std::uint64_t get_interval_size() const;
  std::uint64_t get_image_size() const { return image_size_; }

 private:
  bool is_pass_due(const Replica& replica, const ReplicaWriter& writer) const;

  storage::GroupStorage& storage_;
  SyncQueue& queue_;
  Schedule& schedule_;
  const std::uint64_t cache_size_;
  std::optional<TablePass> pass_;
  std::uint64_t part_submission_ = 0;  // Of the last part of `pass_`.
  TimePoint next_part_time_;
  bool is_requested_ = false;
  // Of the last complete pass.
  std::uint64_t index_ = 0;  // It covers the entries before this one.
  std::uint64_t image_size_ = 0;
  std::uint64_t later_entry_size_ = 0;
};

}  // namespace hst::replication
