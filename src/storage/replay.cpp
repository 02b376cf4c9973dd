#include <fmt/core.h>

#include <algorithm>
#include <list>

#include "hst/delivery_log.h"
#include "storage/live_writer.h"
#include "storage/seal_command.h"
#include "storage/stored_logs.h"

namespace hst {
namespace storage {
namespace {

// Passes the delivery records of logs to a callback, from whichever place holds each entry.
class Replay {
 public:
  Replay(const std::vector<LogFileSystem*>& file_systems, bool is_limited_to_own_logs,
         const ReplayCallback& callback)
      : is_limited_to_own_logs_(is_limited_to_own_logs),
        callback_(callback),
        logs_(file_systems, is_limited_to_own_logs, summary_) {}

  ReplaySummary replay_logs() {
    is_directory_intact_ = summary_.damage.empty();
    bool has_all_ends = true;
    for (StoredLog* log : logs_.sort_logs()) {
      summary_.has_own_log |= log->is_own && (log->owner_name || log->floor > 0);
      if (log->owner_name || log->is_live) summary_.logs.push_back(log->log);
      if (!replay_log(*log)) has_all_ends &= report_open_end(*log);
    }
    // Other disks can supply every entry of a replaced one. A node's own directory cannot show that, because
    // one of its logs may have expired whole.
    if (!is_limited_to_own_logs_ && has_all_ends && !summary_.is_prefix_removed &&
        summary_.damage.size() == logs_.get_replaced_disk_damage_count()) {
      for (const std::string& message : std::exchange(summary_.damage, {}))
        summary_.warnings.push_back("a disk was replaced, but no known log lacks an entry: " + message);
    }
    return std::move(summary_);
  }

 private:
  // The progress within one log.
  struct Cursor {
    std::uint64_t index = 0;
    bool is_sealed = false;
    bool has_archived_entry = false;
    std::list<StoredRange> ranges;  // Those that contain `index`.
  };

  // Returns whether it has reached the log's end.
  bool replay_log(StoredLog& log) {
    log.ranges.sort([](const auto& left, const auto& right) { return left.range.begin < right.range.begin; });
    cursor_ = {};
    for (auto next = log.ranges.begin();
         !cursor_.is_sealed && (log.end_index == 0 || cursor_.index < log.end_index);) {
      for (; next != log.ranges.end() && next->range.begin <= cursor_.index; ++next)
        cursor_.ranges.push_back(std::move(*next));
      std::erase_if(cursor_.ranges,
                    [&](const StoredRange& stored) { return stored.range.end <= cursor_.index; });
      cursor_.ranges.sort(
          [](const auto& left, const auto& right) { return left.source.index() < right.source.index(); });
      const std::uint64_t next_begin = next == log.ranges.end() ? UINT64_MAX : next->range.begin;
      const std::optional<std::uint64_t> retry_index = replay_next_entries(log);
      if (!retry_index) continue;
      std::uint64_t gap_end = std::min(*retry_index, next_begin);
      if (gap_end == UINT64_MAX) gap_end = std::max({log.end_index, log.min_end_index, log.floor});
      if (gap_end <= cursor_.index) return false;
      skip_gap(log, gap_end);
    }
    return true;
  }

  // If no entry is readable at the cursor: the next index at which one of its ranges may be, or UINT64_MAX.
  std::optional<std::uint64_t> replay_next_entries(const StoredLog& log) {
    std::uint64_t retry_index = UINT64_MAX;
    for (StoredRange& stored : cursor_.ranges) {
      const StoredRange::ReadResult result = stored.read_entries(cursor_.index);
      const std::uint64_t first_index = cursor_.index;
      result.entries.visit_entries([&](std::uint64_t index, const EntryView& entry) {
        replay_entry(log, {log.log, result.generation}, index, entry);
        cursor_.index = index + 1;
        return !cursor_.is_sealed;
      });
      if (cursor_.index > first_index) {
        cursor_.has_archived_entry |= stored.is_archived;
        return std::nullopt;
      }
      retry_index = std::min(retry_index, std::max(result.next_index, first_index + 1));
    }
    return retry_index;
  }

  void replay_entry(const StoredLog& log, GenerationId id, std::uint64_t index, const EntryView& entry) {
    if (const std::optional<SealCommand> seal = find_seal(entry)) {
      cursor_.is_sealed = true;
      if (seal->may_lack_entries) {
        summary_.uncertain_ends.push_back(
            fmt::format("log {:016x}: {}, so records before entry {} may be missing", id.log.get_value(),
                        id.number == 0 ? "its directory was damaged, copied or restored"
                                       : "a quorum of its group has lost its disks",
                        index));
      }
    }
    if (entry.is_unconfirmed()) {
      return summary_.uncertain_ends.push_back(fmt::format(
          "log {:016x}: entry {} is unconfirmed, because a quorum of its group has lost its disks",
          id.log.get_value(), index));
    }
    const std::string_view node_name =
        log.owner_name ? std::string_view(*log.owner_name) : std::string_view();
    visit_entry_records(entry, [&](std::uint64_t, const Record& record) {
      const auto* delivery = std::get_if<DeliveryRecord>(&record);
      if (delivery == nullptr) return;
      ++summary_.record_count;
      callback_({*delivery, id.log, entry.time, node_name, id.number, index});
    });
  }

