#include "storage/live_writer.h"

#include <thread>

#include "hst/error.h"
#include "storage/journal/recovery.h"

namespace hst::storage {
namespace {

// The lock on an abandoned directory's lock file starts here instead of at zero.
constexpr std::uint64_t kAbandonedLockOffset = 1;
constexpr Duration kPollInterval = std::chrono::milliseconds{5};

struct WriterProgress {
  std::uint64_t batch_position = 0;  // Of the last synced batch.
  bool is_syncing = false;
  std::uint64_t end_index = 0;  // Of the node's own log.
  std::uint64_t commit_index = 0;
};

// Empty unless a replicated node is writing.
std::optional<WriterProgress> read_writer_progress(LogFileSystem& file_system) {
  if (!file_system.is_locked() || is_directory_abandoned(file_system)) return std::nullopt;
  const RecoveredJournal journal = read_journal(file_system, /*is_live=*/true);
  if (journal.node_name.empty()) return std::nullopt;
  const DiskHistory::Process& writer = journal.history.get_processes().back();
  WriterProgress progress{writer.end_position.value_or(0), journal.has_unsynced_batch};
  for (const RecoveredGeneration& generation : journal.generations) {
    if (generation.id.log != writer.incarnation || generation.id.is_pass()) continue;
    progress.end_index = std::max(progress.end_index, generation.begin_index + generation.entries.size());
    progress.commit_index = std::max(progress.commit_index, generation.commit_index);
  }
  return progress;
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
    return current.commit_index >= std::min(start.end_index, current.end_index);
  };
  return wait_until(has_entries) && wait_until(has_commits);
}

}  // namespace hst::storage
