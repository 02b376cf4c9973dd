#include "storage/physical_log.h"

#include <fmt/core.h>

#include <algorithm>

#include "hst/error.h"
#include "storage/live_writer.h"

namespace hst::storage {
namespace {

constexpr std::uint64_t kMinSegmentSize = 4 << 10;
// Three of them hold the header copies and the end marker.
constexpr std::uint64_t kMinSegmentBlockCount = 8;
constexpr std::uint64_t kMaxSegmentSize = 1 << 30;
constexpr Duration kMaintenanceInterval = std::chrono::seconds{1};
// Between the chunks of a spare that is ahead of the commits. A chunk occupies the CPU or the disk for about
// 1 ms, so prewriting then takes a twentieth of them.
constexpr Duration kPrewritePause = std::chrono::milliseconds{20};
// It exceeds the longest interval between the batches of a busy owner, so only a node that is almost idle
// syncs for lazy submissions.
constexpr Duration kLazyDelay = std::chrono::milliseconds{5};
// About a second of back-to-back syncs on a fast disk.
constexpr std::size_t kMaxSyncDurationCount = 8192;

// Retention removes whole segments, so one segment must be a small part of `retention_size`.
std::uint64_t select_max_segment_size(const DeliveryLogConfig& config, std::uint64_t block_size) {
  if (config.segment_size < kMinSegmentSize || config.segment_size > kMaxSegmentSize) {
    throw Error(
        ErrorKind::kInvalidArgument,
        fmt::format("delivery log: segment_size={} must be between 4 KiB and 1 GiB", config.segment_size));
  }
  if (config.retention_size == 0 || config.retention_age <= Duration::zero()) {
    throw Error(ErrorKind::kInvalidArgument,
                fmt::format("delivery log: retention_size={} and retention_age={}ns must be positive",
                            config.retention_size, config.retention_age.count()));
  }
  return std::max(std::min(config.retention_size / 4, config.segment_size),
                  kMinSegmentBlockCount * block_size);
}

// Only its log group can tell which entries of an open generation are committed. The first batch without
// replication would discard those, and the accounts and tombstones with them.
RecoveredLog recover_compatible_log(LogFileSystem& file_system, const DeliveryLogConfig& config,
                                    Catalog& catalog, bool is_replicated) {
  wait_for_orphaned_write(file_system);
  RecoveredLog recovered = recover_log(file_system, config, catalog);
  if (is_replicated || recovered.generations.empty()) return recovered;
  throw Error(
      ErrorKind::kInvalidArgument,
      fmt::format("delivery log: {} holds replicated logs, whose last orders and accounts a start with "
                  "one copy would discard. Set replica_count to at least 2, or use an empty directory",
                  file_system.get_path()));
}

}  // namespace

PhysicalLog::Workers::~Workers() {
  sync->stop_steps();
  maintenance->stop_steps();
  compaction->stop_steps();
}

PhysicalLog::PhysicalLog(LogFileSystem& file_system, const DeliveryLogConfig& config, const EntryCache* cache)
    : file_system_(file_system),
      max_segment_size_(select_max_segment_size(config, file_system.get_block_size())),
      data_kind_(cache ? BatchKind::kItems : BatchKind::kRecords),
      directory_lock_(file_system.lock_directory()),
      incarnation_(std::max<std::uint64_t>(file_system.generate_random(), 1)),
      recovered_(recover_compatible_log(file_system, config, catalog_, /*is_replicated=*/cache != nullptr)),
      retention_(file_system, catalog_, config, /*is_replicated=*/cache != nullptr,
                 recovered_.next_segment_number),
      preparer_(file_system, incarnation_, recovered_.next_segment_number, max_segment_size_),
      queue_(data_kind_, cache ? kLazyDelay : Duration::zero()),
      writer_(file_system, preparer_, catalog_, config.retention_age),
      compactor_(file_system, catalog_, retention_, config.uncompacted_size),
      sync_durations_(kMaxSyncDurationCount),
      source_(file_system, incarnation_, catalog_, retention_, recovered_.processes, cache,
              [this] { report_progress(); }),
      workers_{create_sync_worker(config),
               file_system.create_worker(bind_step(&PhysicalLog::run_maintenance_step)),
               file_system.create_worker(bind_step(&PhysicalLog::run_compaction_step))} {
  // Without replication, nothing could replace a damaged range.
  if (cache) scrubber_.emplace(file_system, catalog_, retention_, recovered_.last_unread_number);
  if (cache) first_scrub_time_ = file_system.get_time() + Scrubber::kPassInterval;
  start_incarnation();
}

std::unique_ptr<LogWorker> PhysicalLog::create_sync_worker(const DeliveryLogConfig& config) {
  const LogWorker::Step step = bind_step(&PhysicalLog::run_sync_step);
  std::unique_ptr<CommitWorker> worker =
      config.commit_worker_factory ? config.commit_worker_factory(step) : nullptr;
  if (!worker) return file_system_.create_worker(step);
  writer_.set_commit_worker(*worker);
  return worker;
}

LogWorker::Step PhysicalLog::bind_step(Duration (PhysicalLog::*step)()) {
  return [this, step] {
    try {
      if (!has_failed_) return (this->*step)();
    } catch (const Error& error) {
      record_failure(error.what());
    }
    return Duration::max();
  };
}

void PhysicalLog::start_incarnation() {
  file_system_.remove_file(SegmentCompaction::kFileName);  // Retention can start the next compaction.
  recovered_.history.add_process(incarnation_);
  recovered_.processes.add_predecessor(recovered_.predecessor);
  for (const SegmentSummary& segment : std::exchange(recovered_.segments, {}))
    retention_.add_finished_segment(segment);
  for (const RecoveredGeneration& generation : recovered_.generations) {
    if (!generation.entries.empty() && generation.entries.front().kind == kSnapshotEntryKind)
      set_snapshot_size(generation.id, generation.entries.front().data.size());
  }
  retention_.set_active_size(preparer_.get_first_segment_size());
  free_space_for_start();
  BatchBuffer buffer;
  buffer.append_bytes(view_value(recovered_.predecessor));
  submit_batch(data_kind_ == BatchKind::kItems ? BatchKind::kReplicatedStart : BatchKind::kIncarnationStart,
               buffer, Urgency::kImmediate);
  flush_batches();
  throw_if_failed();

  // Only now: until the verdict on the predecessor is durable, a spare is evidence of the segments before it.
  for (const std::uint64_t number : recovered_.unused_segment_numbers)
    file_system_.remove_file(get_segment_name(number));
  preparer_.request_spare();
  workers_.maintenance->wake();
  workers_.maintenance->wait_until_idle();
  throw_if_failed();
  if (compactor_.may_have_work() || recovered_.last_unread_number > 0) workers_.compaction->wake();
}

// Lowering the retention settings lets a node start on a full disk.
void PhysicalLog::free_space_for_start() {
  // With one copy, retention waits for nothing. An archive is on the same disk.
  if (data_kind_ != BatchKind::kItems || file_system_.has_archive()) return;
  // The active segment, its spare and a compaction, with which retention can continue in its usual order.
  std::uint64_t required_size = 3 * max_segment_size_;
  // Retention waits until the open generations are written again, each in one batch.
  for (const RecoveredGeneration& generation : recovered_.generations) {
    for (const Entry& entry : generation.entries) required_size += sizeof(Entry) + entry.data.size();
  }
  // The first segment, its spare of four times that size, and small files.
  const std::uint64_t start_size = 8 * preparer_.get_first_segment_size();
  if (file_system_.get_available_size() >= std::max(required_size, start_size)) return;
  for (const SegmentSummary& segment : retention_.free_space(required_size))
    expired_segments_.add_value(segment);
}

std::uint64_t PhysicalLog::submit_batch(BatchKind kind, BatchBuffer& buffer, Urgency urgency) {
  const BatchQueue::Submission submission = queue_.push_batch(kind, buffer, urgency);
  if (submission.requires_wake) workers_.sync->wake();
  return submission.end_position;
}

void PhysicalLog::flush_batches() {
  const BatchQueue::Submission submission = queue_.expedite_batches();
  if (submission.requires_wake) workers_.sync->wake();
  while (true) {
    workers_.sync->wait_until_idle();
    if (durable_position_ >= submission.end_position || has_failed_) return;
    workers_.maintenance->wait_until_idle();  // The sync worker awaits a spare.
  }
}

void PhysicalLog::set_progress_callback(std::function<void()> callback) {
  const std::lock_guard lock(progress_mutex_);
  progress_callback_ = std::move(callback);
}

void PhysicalLog::report_progress() {
  const std::lock_guard lock(progress_mutex_);
  if (progress_callback_) progress_callback_();
}

void PhysicalLog::record_failure(std::string message) {
  {
    const std::lock_guard lock(progress_mutex_);
    if (has_failed_) return;
    failure_ = std::move(message);
    has_failed_ = true;
  }
  if (data_kind_ == BatchKind::kItems) abandon_directory(*directory_lock_);
  report_progress();
}

void PhysicalLog::throw_if_failed() const {
  if (has_failed_) throw Error(ErrorKind::kStorage, failure_);
}

std::map<Incarnation, DeliveryIndex>& PhysicalLog::update_indexes() {
  for (const SegmentSummary& segment : expired_segments_.take_values()) {
    const auto entry = recovered_.indexes.find(segment.incarnation);
    if (entry == recovered_.indexes.end()) continue;
    entry->second.remove_prefix(segment.end_position);
    if (entry->second.is_empty() && segment.incarnation != incarnation_) recovered_.indexes.erase(entry);
  }
  return recovered_.indexes;
}

DeliveryAnswer PhysicalLog::find_delivery(const OwnershipId& ownership,
                                          DeliveryStore::ObservedPositions positions) {
  auto& indexes = update_indexes();
  const auto entry = indexes.find(ownership.incarnation);
  if (entry == indexes.end()) return {DeliveryState::kUnknown};
  return entry->second.find_delivery(ownership, positions);
}

bool PhysicalLog::reserve_index_space(std::uint64_t size) {
  retention_.set_index_size(size);
  if (retention_.has_excess_segments()) workers_.maintenance->wake();
  return !retention_.has_excess_segments();
}

LogStatistics PhysicalLog::get_statistics() const {
  const SystemTime now = file_system_.get_time();
  return {.sync_count = durable_position_,
          .current_sync_duration =
              has_failed_ ? Duration::zero() : now - std::min(now, commit_start_time_.load()),
          .retained_size = retention_.get_retained_size(),
          .available_size = available_size_};
}

std::optional<RunningCommit> PhysicalLog::find_running_commit() const {
  // The size is read first, so that a long commit's position never gets its successor's size.
  const std::uint64_t write_size = commit_write_size_;
  if (write_size == 0 || has_failed_) return std::nullopt;
  return RunningCommit{durable_position_, write_size};
}

Duration PhysicalLog::run_sync_step() {
  while (true) {
    if (current_batch_) {
      const SegmentWriter::StepResult result = writer_.advance_commit(*current_batch_);
      if (result == SegmentWriter::StepResult::kSyncNeeded) return Duration::zero();
      if (result == SegmentWriter::StepResult::kSpareNeeded) {
        commit_write_size_ = current_batch_->buffer.get_size() + preparer_.get_spare_size();
        workers_.maintenance->wake();
        return Duration::max();
      }
      finish_commit();
    }
    auto next = queue_.pop_batch(std::exchange(current_batch_, std::nullopt));
    if (auto* batch = std::get_if<PendingBatch>(&next)) {
      current_batch_ = std::move(*batch);
      commit_start_time_ = file_system_.get_time();
      commit_write_size_ = current_batch_->buffer.get_size();
      continue;
    }
    const Duration time_to_rotation = writer_.get_time_to_rotation();
    if (time_to_rotation > Duration::zero()) return std::min(std::get<Duration>(next), time_to_rotation);
    // Retention removes only finished segments, so an idle log finishes its own with an empty batch.
    BatchBuffer empty_buffer;
    queue_.push_batch(data_kind_, empty_buffer, Urgency::kImmediate);
  }
}

void PhysicalLog::finish_commit() {
  const Duration duration = file_system_.get_time() - commit_start_time_.exchange(SystemTime::max());
  sync_durations_.add_value(std::max(duration, Duration::zero()));
  commit_write_size_ = 0;
  if (++durable_position_ == expiry_position_) workers_.maintenance->wake();
  report_progress();
  if (const std::optional<SegmentSummary> segment = writer_.take_finished_segment()) {
    retention_.set_active_size(writer_.get_segment_size());
    retention_.add_finished_segment(*segment);
    preparer_.request_spare();
    workers_.maintenance->wake();
    if (compactor_.may_have_work()) workers_.compaction->wake();
  }
}

Duration PhysicalLog::run_maintenance_step() {
  preparer_.accept_request();
  apply_retention();
  // A small log has not started the compaction worker yet.
  if (first_scrub_time_ && file_system_.get_time() >= *first_scrub_time_) {
    first_scrub_time_.reset();
    workers_.compaction->wake();
  }
  // The output of the compaction that retention waits for takes the spare's space.
  if (!advance_shrinking() && !preparer_.is_spare_awaited()) return kPrewritePause;
  const SegmentPreparer::StepResult result = preparer_.run_step();
  if (result == SegmentPreparer::StepResult::kWaitEnded) workers_.sync->wake();
  available_size_ = file_system_.get_available_size();
  if (result == SegmentPreparer::StepResult::kAhead) return kPrewritePause;
  return result == SegmentPreparer::StepResult::kSyncNeeded ? Duration::zero() : kMaintenanceInterval;
}

// Compaction pauses for as long as it has run, so it takes at most half of the disk and of one CPU.
Duration PhysicalLog::run_compaction_step() {
  const SystemTime start_time = file_system_.get_time();
  // Retention waits for these requests, so they get no pause.
  if (compactor_.has_shrink_requests()) {
    if (!compactor_.run_step()) return kMaintenanceInterval;
    if (!compactor_.has_shrink_requests()) workers_.maintenance->wake();
    return Duration{1};
  }
  if (compactor_.run_step())
    return std::clamp(file_system_.get_time() - start_time, Duration{1}, kMaintenanceInterval);
  return scrubber_ ? scrubber_->run_step() : Duration::max();
}

// Returns whether the space of the expired entries is free.
bool PhysicalLog::advance_shrinking() {
  if (!shrinkable_segments_.empty() && durable_position_ >= expiry_position_) {
    for (const SegmentSummary& segment : std::exchange(shrinkable_segments_, {}))
      compactor_.request_shrink(segment);
    workers_.compaction->wake();
  }
  return shrinkable_segments_.empty() && !compactor_.has_shrink_requests();
}

void PhysicalLog::apply_retention() {
  for (const GenerationId id : retention_.discard_deleted_segments()) rewrite_requests_.add_value(id);
  if (!advance_shrinking()) return;
  const Retention::Result result = retention_.expire_segments();
  if (!result.expired_prefixes.empty()) {
    BatchBuffer buffer;
    for (const LogItem& facts : result.expired_prefixes) buffer.append_item(facts);
    expiry_position_ = submit_batch(BatchKind::kItems, buffer, Urgency::kNormal);
  }
  shrinkable_segments_ = result.shrinkable_segments;
  advance_shrinking();
  for (const SegmentSummary& segment : result.expired_segments) expired_segments_.add_value(segment);
  if (result.blocking_generations.empty() ||
      std::exchange(blocked_segment_number_, result.blocked_segment_number) == result.blocked_segment_number)
    return;
  for (const GenerationId id : result.blocking_generations) rewrite_requests_.add_value(id);
  report_progress();
}

}  // namespace hst::storage
