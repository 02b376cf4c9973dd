#pragma once

#include <deque>

#include "hst/control.h"
#include "support/logging.h"
#include "support/units.h"

namespace hst::server {

// The node's latest handoff attempts and resumes, for `hst ctl locate`. Slow ones are also logged.
class AttemptHistory {
 public:
  void add_attempt(const std::string& account, TimePoint now, PastAttempt attempt) {
    if (attempt.prepare_duration + attempt.freeze_duration >= kSlowDuration) {
      log_info("slow handoff or resume", {{"account", account},
                                          {"connection", attempt.connection},
                                          {"source", attempt.source},
                                          {"target", attempt.target},
                                          {"outcome", attempt.outcome},
                                          {"prepare", format_duration(attempt.prepare_duration)},
                                          {"freeze", format_duration(attempt.freeze_duration)}});
    }
    if (entries_.size() == kMaxEntryCount) entries_.pop_front();
    entries_.push_back({account, now, std::move(attempt)});
  }

  std::vector<PastAttempt> find_attempts(std::string_view account, TimePoint now) const {
    std::vector<PastAttempt> attempts;
    for (auto entry = entries_.rbegin(); entry != entries_.rend() && attempts.size() < kMaxResultCount;
         ++entry) {
      if (entry->account == account) attempts.emplace_back(entry->attempt).age = now - entry->end_time;
    }
    return attempts;
  }

 private:
  static constexpr Duration kSlowDuration = std::chrono::seconds{1};
  static constexpr std::size_t kMaxEntryCount = 1024;
  static constexpr std::size_t kMaxResultCount = 16;

  struct Entry {
    std::string account;
    TimePoint end_time;
    PastAttempt attempt;
  };

  std::deque<Entry> entries_;
};

}  // namespace hst::server
