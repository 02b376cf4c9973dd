#include "storage/journal/journal.h"

#include <fmt/core.h>

#include <algorithm>

#include "hst/error.h"

namespace hst::storage {
namespace journal {
namespace {

constexpr std::uint64_t kMinFileSize = 4 << 10;
// Three of them hold the header copies and the end of a use.
constexpr std::uint64_t kMinFileBlockCount = 8;
constexpr std::uint64_t kMaxFileSize = 1 << 30;
constexpr Duration kMaintenanceInterval = std::chrono::seconds{1};
// Between the parts of a new file that is ahead of the commits. A part occupies the CPU or the disk for about
// 1 ms, so filling then takes a twentieth of them.
constexpr Duration kFillPause = std::chrono::milliseconds{20};
// About a second of back-to-back syncs on a fast disk.
constexpr std::size_t kMaxSyncDurationCount = 8192;
// Replication stops feeding a slow disk much earlier. This bounds what it appends regardless, such as
// commits.
constexpr std::uint64_t kMaxQueuedSize = std::uint64_t{1} << 30;
// Each use repeats them, in about 15 bytes each.
constexpr std::size_t kMaxProcessCount = 256;

// The journal needs several files, so one must be a small part of `retention_size`.
std::uint64_t select_max_file_size(const DeliveryLogConfig& config, std::uint64_t block_size) {
  return std::max(std::min(config.retention_size / 16, config.segment_size), kMinFileBlockCount * block_size);
}

DiskHistory extend_history(DiskHistory history, Incarnation process) {
  history.add_process(process);
  history.forget_old_processes(kMaxProcessCount);
  return history;
}

}  // namespace
}  // namespace journal

void validate_storage_config(const DeliveryLogConfig& config) {
  if (config.segment_size < journal::kMinFileSize || config.segment_size > journal::kMaxFileSize) {
    throw Error(
        ErrorKind::kInvalidArgument,
        fmt::format("delivery log: segment_size={} must be between 4 KiB and 1 GiB", config.segment_size));
  }
  if (config.retention_size == 0 || config.retention_age <= Duration::zero()) {
    throw Error(ErrorKind::kInvalidArgument,
                fmt::format("delivery log: retention_size={} and retention_age={}ns must be positive",
                            config.retention_size, config.retention_age.count()));
  }
}

Journal::Workers::~Workers() {
  sync->stop_steps();
  maintenance->stop_steps();
}

Journal::Journal(LogFileSystem& file_system, const DeliveryLogConfig& config,
                 const RecoveredJournal& recovered, JournalContext context)
    : file_system_(file_system),
      context_(std::move(context)),
      max_file_size_(journal::select_max_file_size(config, file_system.get_block_size())),
      incarnation_(std::max<std::uint64_t>(file_system.generate_random(), 1)),
      history_(journal::extend_history(recovered.history, incarnation_)),
      pool_(file_system, incarnation_, recovered, max_file_size_),
      writer_(file_system, pool_, recovered, history_, context_.node_name),
      sync_durations_(journal::kMaxSyncDurationCount),
      workers_{create_sync_worker(config),
               file_system.create_worker(bind_step(&Journal::run_maintenance_step))} {
  push_batch(Urgency::kImmediate);
  flush_items();
  workers_.maintenance->wait_until_idle();
  throw_if_failed();
}

std::unique_ptr<LogWorker> Journal::create_sync_worker(const DeliveryLogConfig& config) {
  const LogWorker::Step step = bind_step(&Journal::run_sync_step);
  std::unique_ptr<CommitWorker> worker =
      config.commit_worker_factory ? config.commit_worker_factory(step) : nullptr;
  if (!worker) return file_system_.create_worker(step);
  writer_.set_commit_worker(*worker);
  return worker;
}

LogWorker::Step Journal::bind_step(Duration (Journal::*step)()) {
  return [this, step] {
    try {
      if (!has_failed_) return (this->*step)();
    } catch (const Error& error) {
      record_failure(error.what());
    }
    return Duration::max();
  };
}

std::uint64_t Journal::submit_items(Urgency urgency) {
  if (open_items_.empty()) return submitted_position_;
  if (queue_.get_size() > journal::kMaxQueuedSize) {
    record_failure(fmt::format("delivery log: more than {} bytes are waiting for a sync in {}",
                               journal::kMaxQueuedSize, file_system_.get_path()));
  }
  if (!has_failed_ && !is_closed_) return push_batch(urgency);
  open_items_.clear();
  return submitted_position_ = UINT64_MAX;
}

std::uint64_t Journal::push_batch(Urgency urgency) {
  const journal::BatchQueue::Submission submission = queue_.push_batch(open_items_, urgency);
  if (submission.requires_wake) workers_.sync->wake();
  return submitted_position_ = submission.end_position;
}

void Journal::flush_items() {
  submit_items(Urgency::kImmediate);
  if (queue_.expedite_batches().requires_wake) workers_.sync->wake();
  while (true) {
    workers_.sync->wait_until_idle();
    if (durable_position_ >= submitted_position_ || has_failed_ || is_closed_) return;
    workers_.maintenance->wait_until_idle();  // The sync worker awaits a file.
  }
}

void Journal::close() {
  append_item(journal::CloseItem{});
  flush_items();
  is_closed_ = true;
}

void Journal::record_failure(std::string message) {
  {
    const std::lock_guard lock(failure_mutex_);
    if (has_failed_) return;
    failure_ = std::move(message);
    has_failed_ = true;
  }
  context_.failure_callback();
  context_.progress_callback();
}

void Journal::throw_if_failed() const {
  if (has_failed_) throw Error(ErrorKind::kStorage, failure_);
}

LogStatistics Journal::get_statistics() const {
  const SystemTime now = file_system_.get_time();
  return {.sync_count = durable_position_,
          .current_sync_duration =
              has_failed_ ? Duration::zero() : now - std::min(now, commit_start_time_.load()),
          .retained_size = pool_.get_total_size(),
          .available_size = available_size_};
}

std::optional<RunningCommit> Journal::find_running_commit() const {
  // The size is read first, so that a long commit's position never gets its successor's size.
  const std::uint64_t write_size = commit_write_size_;
  if (write_size == 0 || has_failed_) return std::nullopt;
  return RunningCommit{durable_position_, write_size};
}

Duration Journal::run_sync_step() {
  using StepResult = journal::BatchWriter::StepResult;
  while (true) {
    if (current_batch_) {
      const StepResult result = writer_.advance_commit(*current_batch_);
      if (result == StepResult::kSyncNeeded) return Duration::zero();
      if (result == StepResult::kFileNeeded) {
        commit_write_size_ = current_batch_->size() + pool_.get_next_file_size();
        workers_.maintenance->wake();
        return Duration::max();
      }
      finish_commit();
    }
    auto next = queue_.pop_batch(std::exchange(current_batch_, std::nullopt));
    if (const auto* delay = std::get_if<Duration>(&next)) return *delay;
    current_batch_ = std::move(std::get<Bytes>(next));
    commit_start_time_ = file_system_.get_time();
    commit_write_size_ = sizeof(journal::BatchPrefix) + current_batch_->size();
  }
}

void Journal::finish_commit() {
  const Duration duration = file_system_.get_time() - commit_start_time_.exchange(SystemTime::max());
  sync_durations_.add_value(std::max(duration, Duration::zero()));
  commit_write_size_ = 0;
  if (writer_.has_new_use()) {
    for (const GenerationId id : writer_.list_sparse_generations()) rewrite_requests_.add_value(id);
    workers_.maintenance->wake();
  }
  ++durable_position_;
  context_.progress_callback();
}

Duration Journal::run_maintenance_step() {
  using StepResult = journal::FilePool::StepResult;
  const StepResult result = pool_.run_step();
  if (result == StepResult::kWaitEnded) workers_.sync->wake();
  available_size_ = file_system_.get_available_size();
  if (result == StepResult::kAhead) return journal::kFillPause;
  return result == StepResult::kSyncNeeded ? Duration::zero() : journal::kMaintenanceInterval;
}

}  // namespace hst::storage
