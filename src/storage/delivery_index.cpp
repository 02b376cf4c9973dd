#include "storage/delivery_index.h"

namespace hst::storage {

void DeliveryIndex::add_record(const DeliveryRecord& record, std::uint64_t position) {
  if (record.begin_offset == record.end_offset) return;
  Delivery& delivery = deliveries_[{record.connection, record.epoch}];
  delivery = {std::max(delivery.end_offset, record.end_offset), position};
}

void DeliveryIndex::remove_prefix(std::uint64_t position) {
  first_position_ = position;
  // Pruning only after the map has doubled keeps its cost constant per ownership.
  if (deliveries_.size() <= 2 * size_after_pruning_) return;
  absl::erase_if(deliveries_, [&](const auto& entry) { return entry.second.position < first_position_; });
  size_after_pruning_ = deliveries_.size();
}

DeliveryAnswer DeliveryIndex::find_delivery(const OwnershipId& ownership,
                                            DeliveryStore::ObservedPositions positions) const {
  if (std::max(positions.first, positions.last) > end_position_) return {DeliveryState::kUnknown};
  const auto entry = deliveries_.find({ownership.connection, ownership.epoch});
  if (entry == deliveries_.end() || entry->second.position < first_position_) {
    return {positions.first < first_position_ ? DeliveryState::kUnknown : DeliveryState::kNothing};
  }
  if (entry->second.position >= end_position_) return {DeliveryState::kPending};
  return {DeliveryState::kDelivered, entry->second.end_offset};
}

}  // namespace hst::storage
