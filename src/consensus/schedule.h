// The time of a ReplicatedLog, and when its next update is due.
#pragma once

#include <algorithm>
#include <utility>

#include "base/timers.h"
#include "hst/types.h"

namespace hst::replication {

using namespace std::chrono_literals;

// All work happens in updates, each of which derives from the current state what to append, write and send.
// A tick is an update that also does the periodic work.
//
// The time here omits the periods in which this process did not run. Otherwise a process that was paused or
// overloaded would find its peers silent, while their answers wait in its socket.
class Schedule {
 public:
  static constexpr Duration kTickInterval = 250ms;

  void start(TimePoint driver_time) { driver_time_ = now_ = deadline_ = next_tick_time_ = driver_time; }
  void advance_time(TimePoint driver_time) {
    if (driver_time <= driver_time_) return;
    const Duration elapsed_time = driver_time - std::exchange(driver_time_, driver_time);
    now_ = std::min(now_ + elapsed_time, std::max(now_, deadline_) + kMaxLateness);
  }
  TimePoint get_time() const { return now_; }
  TimePoint get_driver_time() const { return driver_time_; }
  TimePoint get_driver_deadline() const { return driver_time_ + (std::max(deadline_, now_) - now_); }

  // Each update repeats the requests for a later time that still apply.
  void request_update_at(TimePoint time) { deadline_ = std::min(deadline_, time); }
  void request_update() { request_update_at(now_); }
  void request_tick() {
    next_tick_time_ = now_;
    request_update();
  }
  void request_tick_at(TimePoint time) {
    next_tick_time_ = std::min(next_tick_time_, time);
    request_update_at(time);
  }
  // Returns whether `time` has come, and otherwise requests an update for it.
  bool poll_deadline(TimePoint time) {
    if (time > now_) request_update_at(time);
    return time <= now_;
  }

  bool is_update_due() const { return deadline_ <= now_; }
  // Returns whether the update is a tick.
  bool begin_update() {
    const bool is_tick = next_tick_time_ <= now_;
    if (is_tick) next_tick_time_ = now_ + kTickInterval;
    deadline_ = next_tick_time_;
    return is_tick;
  }

 private:
  // A few scheduler time slices. A longer delay after a deadline means that the process did not run.
  static constexpr Duration kMaxLateness = 10ms;

  TimePoint driver_time_;
  TimePoint now_;
  TimePoint deadline_;
  TimePoint next_tick_time_;
};

// Repeats a request whose answer may change: at once, and then at growing intervals.
class BackoffTimer {
 public:
  BackoffTimer() { timer_.start(); }

  // Call it in every update. It requests the update for the next repetition.
  bool poll_due(Schedule& schedule) {
    const bool is_due = timer_.poll_due(schedule.get_time(), /*rtt=*/0s);
    schedule.request_update_at(timer_.get_deadline());
    return is_due;
  }

 private:
  core::RepeatTimer timer_;
};

}  // namespace hst::replication
