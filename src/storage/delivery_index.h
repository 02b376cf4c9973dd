#pragma once

#include <absl/container/flat_hash_map.h>

#include "hst/delivery_log.h"

namespace hst::storage {

// The last delivery of each ownership in one incarnation's retained batches.
class DeliveryIndex {
 public:
  // `position` is that of the record's batch.
  void add_record(const DeliveryRecord& record, std::uint64_t position);
  // The batches before `position` are durable.
  void set_end_position(std::uint64_t position) { end_position_ = position; }
  // Retention has removed the batches before `position`.
  void remove_prefix(std::uint64_t position);
  bool is_empty() const { return first_position_ >= end_position_; }

  DeliveryAnswer find_delivery(const OwnershipId& ownership,
                               DeliveryStore::ObservedPositions positions) const;

 private:
  struct Delivery {
    StreamOffset end_offset;
    std::uint64_t position = 0;
  };

  absl::flat_hash_map<std::pair<ConnectionId, Epoch>, Delivery> deliveries_;
  std::uint64_t first_position_ = 0;
  std::uint64_t end_position_ = 0;
  std::size_t size_after_pruning_ = 0;
};

}  // namespace hst::storage