  void skip_gap(const StoredLog& log, std::uint64_t end_index) {
    const std::uint64_t index = cursor_.index;
    const bool is_listed = !cursor_.ranges.empty();
    const bool was_removed = is_listed && std::ranges::all_of(cursor_.ranges, is_removed_chunk);
    // An archive should have every expired entry after its first.
    if (index < log.floor && !cursor_.has_archived_entry && !is_listed) {
      summary_.is_prefix_removed = true;
      cursor_.index = std::min(end_index, log.floor);
      return;
    }
    cursor_.index = end_index;
    const std::string entries =
        fmt::format("log {:016x}: entries [{}, {})", log.log.get_value(), index, end_index);
    if (was_removed) {
      summary_.uncertain_ends.push_back(entries + " were removed during the read, so read again");
    } else if (is_limited_to_own_logs_ && is_directory_intact_ && !log.is_unreplicated && !is_listed &&
               index >= log.floor) {
      summary_.uncertain_ends.push_back(entries + " are not on this disk until repair copies them");
    } else {
      summary_.damage.push_back(entries + " are corrupt or missing");
    }
  }

  static bool is_removed_chunk(const StoredRange& stored) {
    const auto* file = std::get_if<StoredRange::ChunkFile>(&stored.source);
    return file != nullptr && !file->reader && !file->file_system->open_file(file->name) &&
           !file->file_system->open_file(file->name + std::string(kDamagedChunkSuffix));
  }

  // Returns whether the log is known to have no further record yet.
  bool report_open_end(const StoredLog& log) {
    if (log.staleness_warning) summary_.uncertain_ends.push_back(*log.staleness_warning);
    // Without a name, nothing but its floor is left.
    if (log.is_live || log.is_complete || !log.owner_name) return !log.staleness_warning;
    const std::uint64_t id = log.log.get_value();
    if (logs_.has_undecided_records(log, cursor_.index)) {
      summary_.uncertain_ends.push_back(
          fmt::format("log {:016x}: only its group knows whether its last records are committed", id));
    } else if (!log.is_unreplicated || !log.staleness_warning) {
      // A reader of several directories chooses them, and may have every member's.
      (is_limited_to_own_logs_ ? summary_.uncertain_ends : summary_.warnings)
          .push_back(fmt::format("log {:016x} is not sealed, so other {} may hold later records", id,
                                 log.is_unreplicated ? "copies" : "members"));
    }
    return false;
  }

  const bool is_limited_to_own_logs_;
  const ReplayCallback& callback_;
  ReplaySummary summary_;
  StoredLogs logs_;
  bool is_directory_intact_ = false;
  Cursor cursor_;
};

}  // namespace
}  // namespace storage

ReplaySummary replay_delivery_log(LogFileSystem& file_system, const ReplayCallback& callback) {
  return storage::Replay({&file_system}, /*is_limited_to_own_logs=*/true, callback).replay_logs();
}

ReplaySummary replay_delivery_log(const std::string& directory, const ReplayCallback& callback) {
  const auto file_system = make_posix_file_system(directory);
  const bool is_current = storage::wait_for_recorded_commits(*file_system);
  ReplaySummary summary = replay_delivery_log(*file_system, callback);
  if (!is_current) summary.uncertain_ends.emplace_back("the node's disk is behind its log");
  return summary;
}

ReplaySummary replay_cluster_logs(const std::vector<LogFileSystem*>& file_systems,
                                  const ReplayCallback& callback) {
  return storage::Replay(file_systems, /*is_limited_to_own_logs=*/false, callback).replay_logs();
}

ReplaySummary replay_cluster_logs(const std::vector<std::string>& directories,
                                  const ReplayCallback& callback) {
  std::vector<std::unique_ptr<LogFileSystem>> owners;
  std::vector<LogFileSystem*> file_systems;
  std::vector<std::string> lagging_directories;
  for (const std::string& directory : directories) {
    file_systems.push_back(owners.emplace_back(make_posix_file_system(directory)).get());
    if (!storage::wait_for_recorded_commits(*file_systems.back())) lagging_directories.push_back(directory);
  }
  ReplaySummary summary = replay_cluster_logs(file_systems, callback);
  for (const std::string& directory : lagging_directories)
    summary.warnings.push_back(fmt::format("the disk of {} is behind its log", directory));
  return summary;
}

}  // namespace hst
