#pragma once

#include "controller/repair_planner.h"

namespace hst::controller {

// Sums the verdicts on spans up for each holder.
class SpanStatuses {
 public:
  // Replaces the verdict on `plan.range`. `span` is null if that has expired.
  void set_verdict(const RepairPlan& plan, const Span* span);
  // Makes take_changes() return that node's status, even if it has not changed.
  void reset_node(const std::string& name);
  std::vector<std::pair<std::string, SpanStatus>> take_changes();

 private:
  struct Verdict {
    std::vector<std::string> holder_names;
    bool is_under_replicated = false;
    std::vector<LogRange> lost_ranges;
  };
  struct NodeStatus {
    std::map<Incarnation, std::size_t> under_replicated_counts;
    std::multiset<LogRange> lost_ranges;
    std::optional<SpanStatus> last_status;
  };

  void add_verdict(Incarnation log, const Verdict& verdict);
  void remove_verdict(Incarnation log, const Verdict& verdict);

  std::map<LogRange, Verdict> verdicts_;  // Omits the healthy spans.
  std::map<std::string, NodeStatus> nodes_;
  std::set<std::string> changed_names_;
};

}  // namespace hst::controller
