// The logs in the segments of format versions 1 to 3, for the converter and for replay:
// docs/internals/migration.md.
#pragma once

#include <deque>

#include "storage/migration/log_scanner.h"
#include "storage/migration/segment_run.h"
#include "storage/unrecorded_log.h"

namespace hst::storage::segments {

// A directory of a later format has only this segment. Its version makes earlier releases refuse it.
inline constexpr std::uint64_t kFormatMarkerNumber = 999'999'999'999;
// With a floor's name, it names an empty file that tells replay which missing entries had expired before the
// conversion.
inline constexpr std::string_view kConvertedFloorPrefix = "converted-";

bool has_format_marker(const LogFileSystem& file_system);

// In ascending order, without the marker.
std::vector<std::uint64_t> list_segments(const LogFileSystem& file_system, bool includes_archive);

// It waits for the disk, and changes no file. No writer of segments may be running.
class SegmentHistory {
 public:
  struct Log {
    Incarnation log;
    std::string owner_name;  // Empty if no node with replication has held it.
    bool is_own = false;     // One of the directories is its owner's.
    IndexSet indexes;        // Of the committed entries. A read may still find them damaged.
    UnrecordedLog facts;
    // Such a log had no seal, so this one is added where its own directory shows its end.
    std::optional<Entry> added_seal;
  };
  struct Entries {
    std::uint64_t generation = 0;
    std::vector<Entry> entries;
    bool is_archived = false;
  };

  // The file systems must outlive this object.
  SegmentHistory(const std::vector<LogFileSystem*>& file_systems, bool includes_archives);

  // The union of all directories, in the order of the logs' first appearance.
  const std::vector<Log>& list_logs() const { return logs_; }
  // Committed entries from `index` on, of about 256 KiB. Empty if the first one is unreadable.
  Entries read_entries(Incarnation log, std::uint64_t index);
  // The first index after the unreadable `index` at which a read may succeed.
  std::uint64_t find_next_index(Incarnation log, std::uint64_t index) const;
  // Whether a delivery record from `index` on is stored, and is not known to be committed.
  bool has_undecided_records(Incarnation log, std::uint64_t index);
  // For each directory.
  const std::vector<LogSummary>& get_summaries() const { return summaries_; }
  // Of the last segments of the last directory.
  const Catalog& get_last_catalog() const { return runs_.back().get_catalog(); }

 private:
  // What the segments of an incarnation without replication, or of its successor, show of its end.
  struct UnreplicatedEnd {
    std::uint64_t end_index = 0;
    SystemTime time;
    bool is_complete = false;
    bool is_final = false;  // No later segment can have moved elsewhere.
  };

  void scan_directory(LogFileSystem& file_system, bool includes_archive);
  void add_log(const CatalogedLog& cataloged, bool is_expiry_valid);
  void infer_commits(Log& log);
  void add_seal(Log& log);

  std::deque<SegmentRun> runs_;
  std::vector<LogSummary> summaries_;
  std::vector<Log> logs_;
  std::map<Incarnation, std::size_t> log_indexes_;
  std::map<Incarnation, UnreplicatedEnd> unreplicated_ends_;
};

}  // namespace hst::storage::segments
