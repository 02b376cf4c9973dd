// What log directories hold, for a reader that takes no lock: their chunks, journals, archives and segments.
#pragma once

#include <list>

#include "hst/delivery_log.h"
#include "storage/chunks/chunk_reader.h"
#include "storage/chunks/chunk_writer.h"
#include "storage/journal/recovery.h"
#include "storage/migration/segment_history.h"

namespace hst::storage {

// Consecutive committed entries of one log in one place.
struct StoredRange {
  struct ChunkFile {
    LogFileSystem* file_system = nullptr;
    std::string name;
    std::optional<ChunkReader> reader;  // From the first read on.
  };
  struct ReadResult {
    std::uint64_t generation = 0;
    ChunkEntries entries;          // Empty if the first one is unreadable.
    std::uint64_t next_index = 0;  // If they are empty: where a read may succeed.
  };

  Incarnation log;
  IndexRange range;
  // A ChunkWriter holds the entries of a journal. Readers prefer the earlier alternatives.
  std::variant<ChunkFile, ChunkWriter, segments::SegmentHistory*> source;
  bool is_archived = false;  // For segments, it describes the entries of the last read.

  // Waits for the disk. Requires that `range` contains `index`.
  ReadResult read_entries(std::uint64_t index);
};

struct StoredLog {
  Incarnation log;
  std::optional<std::string> owner_name;  // Empty if no entry is left. An empty name is a DeliveryLog.
  bool is_own = false;                    // Its owner's directory is among those that were read.
  bool is_unreplicated = false;
  bool is_live = false;           // Its owner is running.
  bool is_only_on_owner = false;  // Its last generation has no other member.
  bool is_complete = false;       // In addition, its killed writer's journal has all its last entries.
  std::uint64_t floor = 0;
  std::uint64_t end_index = 0;  // Zero if only a seal can tell.
  std::uint64_t min_end_index = 0;
  std::list<StoredRange> ranges;
  // Follows the last delivery record in a journal that is not known to be committed.
  std::uint64_t undecided_end_index = 0;
  std::optional<std::string> staleness_warning;  // It may have continued elsewhere, unless it is sealed.
  // They order the logs.
  SystemTime first_time = SystemTime::max();
  std::optional<std::size_t> process_index;  // Among the processes of the last directory.
};

class StoredLogs {
 public:
  // Reads the journals and the names of the chunks. It adds what is wrong with a directory to `summary`. With
  // `is_limited_to_own_logs`, there is one directory, and other nodes' logs are omitted.
  StoredLogs(const std::vector<LogFileSystem*>& file_systems, bool is_limited_to_own_logs,
             ReplaySummary& summary);
  StoredLogs(const StoredLogs&) = delete;
  StoredLogs& operator=(const StoredLogs&) = delete;

  // Oldest first.
  std::vector<StoredLog*> sort_logs();
  bool has_undecided_records(const StoredLog& log, std::uint64_t index);
  // How many elements of summary.damage only say that an archive lacks the last segments of a replaced disk.
  std::size_t get_replaced_disk_damage_count() const { return replaced_disk_damage_count_; }

 private:
  StoredLog& get_log(Incarnation log);
  void add_segments(const std::vector<LogFileSystem*>& file_systems);
  void add_directory(LogFileSystem& file_system);
  void add_chunks(LogFileSystem& file_system, const std::vector<std::string>& names, bool is_archived);
  void add_generation(const RecoveredGeneration& generation);
  void add_last_writer(LogFileSystem& file_system, const RecoveredJournal& journal, bool is_live);

  const bool is_limited_to_own_logs_;
  ReplaySummary& summary_;
  std::optional<segments::SegmentHistory> segments_;
  std::map<Incarnation, StoredLog> logs_;
  std::size_t process_count_ = 0;
  std::size_t replaced_disk_damage_count_ = 0;
};

}  // namespace hst::storage
