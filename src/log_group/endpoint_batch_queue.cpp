#include "log_group/endpoint_batch_queue.h"

#include <algorithm>

namespace hst::replication {
namespace {

// Returns `batch` itself if none of its records is void.
SharedBytes remove_void_records(const SharedBytes& batch, const Leader& leader, const OwnershipTable& table) {
  if (!table.has_fenced_rows() && !leader.has_uncommitted_fences()) return batch;
  std::optional<Bytes> remaining_records;
  for (ByteView input = *batch; !input.empty();) {
    const std::uint8_t* record_begin = input.data();
    const std::optional<storage::Record> record = storage::decode_record(input);
    HST_CHECK(record.has_value(), "a batch has an invalid record at offset={}", record_begin - batch->data());
    const OwnershipKey key = to_key(*record);
    if (table.is_fenced(key) || leader.has_uncommitted_fence(key)) {
      if (!remaining_records) remaining_records.emplace(batch->data(), record_begin);
    } else if (remaining_records) {
      remaining_records->insert(remaining_records->end(), record_begin, input.data());
    }
  }
  return remaining_records ? share_bytes(std::move(*remaining_records)) : batch;
}

}  // namespace

std::uint64_t EndpointBatchQueue::submit_batch() {
  // The copy has no spare capacity, and the open batch keeps its own unless a burst has inflated it.
  constexpr std::size_t kMaxRetainedCapacity = std::size_t{4} << 20;
  open_batch_.insert(open_batch_.end(), open_session_records_.begin(), open_session_records_.end());
  open_session_records_ = Bytes{};
  batches_.push_back(share_bytes(open_batch_));
  open_batch_.clear();
  if (open_batch_.capacity() > kMaxRetainedCapacity) open_batch_.shrink_to_fit();
  return committed_position_ + batches_.size();
}

void EndpointBatchQueue::advance_committed_position(std::uint64_t position) {
  HST_CHECK(position <= committed_position_ + batches_.size(), "position={} exceeds submitted_position={}",
            position, committed_position_ + batches_.size());
  for (; committed_position_ < position; ++committed_position_) batches_.pop_front();
  while (!bindings_.empty() && bindings_.front().position <= position) bindings_.pop_front();
}

std::uint64_t EndpointBatchQueue::get_end_position() const {
  const std::uint64_t position = committed_position_ + batches_.size() + (open_batch_.empty() ? 0 : 1);
  return bindings_.empty() ? position : std::max(position, bindings_.back().position);
}

std::uint64_t EndpointBatchQueue::get_binding_position(const OwnershipKey& key) const {
  const auto binding = std::find_if(bindings_.rbegin(), bindings_.rend(), [&](const Binding& entry) {
    return entry.first == key || entry.second == key;
  });
  return binding == bindings_.rend() ? 0 : binding->position;
}

void EndpointBatchQueue::fence_bound_rows(std::uint64_t position, Leader& leader,
                                          const OwnershipTable& table) const {
  const auto is_void = [&](const OwnershipKey& key) {
    return table.is_fenced(key) || leader.has_uncommitted_fence(key);
  };
  for (bool has_new_fence = table.has_fenced_rows() || leader.has_uncommitted_fences(); has_new_fence;) {
    has_new_fence = false;
    for (const Binding& binding : std::ranges::equal_range(bindings_, position, {}, &Binding::position)) {
      const bool is_first_void = is_void(binding.first);
      if (is_first_void == is_void(binding.second)) continue;
      leader.append_command(FenceCommand{is_first_void ? binding.second : binding.first});
      has_new_fence = true;
    }
  }
}

void EndpointBatchQueue::append_batches(std::uint64_t position, Leader& leader,
                                        const OwnershipTable& table) const {
  for (; position < committed_position_ + batches_.size(); ++position) {
    fence_bound_rows(position + 1, leader, table);
    leader.append_records(position + 1,
                          remove_void_records(batches_[position - committed_position_], leader, table));
  }
}

}  // namespace hst::replication
