#pragma once

#include <vector>

#include "loadtest/terminals/terminal.h"

namespace hst::terminals {

// For any `count`, selects round(count * fraction) evenly spaced indices among the first `count`.
bool is_selected(std::uint64_t index, double fraction);

// The open-loop load on one shard's terminals of one class: arrivals, late logons and scenario events.
class Workload {
 public:
  // Requires context.start_time. Whatever is scheduled before `resume_time` is omitted, except logons.
  Workload(ShardContext& context, scenario::ClassIndex class_index, std::vector<Terminal*> terminals,
           Duration resume_time);
  Workload(const Workload&) = delete;
  Workload& operator=(const Workload&) = delete;

  // Submits a bounded number of the orders that are due.
  void submit_due_orders();
  // kNever once every order is submitted.
  TimePoint get_next_time() const;

 private:
  struct BurstProgress {
    Duration begin_time;
    scenario::Burst burst;
    std::uint64_t submitted_count = 0;
  };

  void schedule_event(const scenario::Event& event, std::size_t event_index);
  std::vector<Terminal*> select_terminals(double fraction, std::size_t event_index) const;
  Duration get_next_time(const BurstProgress& progress) const;
  void submit_orders(Terminal& terminal, std::uint32_t order_count, std::uint32_t reply_count, Duration time);

  ShardContext& context_;
  scenario::ClassIndex class_index_;
  const scenario::TerminalClass& class_;
  std::vector<Terminal*> terminals_;
  ArrivalProcess arrivals_;
  std::vector<BurstProgress> bursts_;
};

}  // namespace hst::terminals
