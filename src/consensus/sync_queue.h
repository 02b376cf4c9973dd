// The changes of all replicas on their way to the node's disk.
#pragma once

#include <deque>

#include "storage/group_storage.h"

namespace hst::replication {

// Submissions are numbered from zero, so that a change has its number before it is submitted.
class SyncQueue {
 public:
  explicit SyncQueue(storage::GroupStorage& storage) : storage_(storage) {}

  // While it is false, replicas keep their changes in memory only, and need a pass once they
  // have released an unsaved entry.
  bool has_capacity() const { return unsynced_size_ < kMaxUnsyncedSize; }
  // Accounts for a change of `size` > 0 bytes that the storage has received, and returns its submission.
  std::uint64_t add_change(std::uint64_t size) {
    open_size_ += size;
    unsynced_size_ += size;
    return durable_count_ + submissions_.size();
  }
  void submit_changes() {
    if (open_size_ > 0) submissions_.push_back({storage_.submit_changes(), std::exchange(open_size_, 0)});
  }
  // Returns whether another submission has become durable.
  bool poll_progress() {
    const std::uint64_t previous_count = durable_count_;
    while (!submissions_.empty() && submissions_.front().position <= storage_.get_durable_position()) {
      unsynced_size_ -= submissions_.front().size;
      submissions_.pop_front();
      ++durable_count_;
    }
    return durable_count_ != previous_count;
  }
  bool is_durable(std::uint64_t submission) const { return submission < durable_count_; }

 private:
  // Twice the default of EndpointConfig::max_uncommitted_bytes, so that a disk that keeps up is never idle.
  static constexpr std::uint64_t kMaxUnsyncedSize = std::uint64_t{32} << 20;

  struct Submission {
    std::uint64_t position = 0;
    std::uint64_t size = 0;
  };

  storage::GroupStorage& storage_;
  std::deque<Submission> submissions_;
  std::uint64_t durable_count_ = 0;
  std::uint64_t open_size_ = 0;
  std::uint64_t unsynced_size_ = 0;
};

}  // namespace hst::replication
