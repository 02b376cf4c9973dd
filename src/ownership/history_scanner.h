// Answers for an ownership whose row has expired, from this node's chunks.
#pragma once

#include <map>

#include "consensus/schedule.h"
#include "ownership/ownership_table.h"
#include "storage/chunks/chunk_store.h"

namespace hst::replication {

// A scan runs from the query's first position to the ownership's end, its fence or the seal. One read serves
// all scans that have reached its entries.
class HistoryScanner {
 public:
  // The first answer counts, so a node that lacks entries leaves the other members 10 s for theirs.
  HistoryScanner(storage::ChunkStore& chunks, Schedule& schedule, bool has_other_members = true)
      : chunks_(chunks), schedule_(schedule), missing_entry_timeout_(has_other_members ? 10s : 0s) {}

  // Requires that the ownership is fenced. kPending until the scan has finished; the caller repeats the call.
  // kNothing means that the ownership has no record after positions.first. The first call's `positions`
  // apply.
  DeliveryAnswer find_answer(const OwnershipId& ownership, DeliveryStore::ObservedPositions positions);
  // Call it after each input, because a finished read requests no update.
  void advance_scans();

 private:
  struct Scan {
    DeliveryStore::ObservedPositions positions;
    std::uint64_t next_index = 0;
    std::optional<StreamOffset> end_offset;  // Of its last record before `next_index`.
    DeliveryAnswer answer{DeliveryState::kPending, {}};
    TimePoint query_time;
    TimePoint progress_time;
    TimePoint read_time = TimePoint::min();  // The earliest time of its next read.
  };
  struct Read {
    Incarnation log;
    storage::IndexRange skipped_range;  // This node lacks these entries. The read starts at its end.
    std::future<storage::ChunkEntries> entries;
  };
  using Scans = std::map<OwnershipKey, Scan>;
  using ServedScans = std::map<OwnershipKey, Scan*>;

  void start_read();
  void apply_read(const Read& read, const storage::ChunkEntries& entries);
  // Removes from `scans` those that `entry` finishes.
  static void apply_entry(const storage::EntryView& entry, ServedScans& scans);

  storage::ChunkStore& chunks_;
  Schedule& schedule_;
  const Duration missing_entry_timeout_;
  std::map<Incarnation, Scans> scans_;  // By log.
  std::size_t scan_count_ = 0;
  std::optional<Read> read_;
  TimePoint next_read_time_ = TimePoint::min();
};

}  // namespace hst::replication
