#include "hst/delivery_log.h"

#include <fmt/core.h>

#include <algorithm>

#include "hst/error.h"
#include "storage/chunk_expiry.h"
#include "storage/group_storage.h"
#include "storage/unrecorded_log.h"
#include "storage/unreplicated_logs.h"

namespace hst {

// Each submission is an entry. A worker ends old chunks and applies retention while the caller is idle, so a
// mutex guards the storage.
class DeliveryLog::Implementation {
 public:
  Implementation(LogFileSystem& file_system, const DeliveryLogConfig& config)
      : file_system_(file_system),
        config_(config),
        storage_(file_system, config, /*node_name=*/""),
        id_{storage_.get_incarnation(), 0},
        index_(file_system),
        worker_(file_system.create_worker([this] { return run_retention_step(); })) {
    for (const storage::RecoveredGeneration& generation : storage_.take_recovered_generations())
      earlier_logs_.push_back(generation.id.log);
    earlier_answers_.read_logs(storage_.get_chunks(), storage_.get_disk_history(), config.recovery_size);
    storage_.open_generation(id_, /*begin_index=*/0, {""});
    storage_.flush_journal();
    throw_if_failed();
    worker_->wake();
    worker_->wait_until_idle();
    const std::lock_guard lock(mutex_);
    storage_.flush_changes();
  }

  // Only for its functions that are thread-safe or constant.
  storage::GroupStorage& get_storage() { return storage_; }

  void append_record(const DeliveryRecord& record) {
    if (is_closed_) throw_if_stopped();
    if (record.begin_offset > record.end_offset || record.payload.size() > DeliveryRecord::kMaxPayloadSize) {
      throw Error(
          ErrorKind::kInvalidArgument,
          fmt::format("delivery log: invalid record: begin_offset={} end_offset={} payload_size={}",
                      record.begin_offset.get_value(), record.end_offset.get_value(), record.payload.size()));
    }
    if (open_data_.size() + record.payload.size() > storage_.get_journal_file_size() / 2) submit_batch();
    storage::encode_record(record, open_data_);
    open_records_.push_back({record.connection, record.epoch, record.begin_offset, record.end_offset});
  }

  // The index is updated after the hand-over, while the worker is already writing.
  std::uint64_t submit_batch() {
    const std::lock_guard lock(mutex_);
    throw_if_stopped();
    if (open_records_.empty()) return end_index_;
    const std::uint64_t index = end_index_++;
    storage::Entry entry{
        .position = end_index_, .data = std::exchange(open_data_, {}), .time = storage_.get_time()};
    storage_.append_entry(id_, index, view_entry(entry));
    storage_.mark_committed(id_, end_index_);
    unsynced_entries_.push_back({storage_.submit_changes(), std::move(entry)});
    for (const DeliveryRecord& record : open_records_) index_.add_record(record, index);
    open_records_.clear();
    poll_commits();
    evict_index_entries();
    return end_index_;
  }

  std::uint64_t poll_committed_position() {
    const std::lock_guard lock(mutex_);
    throw_if_failed();
    return poll_commits();
  }

  void flush_records() {
    submit_batch();
    const std::lock_guard lock(mutex_);
    storage_.flush_journal();
    // Otherwise a caller that flushes each batch could add entries faster than they are evicted.
    index_.wait_for_write();
    throw_if_failed();
    poll_commits();
    if (config_.retention_size == UINT64_MAX) return;
    // Likewise, it could write faster than chunks are stored and expire.
    storage_.flush_changes();
    poll_commits();
    storage_.flush_changes();
  }

  void close() {
    flush_records();
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    storage::seal_unreplicated_log(
        storage_, id_.log,
        storage::make_seal_entry(end_index_, /*may_lack_entries=*/false, storage_.get_time()));
    storage_.close_journal();
    throw_if_failed();
  }

  DeliveryAnswer find_delivery(const OwnershipId& ownership, ObservedPositions positions) {
    const std::lock_guard lock(mutex_);
    const std::uint64_t committed_position = poll_commits();
    if (ownership.incarnation != id_.log) return earlier_answers_.find_delivery(ownership, positions);
    if (has_open_record(ownership)) return {DeliveryState::kPending};
    index_.set_end_position(committed_position);
    return index_.find_delivery(ownership, positions);
  }

  bool has_uncommitted_records() {
    const std::lock_guard lock(mutex_);
    return !open_records_.empty() || poll_commits() < end_index_;
  }

  LogStatistics get_statistics() {
    const std::lock_guard lock(mutex_);
    LogStatistics statistics = storage_.get_statistics();
    statistics.retained_size += index_.get_max_file_size();
    return statistics;
  }

 private:
  struct UnsyncedEntry {
    std::uint64_t durable_position = 0;  // Of the journal, once it is synced.
    storage::Entry entry;
  };

  bool has_open_record(const OwnershipId& ownership) const {
    return std::ranges::any_of(open_records_, [&](const DeliveryRecord& record) {
      return record.connection == ownership.connection && record.epoch == ownership.epoch;
    });
  }

  void throw_if_failed() const {
    if (const std::optional<std::string> failure = storage_.get_failure())
      throw Error(ErrorKind::kStorage, *failure);
  }

