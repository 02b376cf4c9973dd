#pragma once

#include <deque>

#include "storage/catalog.h"
#include "storage/entry_reader.h"

namespace hst::storage {

// Passes the delivery records of logs to a callback, from whichever directory holds each entry.
class EntryReplayer {
 public:
  EntryReplayer(const ReplayCallback& callback, ReplaySummary& summary)
      : callback_(callback), summary_(summary) {}

  // The caller fills the result.
  Catalog& add_directory(LogFileSystem& file_system) { return holders_.emplace_back(file_system).catalog; }
  // The union of all directories.
  std::vector<LogDescription> list_logs() const;

  // Continues until the first entry that is not held. Returns whether that is the log's end.
  bool replay_prefix(const LogDescription& log);
  // Continues across gaps, and reports them. Returns whether it has reached the log's end.
  // With `is_intact`, entries that no directory has ever held are no damage.
  bool replay_remainder(const LogDescription& log, bool is_intact = false);
  // Whether a delivery record follows the replayed entries, and is not known to be committed.
  bool has_undecided_records(const LogDescription& log);

 private:
  struct Holder {
    explicit Holder(LogFileSystem& file_system) : reader(file_system) {}
    Catalog catalog;
    EntryReader reader;
  };

  // Replays some entries from `index` on, and advances it. Returns false if none is readable.
  bool replay_entries(const LogDescription& log, std::uint64_t& index);
  // Likewise for the entries before `next_index` whose commit was recorded only on a replaced disk.
  bool replay_unmarked_entries(const LogDescription& log, std::uint64_t& index, std::uint64_t next_index);
  bool replay_extent(const LogDescription& log, Holder& holder, const Extent& extent, std::uint64_t& index);
  // The first index after the unavailable `index` that may be readable, or `index` if there is none.
  std::uint64_t find_next_index(const LogDescription& log, std::uint64_t index) const;

  const ReplayCallback& callback_;
  ReplaySummary& summary_;
  std::deque<Holder> holders_;
  std::map<Incarnation, std::uint64_t> next_indexes_;
};

}  // namespace hst::storage
