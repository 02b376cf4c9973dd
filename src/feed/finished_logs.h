#pragma once

#include <absl/container/flat_hash_set.h>

#include "hst/feed_types.h"
#include "storage/encoding.h"

namespace hst::feed {

// The complete logs that a cursor represents by `finished_serial` and `finished_digest` instead of positions.
// A store that was rolled back or rebuilt can give a new log an old serial, which the digest exposes.
class FinishedLogs {
 public:
  // `cursor` must outlive this object.
  explicit FinishedLogs(FeedCursor& cursor) : cursor_(cursor), is_verified_(cursor.finished_serial == 0) {}

  // Whether the set is known. Until then, contains() is false for all logs.
  bool is_verified() const { return is_verified_; }
  bool contains(Incarnation log) const { return is_verified_ && logs_.contains(log); }
  // Whether it is in the set, or will be. The consumer needs nothing else of such a log.
  bool is_passed(Incarnation log) const { return logs_.contains(log); }

  // For a recorded log that has no position. Returns false if it is known to be new.
  bool add_unlisted_log(Incarnation log, std::uint64_t serial, bool is_finished) {
    if (is_verified_) return logs_.contains(log);
    if (is_finished && serial <= cursor_.finished_serial) {
      if (logs_.insert(log).second) digest_ += hash_log(log);
    } else {
      other_logs_.push_back(log);
    }
    return true;
  }
  // Whether the finished logs of add_unlisted_log() are exactly those of the cursor.
  bool matches_cursor() const { return digest_ == cursor_.finished_digest; }
  // Takes those logs as the set. Returns the other logs of add_unlisted_log().
  std::vector<Incarnation> accept_logs() {
    is_verified_ = true;
    cursor_.finished_digest = digest_;
    return std::exchange(other_logs_, {});
  }
  // Replaces the position of a finished log. Requires is_verified(), and that each recorded log has a
  // position or is in the set.
  void add_complete_log(Incarnation log, std::uint64_t serial) {
    cursor_.positions.erase(log);
    logs_.insert(log);
    cursor_.finished_serial = std::max({cursor_.finished_serial, serial, std::uint64_t{1}});
    cursor_.finished_digest += hash_log(log);
  }

 private:
  static std::uint64_t hash_log(Incarnation log) {
    return storage::compute_checksum(storage::view_value(log));
  }

  FeedCursor& cursor_;
  bool is_verified_;
  absl::flat_hash_set<Incarnation> logs_;
  std::uint64_t digest_ = 0;  // Of `logs_`, until the set is verified.
  std::vector<Incarnation> other_logs_;
};

}  // namespace hst::feed
