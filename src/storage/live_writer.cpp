#include "storage/live_writer.h"

#include <thread>

#include "hst/error.h"
#include "storage/catalog.h"
#include "storage/log_scanner.h"

namespace hst::storage {
namespace {

// The lock on an abandoned directory's lock file starts here instead of at zero.
constexpr std::uint64_t kAbandonedLockOffset = 1;
constexpr Duration kPollInterval = std::chrono::milliseconds{5};

struct WriterProgress {
  std::uint64_t batch_position = 0;  // Of the last synced batch.
  bool is_syncing = false;
  LogDescription own_log;
};

// Empty unless a replicated node is writing.
std::optional<WriterProgress> read_writer_progress(LogFileSystem& file_system) {
  const std::vector<std::uint64_t> numbers = parse_segment_numbers(file_system.list_files());
  if (!file_system.is_locked() || is_directory_abandoned(file_system)) return std::nullopt;
  Catalog catalog;
  SegmentHeader last_segment;
  Batch last_batch;
  scan_log(file_system, std::span(numbers).last(std::min(numbers.size(), kWritableSegmentCount)),
           /*is_live=*/true, [&](const SegmentHeader& segment, const Batch& batch) {
             catalog.apply_batch(segment, batch);
             last_segment = segment;
             last_batch = {batch.header, batch.offset};
           });
  const auto file = file_system.open_file(get_segment_name(last_segment.number));
  for (const LogDescription& log : catalog.list_logs()) {
    if (!file || log.log != last_segment.incarnation || !log.is_replicated()) continue;
    BatchReader reader(*file, last_segment,
                       last_batch.offset + get_batch_size(last_segment, last_batch.header));
    return WriterProgress{last_batch.header.position, reader.read_batch().has_value(), log};
  }
  return std::nullopt;
}

}  // namespace

void abandon_directory(LogFile& directory_lock) {
  try {
    directory_lock.lock_suffix(kAbandonedLockOffset);
  } catch (const Error&) {
    // The caller is already reporting a failure of this file system.
  }
}

bool is_directory_abandoned(LogFileSystem& file_system) {
  const auto file = file_system.open_file(LogFileSystem::kLockFileName);
  return file && file->find_locked_suffix() == kAbandonedLockOffset;
}

void wait_for_orphaned_write(LogFileSystem& file_system) {
  const std::vector<std::uint64_t> numbers = parse_segment_numbers(file_system.list_files());
  for (const std::uint64_t number :
       std::span(numbers).last(std::min(numbers.size(), kWritableSegmentCount))) {
    const auto file = file_system.open_file(get_segment_name(number));
    while (file && file->find_locked_suffix()) std::this_thread::sleep_for(kPollInterval);
  }
}

bool wait_for_recorded_commits(LogFileSystem& file_system) {
  constexpr Duration kTimeout = std::chrono::seconds{1};
  std::optional<WriterProgress> progress = read_writer_progress(file_system);
  const auto wait_until = [&](const auto& condition) {
    const std::optional<WriterProgress> start = progress;
    const auto deadline = std::chrono::steady_clock::now() + kTimeout;
    // A read can take longer than kTimeout, so only one that starts after `deadline` shows a slow writer.
    for (bool is_last_read = false; progress && !condition(*start, *progress);
         progress = read_writer_progress(file_system)) {
      if (is_last_read) return false;
      std::this_thread::sleep_for(kPollInterval);
      is_last_read = std::chrono::steady_clock::now() > deadline;
    }
    return true;
  };
  // Acknowledged entries can be in the batch that is being synced, and in the one that waits for it.
  const auto has_entries = [](const WriterProgress& start, const WriterProgress& current) {
    return !current.is_syncing || current.batch_position >= start.batch_position + 2;
  };
  const auto has_commits = [](const WriterProgress& start, const WriterProgress& current) {
    return current.own_log.get_committed_index() >=
           std::min(start.own_log.appended_index, current.own_log.appended_index);
  };
  return wait_until(has_entries) && wait_until(has_commits);
}

}  // namespace hst::storage
