#pragma once

#include <deque>

#include "storage/replay_source.h"

namespace hst::storage {

// Passes the delivery records of logs to a callback, from whichever directory holds each entry.
class EntryReplayer {
 public:
  EntryReplayer(const ReplayCallback& callback, ReplaySummary& summary)
      : callback_(callback), summary_(summary) {}

  // The caller fills the result.
  ReplaySource& add_source(LogFileSystem& file_system) { return holders_.emplace_back(file_system); }
  // The union of all directories.
  std::vector<LogDescription> list_logs() const;

  // Continues until the first entry that is not held. Returns whether that is the log's end.
  // With `skips_expired_entries`, it continues across those, unless they are a gap in an archive.
  bool replay_prefix(const LogDescription& log, bool skips_expired_entries);
  // Continues across gaps, and reports them. Returns whether it has reached the log's end.
  // With `is_intact`, entries that no directory has ever held are no damage.
  bool replay_remainder(const LogDescription& log, bool is_intact = false);
  // The ranges that were passed as expired after earlier entries of their log had been replayed.
  const std::vector<std::string>& get_expired_gaps() const { return expired_gaps_; }
  // Whether a delivery record follows the replayed entries, and is not known to be committed.
  bool has_undecided_records(const LogDescription& log);

 private:
  // Replays some entries from `index` on, and advances it. Returns false if none is readable.
  bool replay_entries(const LogDescription& log, std::uint64_t& index);
  bool replay_extent(const LogDescription& log, ReplaySource& holder, const Extent& extent,
                     std::uint64_t& index);
  // Shows each holder the first readable, committed entry after the unavailable `index`.
  void infer_commits(const LogDescription& log, std::uint64_t index);
  // Whether a holder has a committed extent at `index`, readable or not.
  bool is_listed(const LogDescription& log, std::uint64_t index) const;
  // The first index after the unavailable `index` that may be readable, or `index` if there is none.
  std::uint64_t find_next_index(const LogDescription& log, std::uint64_t index) const;

  const ReplayCallback& callback_;
  ReplaySummary& summary_;
  std::deque<ReplaySource> holders_;
  std::map<Incarnation, std::uint64_t> next_indexes_;
  std::set<Incarnation> started_logs_;
  std::vector<std::string> expired_gaps_;
  std::set<Incarnation> archived_logs_;  // An archive has supplied entries of them.
};

}  // namespace hst::storage
