#include "hst/delivery_log.h"

#include <fmt/core.h>

#include <deque>
#include <map>

#include "hst/error.h"
#include "storage/delivery_index.h"
#include "storage/posix_file_system.h"
#include "storage/segment_writer.h"

namespace hst {
namespace {

using storage::BatchBuffer;
using storage::BatchKind;
using storage::DeliveryIndex;
using storage::LogSummary;
using storage::SegmentSummary;

constexpr std::uint64_t kMinSegmentSize = 4 << 10;
constexpr std::uint64_t kMaxSegmentSize = 1 << 30;
// The active segment and at most one spare.
constexpr std::size_t kWritableSegmentCount = 2;

const DeliveryLogConfig& validate_config(const DeliveryLogConfig& config) {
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
  return config;
}

// Retention removes whole segments, so one segment must be a small part of `retention_size`.
std::uint64_t get_max_segment_size(const DeliveryLogConfig& config) {
  return std::clamp(config.retention_size / 4, kMinSegmentSize, config.segment_size);
}

std::uint64_t get_next_number(const std::vector<std::uint64_t>& numbers) {
  return numbers.empty() ? 1 : numbers.back() + 1;
}

}  // namespace

class DeliveryLog::Implementation {
 public:
  Implementation(LogFileSystem& file_system, const DeliveryLogConfig& config)
      : file_system_(file_system),
        config_(validate_config(config)),
        directory_lock_(file_system.lock_directory()),
        incarnation_(std::max<std::uint64_t>(file_system.generate_random(), 1)),
        current_index_(file_system) {
    const std::vector<std::uint64_t> numbers = storage::parse_segment_numbers(file_system_.list_files());
    const LogSummary log = recover_segments(skip_old_segments(numbers));

    // Before anything is written, so that lowering the retention settings lets a node start on a full disk.
    expire_segments(take_expired_segments());
    const auto archived_numbers = storage::parse_segment_numbers(file_system_.list_archived_files());
    writer_.emplace(file_system_, incarnation_,
                    std::max(get_next_number(numbers), get_next_number(archived_numbers)),
                    get_max_segment_size(config_));
    record_verdict(log);
    // Only now: until the verdict is durable, a spare is evidence of the segments that preceded it.
    for (const std::uint64_t number : log.unused_segment_numbers) {
      file_system_.remove_file(storage::get_segment_name(number));
    }
    writer_->start_preparing_spare(removal_task_);
  }

  void append(const DeliveryRecord& record) {
    throw_if_stopped();
    if (record.begin_offset > record.end_offset || record.payload.size() > DeliveryRecord::kMaxPayloadSize) {
      throw Error(
          ErrorKind::kInvalidArgument,
          fmt::format("delivery log: invalid record: begin_offset={} end_offset={} payload_size={}",
                      record.begin_offset.get_value(), record.end_offset.get_value(), record.payload.size()));
    }
    if (batch_.get_padded_size() + record.payload.size() > get_max_segment_size(config_)) commit();
    batch_.append_record(record);
    current_index_.add_record(record, get_position());
  }

  void commit() {
    throw_if_stopped();
    if (!batch_.is_empty()) commit_batch(BatchKind::kRecords);
    stop_on_failure([&] {
      if (!is_removal_running()) apply_retention();
      // The index file may grow only into space that retention has freed.
      if (!is_removal_running()) current_index_.evict_idle_entries();
    });
  }

  void close() {
    commit();
    commit_batch(BatchKind::kIncarnationEnd);
    stop_reason_ = std::make_exception_ptr(Error(ErrorKind::kStorage, "delivery log: close() was called"));
  }

  DeliveryAnswer find_delivery(const OwnershipId& ownership, ObservedPositions positions) {
    if (ownership.incarnation == incarnation_) return current_index_.find_delivery(ownership, positions);
    const auto entry = earlier_indexes_.find(ownership.incarnation);
    if (entry == earlier_indexes_.end()) return {DeliveryState::kUnknown};
    return entry->second.find_delivery(ownership, positions);
  }

