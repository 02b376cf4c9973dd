#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <memory>

#include "hst/types.h"

namespace hst::server {

// The pending timers of one session.
class SessionTimers {
 public:
  using Deadlines = absl::btree_map<std::uint64_t, TimePoint>;

  // The deadline is after `now`, so a handler that sets its timer again cannot prolong its own turn.
  void set_timer(std::uint64_t key, TimePoint now, Duration delay) {
    cancel_timer(key);
    if (!tables_) tables_ = std::make_unique<Tables>();
    tables_->keys_by_deadline.emplace(
        tables_->deadlines[key] = now + std::clamp(delay, Duration{1}, kMaxDelay), key);
  }
  void cancel_timer(std::uint64_t key) {
    if (!tables_) return;
    if (const auto entry = tables_->deadlines.extract(key))
      tables_->keys_by_deadline.erase({entry.mapped(), key});
  }

  TimePoint get_next_deadline() const {
    return !tables_ || tables_->deadlines.empty() ? kNever : tables_->keys_by_deadline.begin()->first;
  }
  // Requires a pending timer.
  std::uint64_t get_next_key() const { return tables_->keys_by_deadline.begin()->second; }
  const Deadlines& get_deadlines() const {
    static const Deadlines no_deadlines;
    return tables_ ? tables_->deadlines : no_deadlines;
  }

 private:
  static constexpr Duration kMaxDelay = Duration::max() / 2;  // Keeps a deadline in the range of TimePoint.

  struct Tables {
    Deadlines deadlines;
    absl::btree_set<std::pair<TimePoint, std::uint64_t>> keys_by_deadline;
  };

  std::unique_ptr<Tables> tables_;  // Null until the first timer, which most sessions never set.
};

}  // namespace hst::server
