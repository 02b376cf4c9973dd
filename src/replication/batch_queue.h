// The Endpoint's batches, from their first record until they are committed.
#pragma once

#include <deque>

#include "replication/leader.h"
#include "replication/ownership_table.h"
#include "storage/records.h"

namespace hst::replication {

// A batch's position is its number, from 1. Its index is not known in advance, because another leader may
// replace its entry. EndpointConfig::max_uncommitted_bytes bounds the queue.
class BatchQueue {
 public:
  void append_record(const auto& record) { storage::encode_record(record, open_batch_); }
  // Returns the batch's position.
  std::uint64_t submit_batch();

  std::uint64_t get_committed_position() const { return committed_position_; }
  void advance_committed_position(std::uint64_t position);
  // Appends the batches after `position`, without the records of fenced ownerships.
  void append_batches(std::uint64_t position, Leader& leader, const OwnershipTable& table) const;

 private:
  Bytes open_batch_;
  // They keep their void records, because the fence that voids them may never commit.
  std::deque<SharedBytes> batches_;
  std::uint64_t committed_position_ = 0;
};

}  // namespace hst::replication
