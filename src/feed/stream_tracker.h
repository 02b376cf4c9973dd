#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "feed/feed_protocol.h"

namespace hst::feed {

// An account with state is ordered like a connection: its ID is the hash of its name, and a record's offset
// is its account epoch.
struct AccountPosition {
  ConnectionId id;
  StreamOffset offset;
};
// Empty if `record` has no account epoch.
std::optional<AccountPosition> find_account_position(const SelectedRecord& record);

// Orders records and events by their offsets, where no activation does: in logs without links, and
// behind a skipped range. It needs memory for each ownership, but none for each record.
class StreamTracker {
 public:
  // In ascending order of what it takes to deliver the entry.
  enum class Continuity : std::uint8_t {
    kContiguous,
    kUnknown,  // An earlier record of the connection may be in an entry that has not been added.
    kGap,
    kPredecessorBuffered,
  };
  // Whether the consumer will still deliver that entry.
  using PendingPredicate = std::function<bool(Incarnation log, std::uint64_t index)>;

  // `subscription` must outlive the tracker.
  StreamTracker(const Subscription& subscription, PendingPredicate is_pending)
      : subscription_(subscription), is_pending_(std::move(is_pending)) {}

  // An entry may be added more than once.
  void add_scanned_entry(Incarnation log, const SelectedEntry& entry);
  // `may_precede_gap`: the next record of its connection may be in a skipped range.
  // `may_follow_gap`: the previous one may be on an unreachable node. Returns whether `record` is the first
  // selected one after such a gap.
  bool add_delivered_record(const SelectedRecord& record, bool may_precede_gap, bool may_follow_gap);
  // Whether the delivered records reach `offset`, and a selected one has followed each such gap.
  bool has_delivered_prefix(ConnectionId connection, StreamOffset offset) const;
  // Call it once `entry` is no longer pending.
  void remove_entry(const SelectedEntry& entry);
  // For the first undelivered entry of `log`: the worst of its records and events.
  Continuity get_continuity(Incarnation log, const SelectedEntry& entry) const;
  // Whether a later record of its connection has been delivered.
  bool is_overtaken(const SelectedRecord& record) const;

 private:
  // An offset, and whether the item follows the session start and the empty records at that offset.
  using OrderKey = std::pair<StreamOffset, bool>;
  // The records of one ownership, or with epoch zero a session's start.
  struct Span {
    Incarnation log;
    Epoch epoch;
    OrderKey first_key;
    std::uint64_t last_index = 0;
  };
  struct StreamEnd {
    StreamOffset offset;
    bool may_precede_gap = false;
    bool follows_gap = false;  // Only records outside the subscription have been delivered since that gap.
  };
  using EndOffsets = absl::flat_hash_map<ConnectionId, StreamEnd>;

  static OrderKey get_order_key(const SelectedRecord& record) {
    return {record.begin_offset, record.end_offset > record.begin_offset};
  }
  void add_span(ConnectionId connection, const Span& span);
  void remove_delivered_spans(ConnectionId connection);
  bool has_pending_predecessor(Incarnation log, ConnectionId connection, const OrderKey& key) const;
  const StreamEnd* find_stream_end(ConnectionId connection) const;

  const Subscription& subscription_;
  const PendingPredicate is_pending_;
  absl::flat_hash_map<ConnectionId, absl::InlinedVector<Span, 1>> spans_;
  // When `recent_` is full it replaces `older_`, which forgets the connections that have been idle for
  // longest.
  EndOffsets recent_;
  EndOffsets older_;
};

}  // namespace hst::feed
