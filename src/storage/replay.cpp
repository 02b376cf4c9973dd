#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "hst/delivery_log.h"
#include "hst/error.h"
#include "storage/entry_replayer.h"
#include "storage/expiry_mark.h"
#include "storage/live_writer.h"
#include "storage/log_scanner.h"

namespace hst {
namespace storage {
namespace {

std::vector<std::uint64_t> list_all_segments(const LogFileSystem& file_system) {
  std::vector<std::string> names = file_system.list_files();
  std::ranges::move(file_system.list_archived_files(), std::back_inserter(names));
  std::vector<std::uint64_t> numbers = parse_segment_numbers(names);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  return numbers;
}

// It changes when retention removes the first segment, or entries of an own log from a later one.
std::pair<std::uint64_t, std::uint64_t> read_expiry_progress(LogFileSystem& file_system) {
  const std::vector<std::uint64_t> numbers = list_all_segments(file_system);
  if (numbers.empty()) return {};
  Catalog catalog;
  if (file_system.is_locked()) {
    scan_log(file_system, std::span(numbers).last(std::min(numbers.size(), kWritableSegmentCount)),
             /*is_live=*/true,
             [&](const SegmentHeader& segment, const Batch& batch) { catalog.apply_batch(segment, batch); });
  }
  std::uint64_t expired_count = 0;
  for (const LogDescription& log : catalog.list_logs())
    expired_count += log.is_own && log.is_replicated() ? log.expired_index : 0;
  return {numbers.front(), expired_count};
}

// Whether `batch` was written without replication, and follows another batch. A replicated log names its
// missing entries instead.
bool has_unreplicated_prefix(const Batch& batch) {
  if (batch.header.kind != BatchKind::kIncarnationStart) return !has_items(batch.header.kind);
  return load_value<Predecessor>(batch.body).incarnation != Incarnation{};
}

// Whether a process has started on a disk that was empty, or whose log did not end at `scanned_end`.
bool is_start_of_other_history(const Batch& batch, const Predecessor& scanned_end) {
  if (!is_incarnation_start(batch.header.kind)) return false;
  const auto [incarnation, end_position] = load_value<Predecessor>(batch.body);
  if (batch.header.kind != BatchKind::kReplicatedStart) return incarnation == Incarnation{};
  return incarnation != scanned_end.incarnation || end_position != scanned_end.end_position;
}

// The incarnation and position of the batch that follows `batch` on its disk.
Predecessor find_batch_end(const SegmentHeader& segment, const Batch& batch) {
  const BatchKind kind = batch.header.kind;
  const bool has_position =
      kind != BatchKind::kSegmentEnd && kind != BatchKind::kEntries && kind != BatchKind::kTable;
  return {segment.incarnation, batch.header.position + (has_position ? 1 : 0)};
}

// Whether batches are missing between `scanned_end` and `batch`, which starts no process.
bool follows_gap(const SegmentHeader& segment, const Batch& batch, const Predecessor& scanned_end) {
  return has_items(batch.header.kind) && !is_incarnation_start(batch.header.kind) &&
         (segment.incarnation != scanned_end.incarnation ||
          batch.header.position != scanned_end.end_position);
}

class Replay {
 public:
  explicit Replay(const ReplayCallback& callback) : callback_(callback), replayer_(callback, summary_) {}

