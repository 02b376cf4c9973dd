#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "feed/feed_protocol.h"

namespace hst::feed {

// Orders records by their offsets. Only logs without replication need it, because they have no activations.
class StreamTracker {
 public:
  // In ascending order of what it takes to deliver the record.
  enum class Continuity : std::uint8_t {
    kContiguous,
    kUnknown,  // No earlier record of the connection is remembered.
    kGap,
    kPredecessorBuffered,
  };

  void add_buffered_entry(const SelectedEntry& entry);
  void add_delivered_record(const SelectedRecord& record);
  // For the first undelivered record of its connection in its entry.
  Continuity get_continuity(const SelectedRecord& record) const;

 private:
  using EndOffsets = absl::flat_hash_map<ConnectionId, StreamOffset>;

  absl::btree_set<std::pair<ConnectionId, StreamOffset>> buffered_records_;  // By begin offset.
  // When `recent_` is full it replaces `older_`, which forgets the connections that have been idle for
  // longest.
  EndOffsets recent_;
  EndOffsets older_;
};

}  // namespace hst::feed