  bool has_uncommitted_records() const { return !batch_.is_empty(); }
  std::uint64_t get_retained_size() const {
    return finished_size_ + current_index_.get_max_file_size() +
           (writer_ ? writer_->get_segment_size()
                    : storage::SegmentWriter::get_first_segment_size(get_max_segment_size(config_)));
  }
  const std::vector<std::string>& get_recovery_warnings() const { return recovery_warnings_; }
  Incarnation get_incarnation() const { return incarnation_; }
  std::uint64_t get_position() const { return writer_->get_position(); }

 private:
  // Returns the segments within recovery_size, and leaves the older ones to retention.
  std::span<const std::uint64_t> skip_old_segments(std::span<const std::uint64_t> numbers) {
    std::vector<FileStatus> statuses;
    std::uint64_t remaining_size = 0;
    for (const std::uint64_t number : numbers) {
      const auto file = file_system_.open_file(storage::get_segment_name(number));
      remaining_size += statuses.emplace_back(file ? file->get_status() : FileStatus{}).size;
    }
    const std::uint64_t unwritten_size = kWritableSegmentCount * config_.segment_size;  // At most.
    for (const FileStatus& status : statuses) {
      remaining_size -= status.size;
      if (remaining_size - std::min(remaining_size, unwritten_size) < config_.recovery_size ||
          numbers.size() <= kWritableSegmentCount)
        break;
      add_finished_segment(
          {.number = numbers.front(), .size = status.size, .last_write_time = status.change_time});
      numbers = numbers.subspan(1);
    }
    return numbers;
  }

  LogSummary recover_segments(std::span<const std::uint64_t> numbers) {
    // A killed process leaves unsynced sectors in its active segment. An answer may rest only on what the
    // device holds.
    for (const std::uint64_t number : numbers.last(std::min(numbers.size(), kWritableSegmentCount))) {
      if (const auto file = file_system_.open_file(storage::get_segment_name(number))) {
        file->sync_data();
        file->drop_cache();
      }
    }
    LogSummary log = storage::scan_log(file_system_, numbers, /*is_live=*/false,
                                       [&](const ReplayedRecord& record, std::uint64_t position) {
                                         earlier_indexes_[record.incarnation].add_record(record, position);
                                       });
    for (const storage::IncarnationSummary& summary : log.incarnations) {
      DeliveryIndex& index = earlier_indexes_[summary.incarnation];
      index.set_end_position(summary.end_position);
      index.remove_prefix(summary.first_position);
      if (!summary.is_complete) earlier_indexes_.erase(summary.incarnation);
    }
    // A first segment without batches is not a spare if its skipped predecessor has an end marker.
    if (!finished_segments_.empty() && std::erase(log.unused_segment_numbers, numbers.front()) > 0) {
      const FileStatus status =
          file_system_.open_file(storage::get_segment_name(numbers.front()))->get_status();
      add_finished_segment(
          {.number = numbers.front(), .size = status.size, .last_write_time = status.change_time});
    }
    for (const SegmentSummary& segment : log.segments) add_finished_segment(segment);
    recovery_warnings_ = log.damage;
    std::ranges::copy(log.staleness_warnings, std::back_inserter(recovery_warnings_));
    return log;
  }

  void record_verdict(const LogSummary& log) {
    storage::Predecessor predecessor;
    if (!log.incarnations.empty()) {
      const storage::IncarnationSummary& newest = log.incarnations.back();
      predecessor = {newest.incarnation, newest.is_complete ? newest.end_position : 0};
    }
    batch_.append_bytes(storage::view_value(predecessor));
    commit_batch(BatchKind::kIncarnationStart);
  }

  void commit_batch(BatchKind kind) {
    stop_on_failure([&] {
      const std::optional<SegmentSummary> finished_segment = writer_->commit_batch(kind, batch_);
      if (!finished_segment) return;
      add_finished_segment(*finished_segment);
      apply_retention();
      writer_->start_preparing_spare(removal_task_);
    });
    current_index_.set_end_position(get_position());
  }

  // The kernel reports a write-back error once, so a retried sync could succeed without storing anything.
  void stop_on_failure(const auto& operation) {
    try {
      operation();
    } catch (...) {
      stop_reason_ = std::current_exception();
      throw;
    }
  }

  void throw_if_stopped() const {
    if (stop_reason_) std::rethrow_exception(stop_reason_);
  }

