#include "storage/delivery_index.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace hst::storage {
namespace {

constexpr std::size_t kBlockEntryCount = IndexFile::kBlockEntryCount;

}  // namespace

void DeliveryIndex::add_record(const DeliveryRecord& record, std::uint64_t position) {
  if (record.begin_offset == record.end_offset) return;
  merge_delivery({record.connection, record.epoch}, record.end_offset, position);
}

void DeliveryIndex::remove_prefix(std::uint64_t position) {
  first_position_ = std::max(first_position_, position);
  if (file_) file_->remove_prefix(first_position_);
}

DeliveryAnswer DeliveryIndex::find_delivery(const OwnershipId& ownership,
                                            DeliveryStore::ObservedPositions positions) {
  if (std::max(positions.first, positions.last) > end_position_) return {DeliveryState::kUnknown};
  if (file_) merge_search_results();
  const OwnershipKey key{ownership.connection, ownership.epoch};
  if (requires_search(key, positions.first)) {
    file_->request_search(key, positions.first);
    return {DeliveryState::kPending};
  }
  const auto entry = deliveries_.find(key);
  if (entry == deliveries_.end() || !is_retained(entry->second)) {
    return {positions.first < first_position_ ? DeliveryState::kUnknown : DeliveryState::kNothing};
  }
  if (entry->second.position >= end_position_) return {DeliveryState::kPending};
  return {DeliveryState::kDelivered, entry->second.end_offset};
}

void DeliveryIndex::evict_idle_entries() {
  // Waiting for growth by half keeps the cost constant per ownership, and lets memory shrink after a burst.
  if (deliveries_.size() >= size_after_eviction_ + std::max(kBlockEntryCount, size_after_eviction_ / 2) &&
      !file_->is_writing()) {
    start_eviction();
  }
  if (const auto entries = file_->take_written_entries()) finish_eviction(*entries);
}

void DeliveryIndex::start_eviction() {
  absl::erase_if(deliveries_,
                 [&](const auto& entry) { return entry.second.is_idle && !is_retained(entry.second); });
  std::vector<IndexFile::Entry> idle_entries;
  for (auto& [key, delivery] : deliveries_) {
    if (std::exchange(delivery.is_idle, true))
      idle_entries.push_back({key.first, key.second, delivery.end_offset, delivery.position});
  }
  // The newest entries stay in memory, so the choice does not depend on the map's random order.
  const auto remainder =
      idle_entries.end() - static_cast<std::ptrdiff_t>(idle_entries.size() % kBlockEntryCount);
  std::ranges::nth_element(idle_entries, remainder, {}, [](const IndexFile::Entry& entry) {
    return std::tuple{entry.position, entry.connection, entry.epoch};
  });
  idle_entries.erase(remainder, idle_entries.end());
  if (idle_entries.empty()) return finish_eviction({});
  size_at_write_start_ = deliveries_.size();
  file_->start_write(std::move(idle_entries));
}

bool DeliveryIndex::is_write_stalled() const {
  return deliveries_.size() >= size_at_write_start_ + kMaxBacklogCount &&
         file_->get_write_duration() >= kWriteTimeout;
}

void DeliveryIndex::finish_eviction(const std::vector<IndexFile::Entry>& written_entries) {
  for (const IndexFile::Entry& written : written_entries) {
    const auto entry = deliveries_.find({written.connection, written.epoch});
    // A running search does not see new blocks, so its older result would replace the evicted entry.
    if (entry->second.is_idle && !file_->is_searching_for(entry->first)) deliveries_.erase(entry);
  }
  deliveries_.rehash(0);
  size_after_eviction_ = deliveries_.size();
}

std::uint64_t DeliveryIndex::get_max_file_size() const {
  return file_ ? file_->get_size_after(deliveries_.size() / kBlockEntryCount) : 0;
}

void DeliveryIndex::merge_delivery(const OwnershipKey& key, StreamOffset end_offset, std::uint64_t position) {
  Delivery& delivery = deliveries_[key];
  delivery = {std::max(delivery.end_offset, end_offset), std::max(delivery.position, position)};
}

void DeliveryIndex::merge_search_results() {
  const std::optional<IndexFile::Search> search = file_->take_finished_search();
  if (!search) return;
  remove_prefix(search->damage_end_position);
  for (const IndexFile::Entry& entry : search->entries) {
    merge_delivery({entry.connection, entry.epoch}, entry.end_offset, entry.position);
  }
  for (const OwnershipKey& key : search->keys) {
    if (Delivery& delivery = deliveries_[key]; !delivery.has_record())
      delivery = {{}, search->start_position};
  }
}

bool DeliveryIndex::requires_search(const OwnershipKey& key, std::uint64_t start_position) const {
  if (!file_ || start_position >= file_->get_end_position()) return false;
  const auto entry = deliveries_.find(key);
  return entry == deliveries_.end() ||
         (!entry->second.has_record() && start_position < entry->second.position);
}

bool DeliveryIndex::is_retained(const Delivery& delivery) const {
  return delivery.has_record() && delivery.position >= first_position_;
}

}  // namespace hst::storage
