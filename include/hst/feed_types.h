// What a consumer of the feed receives and stores. See docs/guides/feed.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "hst/events.h"
#include "hst/message.h"

namespace hst {

// A server delivered the stream bytes [begin_offset, end_offset). The views are valid during the callback.
struct FeedRecord {
  std::string_view account;  // Empty for a record without data, such as a logon's.
  ByteView data;  // What the application recorded: by default those bytes, which are whole messages.
  ConnectionId connection;
  Epoch epoch;
  StreamOffset begin_offset;
  StreamOffset end_offset;
  Incarnation log;
  std::chrono::time_point<std::chrono::system_clock, Duration> commit_time;  // By a server's clock.
  // Set if `data` is a message that `account` has handled. `connection` and the offsets are then zero.
  std::optional<MessageHeader> message{};
};
using FeedCallback = std::function<void(const FeedRecord&)>;

// A session starts with its logon and has one end, after all its records. A handoff or a resume is neither.
struct SessionEvent {
  enum class Kind : std::uint8_t { kStart, kEnd };
  Kind kind = Kind::kStart;
  std::string_view account;  // Valid during the callback.
  ConnectionId connection;
  StreamOffset offset;  // The end of the logon, or the final offset.
  // For an end, as a server sees it: kCompleted, kClosedLocally, kClosedByPeer, kTimedOut, kFenced or
  // kOwnerLost.
  CloseCause cause = CloseCause::kCompleted;
  ReasonCode reason_code = ReasonCode::kUnspecified;
  std::chrono::time_point<std::chrono::system_clock, Duration> commit_time;
};

// How far a consumer has read each log. The default value has no starting point yet: a consumer
// then starts at the oldest retained record.
struct FeedCursor {
  struct Position {
    std::uint64_t entry_index = 0;
    std::uint64_t record_index = 0;        // Within that entry.
    std::uint64_t committed_position = 0;  // Of the previous entry.
    bool is_complete = false;              // The log has ended, and the numbers are zero.
    // Nothing waits for the log while no reachable node holds it. It is read again if it reappears.
    bool is_abandoned = false;
    // Records that follow this position were delivered while it was missing, so the entries up to it are
    // skipped.
    std::uint64_t skipped_position = 0;
    // The begin and end index of each later range that precedes the starting point, or was skipped as
    // missing.
    std::map<std::uint64_t, std::uint64_t> skipped_ranges{};
    // Only a stored cursor sets it. Unless zero, no record follows, so the log need not exist any more.
    std::uint64_t final_writer_hash = 0;

    bool operator==(const Position&) const = default;
  };
  std::map<Incarnation, Position> positions;
  // A skipped range may have held the link to an unread entry, so only offsets order the backlog.
  bool has_skipped_links = false;
  bool precedes_all_logs = false;  // The consumer has started, and has found no log yet.
  // It has passed all other records without delivering them.
  std::uint32_t share_index = 0;
  std::uint32_t share_count = 1;
  std::uint64_t account_hash = 0;  // Zero for all accounts.
  // Set from a skip that has not waited for a node or a missing log until all have returned. It has each
  // connection that was continued without its previous record meanwhile: the records before that offset are
  // skipped. For an account with state, it likewise has the hash of the name and the last account epoch.
  std::optional<std::map<ConnectionId, StreamOffset>> overtaking_offsets{};
  // The finished logs with a LogRecord::serial up to `finished_serial` that have no position are complete.
  // `finished_digest` is the sum of their hashes, and shows whether the controller still lists the same ones.
  std::uint64_t finished_serial = 0;
  std::uint64_t finished_digest = 0;

  bool operator==(const FeedCursor&) const = default;
};

// One line of ASCII text, without a line end.
std::string format_feed_cursor(const FeedCursor& cursor);
// Throws Error unless `text` is a whole result of format_feed_cursor().
FeedCursor parse_feed_cursor(std::string_view text);

struct FeedOptions {
  // Without the initializer, GCC 12 gives -Wmaybe-uninitialized for options that omit it.
  FeedCursor cursor = FeedCursor();
  // Each account belongs to one of `share_count` shares, by a hash that never changes. With more than one
  // share, or with `account`, records without an account are omitted.
  std::uint32_t share_index = 0;
  std::uint32_t share_count = 1;
  std::string account;  // If set, only the records of this account.
  // Continues behind records that no node holds any more, instead of blocking. That loses them.
  bool skip_missing_records = false;
  // If set, it gets the selected accounts' session events, between the records.
  std::function<void(const SessionEvent&)> event_callback;
  // Identifies the consumer in status and metrics, also while it is down. At most 64 bytes.
  std::string name;
};

struct FeedStatus {
  // Every record that was saved before the consumer started has been delivered. It stays set.
  bool is_caught_up = false;
  // Records were skipped: by `skip_missing_records`, or because a consumer without a cursor started after
  // retention had removed them.
  bool has_skipped_records = false;
  std::uint64_t entry_count = 0;  // Grows with all progress, also if no record is selected.
  std::vector<std::string> unreachable_nodes;
  std::vector<std::string>
      blockers;  // For the operator: what the feed is waiting for, other than new records.
  // Grows with progress towards `is_caught_up`, but not with records that were saved after the start.
  std::uint64_t backlog_progress_count = 0;
};

}  // namespace hst
