#include "server/attempt_limiter.h"

namespace hst::server {

void AttemptLimiter::add_attempt(ConnectionHandle handle, TimePoint now, Duration client_rtt,
                                 bool is_unpaced_drain) {
  if (now - std::exchange(last_start_time_, now) > kOverduePeriod) window_ = kInitialWindow;
  // PREPARE, PROBE and the commit take one client round trip each. Two more allow for loss.
  const TimePoint due_time = now + 5 * client_rtt + (is_unpaced_drain ? kDrainDelayLimit : kDelayLimit);
  attempts_[handle] = {now + kNewPeriod, now + kYoungPeriod, due_time, due_time + kOverduePeriod};
  phases_[kNew].emplace(now + kNewPeriod, handle);
}

void AttemptLimiter::remove_attempt(ConnectionHandle handle) {
  const auto attempt = attempts_.extract(handle);
  if (attempt.empty()) return;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase)
    phases_[phase].erase({attempt.mapped()[phase], handle});
}

void AttemptLimiter::complete_attempt(ConnectionHandle handle, TimePoint now) {
  const auto attempt = attempts_.find(handle);
  if (attempt == attempts_.end() || now > attempt->second[kOnTime]) {
    window_ = std::max(window_ - 1, kMinWindow);
  } else if (2 * count_attempts_in_window() >= window_) {
    ++window_;
  }
  remove_attempt(handle);
}

void AttemptLimiter::advance_time(TimePoint now) {
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    auto& entries = phases_[phase];
    for (; !entries.empty() && entries.begin()->first <= now; entries.erase(entries.begin())) {
      const ConnectionHandle handle = entries.begin()->second;
      if (phase == kOverdue) {
        attempts_.erase(handle);
      } else {
        phases_[phase + 1].emplace(attempts_.at(handle)[phase + 1], handle);
      }
    }
  }
}

bool AttemptLimiter::allows_attempt() const {
  return phases_[kNew].size() < kMaxNewCount && count_attempts_in_window() < window_;
}

TimePoint AttemptLimiter::get_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& entries : phases_) {
    if (!entries.empty()) deadline = std::min(deadline, entries.begin()->first);
  }
  return deadline;
}

}  // namespace hst::server