  void throw_if_stopped() const {
    throw_if_failed();
    if (is_closed_) throw Error(ErrorKind::kStorage, "delivery log: close() was called");
  }

  // Passes the synced entries to the chunks, and returns their end.
  std::uint64_t poll_commits() {
    storage::ChunkStore& chunks = storage_.get_chunks();
    while (!unsynced_entries_.empty() &&
           unsynced_entries_.front().durable_position <= storage_.get_durable_position()) {
      chunks.append_entry(id_, /*owner_name=*/"", end_index_ - unsynced_entries_.size(),
                          view_entry(unsynced_entries_.front().entry));
      unsynced_entries_.pop_front();
    }
    const std::uint64_t committed_index = end_index_ - unsynced_entries_.size();
    if (is_closed_) return committed_index;
    // No other holder must agree on a chunk's end, so it needs no mark.
    if (chunks.poll_mark(id_.log, committed_index)) chunks.close_log(id_.log);
    chunks.poll_results();
    const std::uint64_t required_index = std::min(chunks.get_required_index(id_.log), committed_index);
    if (required_index > released_index_) {
      released_index_ = required_index;
      storage_.release_entries(id_, released_index_);
      apply_retention();
    }
    return committed_index;
  }

  void apply_retention() {
    storage::ChunkStore& chunks = storage_.get_chunks();
    storage::expire_due_chunks(
        chunks, config_,
        {storage_.get_disk_history(), storage_.get_journal_size() + index_.get_max_file_size(),
         storage_.get_time()});
    index_.remove_prefix(chunks.get_floor(id_.log));
    earlier_answers_.remove_expired_entries(chunks);
    std::erase_if(earlier_logs_, [&](Incarnation log) {
      const bool has_expired = chunks.get_floor(log) > 0 && chunks.get_indexes(log).empty();
      if (has_expired) storage_.release_generation({log, storage::UnrecordedLog::kGeneration});
      return has_expired;
    });
  }

  Duration run_retention_step() {
    const std::lock_guard lock(mutex_);
    if (is_closed_) return Duration::max();
    poll_commits();
    apply_retention();
    return std::chrono::seconds{1};
  }

  void evict_index_entries() {
    index_.evict_idle_entries();
    if (!index_.is_write_stalled()) return;
    storage_.record_failure(fmt::format(
        "delivery log: a write to {}/{} has taken over {} s, and {} ownerships are waiting in memory",
        file_system_.get_path(), storage::IndexFile::kFileName, storage::DeliveryIndex::kWriteTimeout.count(),
        storage::DeliveryIndex::kMaxBacklogCount));
  }

  const LogFileSystem& file_system_;
  const DeliveryLogConfig config_;
  // The caller's own.
  Bytes open_data_;
  std::vector<DeliveryRecord> open_records_;  // Without payloads.

  std::mutex mutex_;
  storage::GroupStorage storage_;
  const storage::GenerationId id_;
  storage::DeliveryIndex index_;
  storage::UnreplicatedAnswers earlier_answers_;
  std::vector<Incarnation> earlier_logs_;  // Those with an UnrecordedLog.
  std::deque<UnsyncedEntry> unsynced_entries_;
  std::uint64_t end_index_ = 0;
  std::uint64_t released_index_ = 0;
  bool is_closed_ = false;                   // Only the caller changes it.
  const std::unique_ptr<LogWorker> worker_;  // Last, so that it stops first.
};

DeliveryLog::DeliveryLog(const std::string& directory, const DeliveryLogConfig& config)
    : owned_file_system_(make_posix_file_system(directory, config.archive_directory)),
      implementation_(std::make_unique<Implementation>(*owned_file_system_, config)) {}
DeliveryLog::DeliveryLog(LogFileSystem& file_system, const DeliveryLogConfig& config)
    : implementation_(std::make_unique<Implementation>(file_system, config)) {}
DeliveryLog::~DeliveryLog() = default;

void DeliveryLog::flush_records() { implementation_->flush_records(); }
void DeliveryLog::close() { implementation_->close(); }
bool DeliveryLog::has_uncommitted_records() const { return implementation_->has_uncommitted_records(); }
LogStatistics DeliveryLog::get_statistics() const { return implementation_->get_statistics(); }
std::vector<Duration> DeliveryLog::take_sync_durations() {
  return implementation_->get_storage().take_sync_durations();
}
const std::vector<std::string>& DeliveryLog::get_recovery_warnings() const {
  return implementation_->get_storage().get_recovery_warnings();
}
Incarnation DeliveryLog::get_incarnation() const { return implementation_->get_storage().get_incarnation(); }
void DeliveryLog::append_record(const DeliveryRecord& record) { implementation_->append_record(record); }
std::uint64_t DeliveryLog::submit_batch() { return implementation_->submit_batch(); }
std::uint64_t DeliveryLog::poll_committed_position() { return implementation_->poll_committed_position(); }
void DeliveryLog::set_commit_callback(std::function<void()> callback) {
  implementation_->get_storage().set_progress_callback(std::move(callback));
}
DeliveryAnswer DeliveryLog::find_delivery(const OwnershipId& ownership, ObservedPositions positions) {
  return implementation_->find_delivery(ownership, positions);
}

}  // namespace hst
