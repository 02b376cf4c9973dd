#pragma once

#include <utility>

#include "consensus/schedule.h"
#include "hst/types.h"
#include "storage/commit.h"

namespace hst::replication {

// Finds a commit of the local disk that hangs. It uses the monotonic clock, so a step of the wall clock has
// no effect.
class SyncMonitor {
 public:
  explicit SyncMonitor(Duration member_timeout) : member_timeout_(member_timeout) {}

  // Call it in each tick. Returns whether `commit` has exceeded its timeout.
  bool observe_commit(const std::optional<storage::RunningCommit>& commit, TimePoint now) {
    if (!commit) {
      position_.reset();
      return is_hanging_ = false;
    }
    // After a stall, the event loop may not have read the commit's completion yet.
    const bool follows_stall = now - std::exchange(tick_time_, now) > kMaxTickGap && !is_hanging_;
    if (std::exchange(position_, commit->position) != commit->position || follows_stall) start_time_ = now;
    return is_hanging_ =
               now - start_time_ >=
               member_timeout_ + kMaxDelayPerMebibyte * static_cast<Duration::rep>(commit->write_size >> 20);
  }

 private:
  // A large snapshot takes long on every disk, and replacing the member would start the next one. This allows
  // for 2 MiB/s.
  static constexpr Duration kMaxDelayPerMebibyte = std::chrono::milliseconds{500};
  static constexpr Duration kMaxTickGap = 4 * Schedule::kTickInterval;

  const Duration member_timeout_;
  std::optional<std::uint64_t> position_;
  TimePoint start_time_;
  TimePoint tick_time_;
  bool is_hanging_ = false;
};

}  // namespace hst::replication
