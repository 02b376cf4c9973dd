#pragma once

#include <algorithm>
#include <memory>

#include "hst/connector.h"

namespace hst::core {

// What a Connector keeps from the end of a connection until a resume succeeds, and when it may try one.
struct Outage {
  // A resume waits for an unavailable log group as long as a connection waits for a silent owner by default.
  static constexpr Duration kResumeTimeout = std::chrono::seconds{30};
  // One for each member of a default log group, because each resume selects another member.
  static constexpr unsigned kImmediateResumeCount = 3;
  // Later resumes back off from 16 ms to 1 s, which outlasts a restart without loading the members.
  static constexpr Duration kInitialBackoff = std::chrono::milliseconds{16};
  static constexpr unsigned kMaxBackoffDoublings = 6;

  Duration get_resume_delay() const {
    if (resume_count < kImmediateResumeCount) return Duration::zero();
    const unsigned doubling_count = std::min(resume_count - kImmediateResumeCount, kMaxBackoffDoublings);
    return std::max(retry_delay, kInitialBackoff * (1 << doubling_count));
  }

  // Of the last connection that ended.
  LoggedOffsets offsets;
  bool is_transient = false;
  Duration retry_delay{};
  std::shared_ptr<const ResumeState> resume_state;

  unsigned resume_count = 0;
  TimePoint resume_deadline = kNever;
};

}  // namespace hst::core
