// The Endpoint's batches, from their first record until they are committed.
#pragma once

#include <deque>

#include "consensus/leader.h"
#include "ownership/ownership_table.h"
#include "storage/records.h"

namespace hst::replication {

// A batch's position is its number, from 1. Its index is not known in advance, because another leader may
// replace its entry. EndpointConfig::max_uncommitted_bytes bounds the queue.
class EndpointBatchQueue {
 public:
  void append_record(const DeliveryRecord& record) { storage::encode_record(record, open_batch_); }
  void append_record(const OwnershipRecord& record) {
    const bool is_session_record = std::holds_alternative<SessionRecord>(record.details);
    storage::encode_record(record, is_session_record ? open_session_records_ : open_batch_);
  }
  // If a fence voids the open batch's records of one of the two, the other is fenced too.
  void bind_rows(const OwnershipKey& first, const OwnershipKey& second) {
    bindings_.push_back({committed_position_ + batches_.size() + 1, first, second});
  }
  // Returns the batch's position.
  std::uint64_t submit_batch();

  std::uint64_t get_committed_position() const { return committed_position_; }
  std::uint64_t get_submitted_position() const { return committed_position_ + batches_.size(); }
  // Of the batch that has the last record or binding, even if it is open.
  std::uint64_t get_end_position() const;
  // Of the last uncommitted batch that binds `key` to another row, or 0.
  std::uint64_t get_binding_position(const OwnershipKey& key) const;
  void advance_committed_position(std::uint64_t position);
  // Appends the batches after `position`, without the records of fenced ownerships.
  void append_batches(std::uint64_t position, Leader& leader, const OwnershipTable& table) const;

 private:
  struct Binding {
    std::uint64_t position = 0;
    OwnershipKey first;
    OwnershipKey second;
  };

  void fence_bound_rows(std::uint64_t position, Leader& leader, const OwnershipTable& table) const;

  Bytes open_batch_;
  // They come last, because an older node ignores the rest of a batch from the first unknown record on.
  Bytes open_session_records_;
  std::deque<Binding> bindings_;
  // They keep their void records, because the fence that voids them may never commit.
  std::deque<SharedBytes> batches_;
  std::uint64_t committed_position_ = 0;
};

}  // namespace hst::replication
