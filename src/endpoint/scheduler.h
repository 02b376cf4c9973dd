#pragma once

#include <deque>
#include <vector>

#include "wire/packet_header.h"

namespace hst::core {

// Tells which connections need service: those marked ready, in order, and those whose timer has expired.
class Scheduler {
 public:
  void add_route() { entries_.emplace_back(); }

  void mark_ready(Route route) {
    if (!std::exchange(entries_[route].is_ready, true)) ready_.push_back(route);
  }
  bool has_ready() const { return !ready_.empty(); }
  Route get_first_ready() const { return ready_.front(); }
  void pop_first_ready() {
    entries_[ready_.front()].is_ready = false;
    ready_.pop_front();
  }

  // Keeps an earlier timer. Most packets postpone their connection's deadline, and an occasional early expiry
  // costs less than a heap update for each.
  void arm_timer(Route route, TimePoint deadline) {
    if (deadline < entries_[route].deadline) move_timer(route, deadline);
  }
  void cancel_timer(Route route);
  TimePoint get_next_deadline() const { return heap_.empty() ? kNever : heap_.front().deadline; }
  Route pop_next_timer();

 private:
  struct Entry {
    TimePoint deadline = kNever;  // kNever if the route is not in the heap.
    std::uint32_t heap_index = 0;
    bool is_ready = false;
  };
  struct Timer {
    TimePoint deadline;
    Route route;
  };

  void move_timer(Route route, TimePoint deadline);
  void store_timer(std::size_t index, Timer timer);

  std::vector<Entry> entries_;
  std::deque<Route> ready_;
  std::vector<Timer> heap_;
};

}  // namespace hst::core
