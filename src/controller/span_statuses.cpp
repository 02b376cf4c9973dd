#include "controller/span_statuses.h"

#include <utility>

namespace hst::controller {

void SpanStatuses::set_verdict(const RepairPlan& plan, const Span* span) {
  if (const auto previous = verdicts_.extract(plan.range)) remove_verdict(plan.range.log, previous.mapped());
  if (span == nullptr || (!plan.is_under_replicated && plan.lost_ranges.empty())) return;
  Verdict& verdict = verdicts_[plan.range] = {{}, plan.is_under_replicated, plan.lost_ranges};
  for (const auto& [name, number] : span->naming_numbers) verdict.holder_names.push_back(name);
  add_verdict(plan.range.log, verdict);
}

void SpanStatuses::add_verdict(Incarnation log, const Verdict& verdict) {
  for (const std::string& name : verdict.holder_names) {
    NodeStatus& node = nodes_[name];
    if (verdict.is_under_replicated) ++node.under_replicated_counts[log];
    node.lost_ranges.insert(verdict.lost_ranges.begin(), verdict.lost_ranges.end());
    changed_names_.insert(name);
  }
}

void SpanStatuses::remove_verdict(Incarnation log, const Verdict& verdict) {
  for (const std::string& name : verdict.holder_names) {
    NodeStatus& node = nodes_.at(name);
    if (verdict.is_under_replicated && --node.under_replicated_counts.at(log) == 0)
      node.under_replicated_counts.erase(log);
    for (const LogRange& range : verdict.lost_ranges) node.lost_ranges.erase(node.lost_ranges.find(range));
    changed_names_.insert(name);
  }
}

void SpanStatuses::reset_node(const std::string& name) {
  nodes_[name].last_status.reset();
  changed_names_.insert(name);
}

std::vector<std::pair<std::string, SpanStatus>> SpanStatuses::take_changes() {
  // Bounds a message. The first ranges suffice for an alert.
  constexpr std::size_t kMaxLostRangeCount = 1000;
  std::vector<std::pair<std::string, SpanStatus>> changes;
  for (const std::string& name : std::exchange(changed_names_, {})) {
    NodeStatus& node = nodes_.at(name);
    SpanStatus status;
    for (const auto& [log, count] : node.under_replicated_counts) status.under_replicated_logs.push_back(log);
    for (const LogRange& range : node.lost_ranges) {
      std::vector<LogRange>& ranges = status.lost_ranges;
      if (!ranges.empty() && ranges.back().log == range.log && range.begin_index <= ranges.back().end_index) {
        ranges.back().end_index = std::max(ranges.back().end_index, range.end_index);
      } else if (ranges.size() < kMaxLostRangeCount) {
        ranges.push_back(range);
      }
    }
    if (std::exchange(node.last_status, status) != status) changes.emplace_back(name, std::move(status));
  }
  return changes;
}

}  // namespace hst::controller
