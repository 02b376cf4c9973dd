#pragma once

#include <deque>
#include <vector>

#include "base/prefetch.h"
#include "wire/packet_header.h"

namespace hst::core {

// Tells which connections need service: those marked ready, in order, and those whose timer has expired.
class Scheduler {
 public:
  void add_route() { entries_.emplace_back(); }

  void mark_ready(Route route) {
    Entry& entry = entries_[route];
    if (std::exchange(entry.is_ready, true)) return;
    if (!entry.is_urgent || std::ssize(ready_) <= kMaxUrgentIndex) return ready_.push_back(route);
    ready_.insert(ready_.begin() + kMaxUrgentIndex, route);
  }
  std::size_t get_route_count() const { return entries_.size(); }
  bool has_timer(Route route) const { return entries_[route].deadline != kNever; }
  // An urgent route overtakes a long queue.
  void set_urgent(Route route, bool is_urgent) { entries_[route].is_urgent = is_urgent; }
  void prefetch_route(Route route) const { prefetch_memory(&entries_[route], sizeof(Entry)); }
  bool has_ready() const { return !ready_.empty(); }
  std::size_t get_ready_count() const { return ready_.size(); }
  Route get_first_ready() const { return ready_.front(); }
  void pop_first_ready() {
    entries_[ready_.front()].is_ready = false;
    ready_.pop_front();
  }

  // Replaces the route's deadline. kNever cancels its timer.
  void set_deadline(Route route, TimePoint deadline);
  TimePoint get_next_deadline() const { return heap_.empty() ? kNever : heap_.front().deadline; }
  Route pop_next_timer();

 private:
  static constexpr std::uint32_t kNotInHeap = UINT32_MAX;
  // This many datagrams take about one trip between servers to send.
  static constexpr std::ptrdiff_t kMaxUrgentIndex = 32;

  struct Entry {
    TimePoint deadline = kNever;
    std::uint32_t heap_index = kNotInHeap;
    bool is_ready = false;
    bool is_urgent = false;
  };
  struct Timer {
    TimePoint deadline;
    Route route;
  };

  // Moves or removes postponed timers until the root has its route's current deadline.
  void update_root();
  void sift_up(std::size_t index, Timer timer);
  void replace_root(Timer timer);
  void store_timer(std::size_t index, Timer timer);

  std::vector<Entry> entries_;
  std::deque<Route> ready_;
  // Most packets postpone a deadline, so a timer keeps its earlier deadline until it becomes the root.
  std::vector<Timer> heap_;
};

}  // namespace hst::core
