#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "feed/feed_protocol.h"

namespace hst::feed {

// Orders records by their offsets, where no activation does: in logs without replication, and behind a
// skipped range.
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
  // For an entry that will be buffered later. It costs memory only for each ownership's first record.
  void add_scanned_entry(const SelectedEntry& entry);
  void add_delivered_record(const SelectedRecord& record);
  // For the first undelivered record of its connection in its entry.
  Continuity get_continuity(const SelectedRecord& record) const;
  // Whether a later record of its connection has been delivered.
  bool is_overtaken(const SelectedRecord& record) const;

 private:
  using EndOffsets = absl::flat_hash_map<ConnectionId, StreamOffset>;

  const StreamOffset* find_end_offset(ConnectionId connection) const;

  absl::flat_hash_set<std::pair<ConnectionId, Epoch>> scanned_ownerships_;
  absl::btree_set<std::pair<ConnectionId, StreamOffset>> buffered_records_;  // By begin offset.
  // When `recent_` is full it replaces `older_`, which forgets the connections that have been idle for
  // longest.
  EndOffsets recent_;
  EndOffsets older_;
};

}  // namespace hst::feed