  void add_finished_segment(const SegmentSummary& segment) {
    finished_segments_.push_back(segment);
    finished_size_ += segment.size;
  }

  bool is_oldest_segment_expired() const {
    return !finished_segments_.empty() &&
           (get_retained_size() > config_.retention_size ||
            file_system_.get_time() - finished_segments_.front().last_write_time > config_.retention_age);
  }

  bool is_removal_running() const {
    return removal_task_.valid() && removal_task_.wait_for(Duration::zero()) != std::future_status::ready;
  }

  void apply_retention() {
    if (!is_oldest_segment_expired()) return;
    if (removal_task_.valid()) removal_task_.get();
    removal_task_ =
        file_system_.start_task([this, numbers = take_expired_segments()] { expire_segments(numbers); });
  }

  std::vector<std::uint64_t> take_expired_segments() {
    std::vector<std::uint64_t> numbers;
    for (; is_oldest_segment_expired(); finished_segments_.pop_front()) {
      const SegmentSummary& segment = finished_segments_.front();
      numbers.push_back(segment.number);
      finished_size_ -= segment.size;
      if (segment.incarnation == incarnation_) {
        current_index_.remove_prefix(segment.end_position);
      } else if (const auto entry = earlier_indexes_.find(segment.incarnation);
                 entry != earlier_indexes_.end()) {
        entry->second.remove_prefix(segment.end_position);
        if (entry->second.is_empty()) earlier_indexes_.erase(entry);
      }
    }
    return numbers;
  }

  // Each removal is durable before the next, so that a power loss leaves no gap.
  void expire_segments(const std::vector<std::uint64_t>& numbers) const {
    for (const std::uint64_t number : numbers) {
      file_system_.expire_file(storage::get_segment_name(number));
      file_system_.sync_directory();
    }
  }

  LogFileSystem& file_system_;
  const DeliveryLogConfig config_;
  const std::unique_ptr<LogFile> directory_lock_;  // Released after the tasks below have been joined.
  const Incarnation incarnation_;
  std::vector<std::string> recovery_warnings_;
  std::map<Incarnation, DeliveryIndex> earlier_indexes_;  // Of the complete incarnations only.
  DeliveryIndex current_index_;
  std::deque<SegmentSummary> finished_segments_;
  std::uint64_t finished_size_ = 0;
  BatchBuffer batch_;
  std::optional<storage::SegmentWriter> writer_;  // Empty during recovery.
  std::shared_future<void> removal_task_;
  std::exception_ptr stop_reason_;
};

DeliveryLog::DeliveryLog(const std::string& directory, const DeliveryLogConfig& config)
    : owned_file_system_(make_posix_file_system(directory, config.archive_directory)),
      implementation_(std::make_unique<Implementation>(*owned_file_system_, config)) {}
DeliveryLog::DeliveryLog(LogFileSystem& file_system, const DeliveryLogConfig& config)
    : implementation_(std::make_unique<Implementation>(file_system, config)) {}
DeliveryLog::~DeliveryLog() = default;

void DeliveryLog::append_record(const DeliveryRecord& record) { implementation_->append(record); }
void DeliveryLog::flush_records() { implementation_->commit(); }
std::uint64_t DeliveryLog::submit_batch() {
  flush_records();
  return poll_committed_position();
}
// Every batch has committed when submit_batch() returns.
void DeliveryLog::set_commit_callback(std::function<void()> /*callback*/) {}
void DeliveryLog::close() { implementation_->close(); }
bool DeliveryLog::has_uncommitted_records() const { return implementation_->has_uncommitted_records(); }
std::uint64_t DeliveryLog::get_retained_size() const { return implementation_->get_retained_size(); }
const std::vector<std::string>& DeliveryLog::get_recovery_warnings() const {
  return implementation_->get_recovery_warnings();
}
Incarnation DeliveryLog::get_incarnation() const { return implementation_->get_incarnation(); }
std::uint64_t DeliveryLog::poll_committed_position() { return implementation_->get_position(); }
DeliveryAnswer DeliveryLog::find_delivery(const OwnershipId& ownership, ObservedPositions positions) {
  return implementation_->find_delivery(ownership, positions);
}

}  // namespace hst
