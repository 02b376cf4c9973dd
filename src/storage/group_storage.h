// A node's log directory: the journal, in which the entries and votes of all its groups share each sync, and
// the chunks.
#pragma once

#include <optional>
#include <string>

#include "hst/delivery_log.h"
#include "storage/chunks/chunk_store.h"
#include "storage/journal/journal.h"

namespace hst::storage {

// Not thread-safe. Only the constructor, flush_changes(), close() and the destructor wait for the disk, and
// only the constructor throws. A crash, and the destructor too, keeps a prefix of the submissions, each
// whole.
class GroupStorage {
 public:
  // Locks, converts and recovers the directory, and makes a new incarnation durable. `file_system` must
  // outlive this object. `node_name` is empty for a DeliveryLog, which cannot open a directory with log
  // groups.
  GroupStorage(LogFileSystem& file_system, const DeliveryLogConfig& config, std::string node_name);

  Incarnation get_incarnation() const { return journal_.get_incarnation(); }
  const std::string& get_node_name() const { return node_name_; }
  // For BasicEntry::time.
  SystemTime get_time() const { return file_system_.get_time(); }
  // In ascending order of `id`. They remain open.
  std::vector<RecoveredGeneration> take_recovered_generations() { return std::exchange(generations_, {}); }
  // The parts of each log's last complete pass. A pass with an unreadable part is absent.
  std::map<Incarnation, std::vector<Bytes>> take_recovered_passes() {
    return std::exchange(recovered_passes_, {});
  }
  const std::vector<std::string>& get_recovery_warnings() const { return warnings_; }
  // As of the start of this process, which is its last.
  const DiskHistory& get_disk_history() const { return journal_.get_disk_history(); }

  // Precedes the other calls for `id`. The owner's node is the first of `member_names`.
  void open_generation(GenerationId id, std::uint64_t begin_index,
                       const std::vector<std::string>& member_names);
  // Replaces the generation's opaque state: members, term, vote. Each journal file repeats it, so it is
  // small.
  void save_state(GenerationId id, ByteView state);
  // Discards the generation's entries from `index` on, and appends a copy of `entry`. It leaves no gap.
  void append_entry(GenerationId id, std::uint64_t index, const EntryView& entry);
  // Recovery returns `id` from `end_index` on. Requires a mark_committed() for the entries before it.
  void release_entries(GenerationId id, std::uint64_t end_index);

  // A pass is a sequence of opaque parts. This discards an incomplete pass of `log`.
  void begin_pass(Incarnation log);
  void append_pass_part(Incarnation log, ByteView part);
  // The pass replaces the previous one of `log`.
  void end_pass(Incarnation log);
  void release_passes(Incarnation log);

  // Starts to sync the changes so far, and returns the durable position from which on they are durable.
  std::uint64_t submit_changes();

  // The next two need no submit_changes(). They share the next sync, or get their own after a short delay.
  // The entries of `id` before `end_index` are committed, and the generation is known to be part of its log.
  void mark_committed(GenerationId id, std::uint64_t end_index);
  // Recovery no longer returns `id`.
  void release_generation(GenerationId id);

  // Never decreases, and stops at a failure.
  std::uint64_t get_durable_position() const { return journal_.get_durable_position(); }
  // Set for good once a write or a sync has failed, or the unsynced changes have exceeded their bound. Later
  // changes are discarded. It is cheap while there is no failure.
  std::optional<std::string> get_failure() const;
  void record_failure(std::string message) { journal_.record_failure(std::move(message)); }
  // An open generation that keeps journal files from reuse. The caller appends its unreleased entries again,
  // in one submission, or releases them. If is_pass(), the caller writes a new pass. It is cheap while there
  // is none.
  std::optional<GenerationId> poll_rewrite_request();
  // Called on any thread when one of the functions above, or the chunk store, has a new result. An empty
  // `callback` ends the calls: none is running when this returns.
  void set_progress_callback(std::function<void()> callback);

  // Waits until all changes to the journal are durable, or have failed.
  void flush_journal() { journal_.flush_items(); }
  // For a clean stop: the same, also for the finished chunks.
  void flush_changes();
  // Like flush_journal(), as the last change. A copy of the directory is then known to be complete.
  void close_journal() { journal_.close(); }

  // Its retained_size is that of the journal and the chunks.
  LogStatistics get_statistics() const;
  std::uint64_t get_journal_size() const { return journal_.get_statistics().retained_size; }
  std::uint64_t get_journal_file_size() const { return journal_.get_max_file_size(); }
  std::optional<RunningCommit> find_running_commit() const { return journal_.find_running_commit(); }
  // The durations of the syncs since the previous call.
  std::vector<Duration> take_sync_durations() { return journal_.take_sync_durations(); }
  // The history of the logs. Its results cause the progress callback too.
  ChunkStore& get_chunks() { return chunks_; }

 private:
  struct Passes {
    std::optional<GenerationId> complete;
    std::optional<GenerationId> running;
    std::uint64_t part_count = 0;  // Of `running`.
  };

  RecoveredJournal recover_directory(const DeliveryLogConfig& config);
  const RecoveredJournal& prepare_chunks(const DeliveryLogConfig& config);
  void recover_pass(RecoveredGeneration pass);
  void release_pass(std::optional<GenerationId>& pass);
  void append_lazy_item(const auto& item);
  void report_progress();

  LogFileSystem& file_system_;
  const std::string node_name_;
  const std::unique_ptr<LogFile> directory_lock_;
  std::mutex progress_mutex_;
  std::function<void()> progress_callback_;
  std::vector<std::string> warnings_;
  RecoveredJournal recovered_;  // Empty after the constructor.
  ChunkStore chunks_;
  Journal journal_;
  std::vector<RecoveredGeneration> generations_;
  std::map<Incarnation, std::vector<Bytes>> recovered_passes_;
  std::map<Incarnation, Passes> passes_;
  std::uint64_t next_pass_number_ = GenerationId::kFirstPassNumber;
  std::vector<GenerationId> rewrite_requests_;
};

}  // namespace hst::storage