  // It passes records on during the scan, while their segment is still cached and retained.
  ReplaySummary replay_own_logs(LogFileSystem& file_system) {
    is_limited_to_own_logs_ = true;
    const auto expiry_progress = read_expiry_progress(file_system);
    scan_directory(file_system, [&](const SegmentHeader& segment, const Batch& batch) {
      if (batch.header.kind == BatchKind::kIncarnationStart) {
        for (const LogDescription& log : list_logs()) replayer_.replay_remainder(log);
      } else if (batch.header.kind == BatchKind::kSegmentEnd) {
        for (const LogDescription& log : list_logs()) {
          // An archive's later segments may be from a disk to which repair has copied the expired entries.
          if (!replayer_.replay_prefix(log, /*skips_expired_entries=*/!file_system.has_archive())) break;
        }
      }
      if (batch.header.kind == BatchKind::kRecords) scanned_logs_.insert(segment.incarnation);
      visit_records(batch, [&](const DeliveryRecord& record) {
        ++summary_.record_count;
        callback_({record, segment.incarnation, batch.header.time, {}, 0, batch.header.position});
      });
    });
    ReplaySummary summary = finish_logs();
    std::vector<std::string> gaps = summary.damage;
    std::ranges::copy(replayer_.get_expired_gaps(), std::back_inserter(gaps));
    if (gaps.empty() || read_expiry_progress(file_system) == expiry_progress) return summary;
    summary.damage.clear();
    for (const std::string& gap : gaps)
      summary.uncertain_ends.push_back("retention removed segments during the read, so read again: " + gap);
    return summary;
  }

  ReplaySummary replay_all_logs(const std::vector<LogFileSystem*>& file_systems) {
    for (LogFileSystem* file_system : file_systems)
      scan_directory(*file_system, [](const auto&, const auto&) {});
    return finish_logs();
  }

 private:
  void scan_directory(LogFileSystem& file_system, const BatchCallback& callback) {
    // A writer that takes the lock after this test writes only to segments that are not in the earlier
    // listing.
    const std::vector<std::uint64_t> numbers = list_all_segments(file_system);
    // Retention stores its mark before it removes a segment.
    const std::optional<ExpiryMark> expiry_mark = find_expiry_mark(file_system);
    const std::uint64_t max_expired_number = expiry_mark ? expiry_mark->segment_number : UINT64_MAX;
    const bool is_live = file_system.is_locked();
    try {
      if (!is_live) sync_last_segments(file_system, numbers);
    } catch (const Error& error) {
      summary_.warnings.emplace_back(error.what());  // As on some read-only file systems.
    }
    ReplaySource* source = nullptr;
    Catalog* catalog = nullptr;
    const auto start_catalog = [&] {
      if (catalog != nullptr) catalog->remove_missing_segments(numbers);
      source = &replayer_.add_source(file_system);
      catalog = &source->get_catalog();
      if (expiry_mark) catalog->set_max_expired_number(max_expired_number);
    };
    start_catalog();
    bool is_first_batch = true;
    bool has_gap = false;
    Predecessor scanned_end;
    LogSummary log =
        scan_log(file_system, numbers, is_live, [&](const SegmentHeader& segment, const Batch& batch) {
          // A checkpoint drops the generations whose release is in the missing batches, as on a replaced
          // disk.
          has_gap |= !is_first_batch && follows_gap(segment, batch, scanned_end);
          const bool is_checkpoint =
              has_items(batch.header.kind) && batch.offset == segment.get_first_batch_offset();
          if ((has_gap && is_checkpoint) ||
              (!is_first_batch && is_start_of_other_history(batch, scanned_end))) {
            start_catalog();
            has_gap = false;
          }
          scanned_end = find_batch_end(segment, batch);
          source->apply_batch(segment, batch);
          // The first checkpoint refers to segments that have expired.
          if (std::exchange(is_first_batch, false)) {
            catalog->remove_missing_segments(numbers);
            if (segment.number - 1 > max_expired_number && has_unreplicated_prefix(batch)) {
              summary_.damage.push_back(fmt::format("the segments from {} on and before {} are missing in {}",
                                                    get_segment_name(max_expired_number + 1),
                                                    get_segment_name(segment.number),
                                                    file_system.get_path()));
            }
          }
          callback(segment, batch);
        });
    catalog->remove_missing_segments(numbers);

    if (is_live && !log.incarnations.empty()) add_live_log(file_system, log.incarnations.back().incarnation);
    if (const PeerHistory history = catalog->get_peer_history();
        is_limited_to_own_logs_ && !history.pending_names.empty()) {
      summary_.uncertain_ends.push_back(fmt::format(
          "{} is new or restored and has not heard from {}, so earlier logs may be missing until repair "
          "copies them",
          file_system.get_path(), fmt::join(history.pending_names, ", ")));
    }
    summary_.is_prefix_removed |= log.is_prefix_removed && max_expired_number > 0;
    std::ranges::move(log.damage, std::back_inserter(summary_.damage));
    replaced_disk_damage_count_ += log.replaced_disk_damage_count;
    for (const IncarnationSummary& incarnation : log.incarnations) {
      if (incarnation.is_complete) complete_incarnations_.insert(incarnation.incarnation);
    }
    stale_ends_.insert(log.staleness_warnings.begin(), log.staleness_warnings.end());
    if (log.is_copy) {
      summary_.warnings.push_back(
          fmt::format("{} is a copy, and lacks whatever its node has written since", file_system.get_path()));
    }
  }

