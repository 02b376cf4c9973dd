#pragma once

#include <algorithm>

#include "base/timers.h"

namespace hst::core {

// Tells the silence of a failed peer from that of a slow one (protocol.md, "Failure detection"). Loss, queues
// and a lack of CPU time at either end all delay answers, so it measures that delay instead of its causes.
class FailureDetector {
 public:
  // The peer runs, but need not have received anything.
  void record_activity(TimePoint now) {
    peak_ = get_peak(now);
    activity_time_ = now;
    request_time_ = kNever;
  }
  // The peer has sent data without an answer to the request of `request_age`. A peer that receives nothing
  // does that too, so it counts as activity only for kMaxUnansweredTime.
  void record_data(TimePoint now, Duration request_age) {
    const TimePoint request_time = std::min(request_time_, request_age > 0s ? now - request_age : kNever);
    if (request_time > now - kMaxUnansweredTime) record_activity(now);
    request_time_ = request_time;
  }
  // The peer has answered. The oldest request that was unanswered until now has `request_age`.
  void record_answer(TimePoint now, Duration request_age) {
    const Duration wait = std::min(request_age, now - activity_time_);
    const Duration peak = get_peak(now - wait);
    peak_ = std::max(peak, std::min({wait, std::max(kPeakFactor * peak, kMaxFirstPeak), kMaxPeak}));
    activity_time_ = now;
    request_time_ = kNever;
  }

  // For how long the answer to a request of `request_age` has been overdue without any activity. Zero while
  // the recent answers, or a few lost packets, explain the wait. `timeout` is the usual time for an answer,
  // of which `queue_delay` is spent in the endpoints' queues. Retransmissions multiply only the rest.
  Duration get_silence(TimePoint now, Duration request_age, Duration timeout,
                       Duration queue_delay = {}) const {
    const Duration wait = std::min(request_age, now - activity_time_);
    const Duration peak = std::max(get_peak(now - wait), std::min(timeout - queue_delay, kMaxPeak));
    return wait < std::max(timeout, kPeakFactor * peak) ? 0s : wait - timeout;
  }

 private:
  // The peak is the longest of at least this many waits, if they follow each other without a pause.
  static constexpr int kRememberedWaitCount = 32;
  // If waits are distributed exponentially, the next exceeds k times the longest of n with a probability of
  // n! k! / (n + k)!, which is 1 in 59,000.
  static constexpr int kPeakFactor = 4;
  // One pause, however long, thus justifies only 100 ms, which is the period of a Linux CPU quota.
  static constexpr Duration kMaxFirstPeak = 100ms / kPeakFactor;
  // A failed peer is noticed within a third of the default liveness timeout.
  static constexpr Duration kMaxPeak = Duration{10s} / kPeakFactor;
  // Many retransmissions. A peer that is this slow reports its queue delay.
  static constexpr Duration kMaxUnansweredTime = 1s;

  // Requires that `time` is not before `activity_time_`.
  Duration get_peak(TimePoint time) const {
    return std::max<Duration>(peak_ - (time - activity_time_) / kRememberedWaitCount, 0s);
  }

  TimePoint activity_time_;
  TimePoint request_time_ = kNever;  // Of the oldest request that only data has followed.
  Duration peak_{};                  // The longest recent wait for an answer, at `activity_time_`.
};

}  // namespace hst::core
