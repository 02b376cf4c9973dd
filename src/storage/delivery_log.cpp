#include "hst/delivery_log.h"

#include <fmt/core.h>

#include <algorithm>

#include "hst/error.h"
#include "storage/physical_log.h"

namespace hst {

class DeliveryLog::Implementation {
 public:
  Implementation(LogFileSystem& file_system, const DeliveryLogConfig& config)
      : file_system_(file_system),
        log_(file_system, config, /*cache=*/nullptr),
        index_(log_.update_indexes().try_emplace(log_.get_incarnation(), file_system).first->second) {
    log_.take_recovered_generations();
  }

  storage::PhysicalLog& get_log() { return log_; }

  void append_record(const DeliveryRecord& record) {
    throw_if_stopped();
    if (record.begin_offset > record.end_offset || record.payload.size() > DeliveryRecord::kMaxPayloadSize) {
      throw Error(
          ErrorKind::kInvalidArgument,
          fmt::format("delivery log: invalid record: begin_offset={} end_offset={} payload_size={}",
                      record.begin_offset.get_value(), record.end_offset.get_value(), record.payload.size()));
    }
    if (open_batch_.get_size() + record.payload.size() > log_.get_max_segment_size()) submit_batch();
    open_batch_.append_record(record);
    open_records_.push_back({record.connection, record.epoch, record.begin_offset, record.end_offset});
  }

  // The index is updated after the hand-over, while the worker is already writing.
  std::uint64_t submit_batch() {
    throw_if_stopped();
    if (open_records_.empty()) return submitted_position_;
    submitted_position_ =
        log_.submit_batch(storage::BatchKind::kRecords, open_batch_, storage::Urgency::kNormal);
    for (const DeliveryRecord& record : open_records_) index_.add_record(record, submitted_position_ - 1);
    open_records_.clear();
    const bool has_space = log_.reserve_index_space(index_.get_max_file_size());
    log_.update_indexes();
    if (has_space) index_.evict_idle_entries();
    if (index_.is_write_stalled()) {
      log_.record_failure(fmt::format(
          "delivery log: a write to {}/{} has taken over {} s, and {} ownerships are waiting in memory",
          file_system_.get_path(), storage::IndexFile::kFileName,
          storage::DeliveryIndex::kWriteTimeout.count(), storage::DeliveryIndex::kMaxBacklogCount));
    }
    return submitted_position_;
  }

  void flush_records() {
    submit_batch();
    log_.flush_batches();
    // Otherwise a caller that flushes each batch could add entries faster than they are evicted.
    index_.wait_for_write();
    log_.throw_if_failed();
  }

  void close() {
    submit_batch();
    log_.submit_batch(storage::BatchKind::kIncarnationEnd, open_batch_, storage::Urgency::kImmediate);
    flush_records();
    is_closed_ = true;
  }

  DeliveryAnswer find_delivery(const OwnershipId& ownership, ObservedPositions positions) {
    if (ownership.incarnation == log_.get_incarnation() && has_open_record(ownership))
      return {DeliveryState::kPending};
    index_.set_end_position(log_.get_durable_position());
    return log_.find_delivery(ownership, positions);
  }

  bool has_uncommitted_records() const {
    return !open_records_.empty() || log_.get_durable_position() < submitted_position_;
  }

 private:
  bool has_open_record(const OwnershipId& ownership) const {
    return std::ranges::any_of(open_records_, [&](const DeliveryRecord& record) {
      return record.connection == ownership.connection && record.epoch == ownership.epoch;
    });
  }

  void throw_if_stopped() const {
    log_.throw_if_failed();
    if (is_closed_) throw Error(ErrorKind::kStorage, "delivery log: close() was called");
  }

  const LogFileSystem& file_system_;
  storage::PhysicalLog log_;
  storage::DeliveryIndex& index_;
  storage::BatchBuffer open_batch_;
  std::vector<DeliveryRecord> open_records_;  // Without payloads. Their position is unknown until submission.
  std::uint64_t submitted_position_ = 0;
  bool is_closed_ = false;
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
LogStatistics DeliveryLog::get_statistics() const { return implementation_->get_log().get_statistics(); }
std::vector<Duration> DeliveryLog::take_sync_durations() {
  return implementation_->get_log().take_sync_durations();
}
LogSource& DeliveryLog::get_source() { return implementation_->get_log().get_source(); }
const std::vector<std::string>& DeliveryLog::get_recovery_warnings() const {
  return implementation_->get_log().get_recovery_warnings();
}
Incarnation DeliveryLog::get_incarnation() const { return implementation_->get_log().get_incarnation(); }
void DeliveryLog::append_record(const DeliveryRecord& record) { implementation_->append_record(record); }
std::uint64_t DeliveryLog::submit_batch() { return implementation_->submit_batch(); }
std::uint64_t DeliveryLog::poll_committed_position() {
  implementation_->get_log().throw_if_failed();
  return implementation_->get_log().get_durable_position();
}
void DeliveryLog::set_commit_callback(std::function<void()> callback) {
  implementation_->get_log().set_progress_callback(std::move(callback));
}
DeliveryAnswer DeliveryLog::find_delivery(const OwnershipId& ownership, ObservedPositions positions) {
  return implementation_->find_delivery(ownership, positions);
}

}  // namespace hst