  void add_live_log(LogFileSystem& file_system, Incarnation log) {
    live_logs_.insert(log);
    if (!is_directory_abandoned(file_system)) return;
    stale_ends_[log] =
        fmt::format("log {:016x}: its node cannot write to {}, and continues on the other members",
                    log.get_value(), file_system.get_path());
  }

  std::vector<LogDescription> list_logs() const {
    std::vector<LogDescription> logs = replayer_.list_logs();
    if (!is_limited_to_own_logs_) return logs;
    std::erase_if(logs, [&](const LogDescription& log) {
      return !log.is_own || !log.is_replicated() || scanned_logs_.contains(log.log);
    });
    return logs;
  }

  ReplaySummary finish_logs() {
    summary_.has_own_log = std::ranges::any_of(replayer_.list_logs(), &LogDescription::is_own);
    const bool is_intact = is_limited_to_own_logs_ && summary_.damage.empty();
    bool has_all_ends = true;
    for (const LogDescription& log : list_logs()) {
      if (replayer_.replay_remainder(log, is_intact)) {
        stale_ends_.erase(log.log);
        continue;
      }
      if (log.is_replicated() && !live_logs_.contains(log.log)) report_open_end(log);
      has_all_ends = has_all_ends && complete_incarnations_.contains(log.log);
    }
    // Other disks can supply every entry of a replaced one. A node's own directory cannot show that, because
    // one of its logs may have expired whole.
    if (!is_limited_to_own_logs_ && has_all_ends && !summary_.is_prefix_removed &&
        summary_.damage.size() == replaced_disk_damage_count_) {
      for (const std::string& message : std::exchange(summary_.damage, {}))
        summary_.warnings.push_back("a disk was replaced, but no known log lacks an entry: " + message);
    }
    for (auto& [log, message] : stale_ends_) summary_.uncertain_ends.push_back(std::move(message));
    return std::move(summary_);
  }

  void report_open_end(const LogDescription& log) {
    if (replayer_.has_undecided_records(log)) {
      summary_.uncertain_ends.push_back(fmt::format(
          "log {:016x}: only its group knows whether its last records are committed", log.log.get_value()));
    } else {
      // A reader of several directories chooses them, and may have every member's.
      (is_limited_to_own_logs_ ? summary_.uncertain_ends : summary_.warnings)
          .push_back(fmt::format("log {:016x} is not sealed, so other members may hold later records",
                                 log.log.get_value()));
    }
  }

  const ReplayCallback& callback_;
  ReplaySummary summary_;
  EntryReplayer replayer_;
  bool is_limited_to_own_logs_ = false;
  std::set<Incarnation> scanned_logs_;  // Without replication. The scan itself passes their records on.
  std::set<Incarnation> live_logs_;
  std::set<Incarnation> complete_incarnations_;  // Their own segments are all present.
  std::size_t replaced_disk_damage_count_ = 0;
  std::map<Incarnation, std::string> stale_ends_;
};

}  // namespace
}  // namespace storage

ReplaySummary replay_delivery_log(LogFileSystem& file_system, const ReplayCallback& callback) {
  return storage::Replay(callback).replay_own_logs(file_system);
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
  return storage::Replay(callback).replay_all_logs(file_systems);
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
