#pragma once

#include <absl/container/flat_hash_map.h>

#include "hst/delivery_log.h"
#include "storage/index_file.h"

namespace hst::storage {

// The last delivery of each ownership in one incarnation's retained batches.
class DeliveryIndex {
 public:
  static constexpr std::chrono::seconds kWriteTimeout{60};
  static constexpr std::size_t kMaxBacklogCount = 1 << 20;  // About 80 MiB.

  // Keeps every entry in memory: for an earlier incarnation, which does not grow.
  DeliveryIndex() = default;
  explicit DeliveryIndex(LogFileSystem& file_system) : file_(std::make_unique<IndexFile>(file_system)) {}

  // `position` is that of the record's batch.
  void add_record(const DeliveryRecord& record, std::uint64_t position);
  // The batches before `position` are durable.
  void set_end_position(std::uint64_t position) { end_position_ = position; }
  // Retention has removed the batches before `position`.
  void remove_prefix(std::uint64_t position);
  bool is_empty() const { return first_position_ >= end_position_; }

  // Answers kPending while the file is searched.
  DeliveryAnswer find_delivery(const OwnershipId& ownership, DeliveryStore::ObservedPositions positions);

  // Once memory has grown enough, moves the entries that were idle since the previous eviction to the file.
  // They leave memory in the first call after they are written.
  void evict_idle_entries();
  // Whether a write has run for kWriteTimeout, while memory has gained kMaxBacklogCount entries.
  bool is_write_stalled() const;
  void wait_for_write() { file_->wait_for_write(); }
  // The most that the file can have after the next eviction, in bytes.
  std::uint64_t get_max_file_size() const;

 private:
  struct Delivery {
    // Otherwise this is the result of a search: the ownership has no record from `position` on.
    bool has_record() const { return end_offset != StreamOffset{}; }

    StreamOffset end_offset;
    std::uint64_t position = 0;
    bool is_idle = false;
  };

  void start_eviction();
  void finish_eviction(const std::vector<IndexFile::Entry>& written_entries);
  void merge_delivery(const OwnershipKey& key, StreamOffset end_offset, std::uint64_t position);
  void merge_search_results();
  bool requires_search(const OwnershipKey& key, std::uint64_t start_position) const;
  bool is_retained(const Delivery& delivery) const;

  // An entry here is at least as new as those of the same key in `file_`.
  absl::flat_hash_map<OwnershipKey, Delivery> deliveries_;
  std::unique_ptr<IndexFile> file_;
  std::uint64_t first_position_ = 0;
  std::uint64_t end_position_ = 0;
  std::size_t size_at_write_start_ = 0;
  std::size_t size_after_eviction_ = 0;
};

}  // namespace hst::storage
