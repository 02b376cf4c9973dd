#pragma once

#include <deque>

#include "connection/batch_pacer.h"
#include "connection/commit_backlog.h"
#include "hst/endpoint_config.h"
#include "hst/replicated_store.h"

namespace hst::core {

// Numbers an endpoint's batches from 1.
using BatchNumber = StrongInteger<struct BatchNumberTag>;

// The one place that appends to the delivery store. It collects the records and the output of all
// connections into batches, and releases that output when its batch has committed
// (protocol.md, "Durability").
class Recorder {
 public:
  // What a connection may reveal once a batch has committed.
  struct HeldOutput {
    ConnectionHandle handle;
    StreamOffset consumed_offset;
    StreamOffset send_end_offset;
  };

  explicit Recorder(const EndpointConfig& config);

  void append_record(const DeliveryRecord& record);
  // Requires a replicated store. `payload_size` counts towards the limit.
  void append_record(const OwnershipRecord& record, std::size_t payload_size = 0);
  // Counts what a replicated store has added to the open batch by itself.
  void count_store_records() {
    if (replicated_store_ != nullptr) open_size_ += replicated_store_->take_own_record_size();
  }
  // Returns the open batch.
  BatchNumber hold_output(const HeldOutput& output);
  // See BatchPacer.
  void expedite_batch() { pacer_.expedite_batch(); }

  bool has_open_batch() const { return open_size_ > 0 || is_holding_open_output(); }
  // When the open batch is due, or kNever if there is none.
  TimePoint get_submit_time() const;
  TimePoint get_pause_end_time() const { return pacer_.get_pause_end_time(uncommitted_count_); }
  void submit_batch(TimePoint now);
  // Reads the store's progress. Throws Error if the store has failed.
  void poll_commits(TimePoint now);
  std::optional<HeldOutput> poll_released_output();
  // Between driver calls the stall does not change, so that a consume() after a peek() cannot fail. Returns
  // whether a stall has ended.
  bool update_stall();

  bool is_committed(BatchNumber batch) const { return batch <= committed_batch_; }
  // A position after `batch` that is committed as soon as the batch is. Empty while the batch is open.
  std::optional<std::uint64_t> find_position(BatchNumber batch) const;
  bool can_commit() const { return replicated_store_ == nullptr || replicated_store_->can_commit(); }
  bool is_stalled() const { return is_stalled_; }
  // Since when the store has made the oldest record wait, or has been unable to commit; otherwise kNever.
  TimePoint get_wait_start_time() const {
    return std::min(isolation_time_, batches_.empty() ? kNever : batches_.front().submit_time);
  }
  bool is_commit_overdue(TimePoint now) const {
    return get_wait_start_time() <= now - kMaxOrdinaryCommitTime;
  }
  Duration get_backlog_delay(TimePoint now) const {
    return batches_.empty() ? 0s : backlog_.get_delay(now, now - batches_.front().submit_time);
  }
  Duration get_commit_lag(TimePoint now) const {
    return batches_.empty() ? 0s : backlog_.get_lag(now, now - batches_.front().submit_time);
  }
  std::uint64_t get_committed_position() const { return committed_position_; }
  // The output of resumable connections, times the members that keep it until its client has saved it.
  std::size_t get_output_copy_size() const {
    return member_count_ * (retained_output_size_ + submitted_output_size_ + open_output_size_);
  }
  // Null unless the store is replicated.
  ReplicatedStore* get_replicated_store() const { return replicated_store_; }

 private:
  // It includes a lost packet between the servers.
  static constexpr Duration kMaxOrdinaryCommitTime = 20ms;

  struct Batch {
    std::uint64_t position;
    std::size_t size;
    TimePoint submit_time;
    std::size_t output_size;
  };
  struct Hold {
    BatchNumber batch;
    HeldOutput output;
  };

  BatchNumber get_open_batch() const {
    return BatchNumber{committed_batch_.get_value() + batches_.size() + 1};
  }
  bool is_holding_open_output() const { return !holds_.empty() && holds_.back().batch == get_open_batch(); }

  DeliveryStore* const store_;
  ReplicatedStore* const replicated_store_;
  const std::size_t max_uncommitted_size_;
  BatchPacer pacer_;
  CommitBacklog backlog_;
  std::deque<Batch> batches_;          // Submitted and not committed, oldest first.
  std::size_t uncommitted_count_ = 0;  // Those of `batches_` that have records.
  std::deque<Hold> holds_;
  BatchNumber committed_batch_;
  std::uint64_t committed_position_;
  std::uint64_t submitted_position_ = 0;
  std::size_t open_size_ = 0;
  std::size_t submitted_size_ = 0;
  std::size_t open_output_size_ = 0;
  std::size_t submitted_output_size_ = 0;
  std::size_t retained_output_size_ = 0;
  std::size_t member_count_ = 0;
  TimePoint isolation_time_ = kNever;
  bool is_stalled_ = false;
};

}  // namespace hst::core
