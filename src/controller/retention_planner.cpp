#include "controller/retention_planner.h"

#include <algorithm>
#include <deque>

namespace hst::controller {
namespace {

class RetentionPlanner {
 public:
  RetentionPlanner(const SpanTable& table, std::size_t max_span_count)
      : table_(table), remaining_count_(max_span_count) {}

  // A log's earlier entries are older, whenever they were recorded.
  void expire_by_age(SystemTime expiry_time) {
    for (const auto& [time, range] : table_.get_age_order()) {
      if (time > expiry_time || remaining_count_ == 0) break;
      expire_span(range);
    }
  }

  // One log's spans expire by index, and those of different logs by their owners' times. A span that the node
  // is still fetching takes no space yet.
  void expire_by_size(const HolderNode& node) {
    if (!node.is_connected || node.spans_size <= node.report.max_held_size) return;
    std::map<Incarnation, std::deque<const SpanRecord*>> logs;
    std::uint64_t size = 0;
    for (const LogRange& range : node.spans) {
      const Span& span = table_.get_spans().at(range);
      if (is_expired(range) || !node.has_reported(span) ||
          node.list_missing_ranges(range) == std::vector{range})
        continue;
      logs[range.log].push_back(&span.record);
      size += span.record.size;
    }
    std::set<std::pair<SystemTime, Incarnation>> oldest_spans;
    for (const auto& [log, spans] : logs) oldest_spans.emplace(spans.front()->entry_time, log);
    while (size > node.report.max_held_size && remaining_count_ > 0) {
      const Incarnation log = oldest_spans.extract(oldest_spans.begin()).value().second;
      std::deque<const SpanRecord*>& spans = logs.at(log);
      expire_span(spans.front()->range);
      size -= spans.front()->size;
      spans.pop_front();
      if (!spans.empty()) oldest_spans.emplace(spans.front()->entry_time, log);
    }
  }

  std::vector<FloorRecord> list_floors() const {
    std::vector<FloorRecord> floors;
    for (const auto& [log, index] : floor_indexes_) {
      floors.push_back(table_.get_floor(log));
      floors.back().index = std::max(floors.back().index, index);
    }
    return floors;
  }

 private:
  bool is_expired(const LogRange& range) const {
    const auto entry = floor_indexes_.find(range.log);
    return entry != floor_indexes_.end() && range.end_index <= entry->second;
  }

  void expire_span(const LogRange& range) {
    floor_indexes_[range.log] = std::max(floor_indexes_[range.log], range.end_index);
    --remaining_count_;
  }

  const SpanTable& table_;
  std::size_t remaining_count_;
  std::map<Incarnation, std::uint64_t> floor_indexes_;
};

}  // namespace

std::vector<FloorRecord> plan_retention(const SpanTable& table, std::optional<SystemTime> expiry_time,
                                        const std::set<std::string>& nodes, std::size_t max_span_count) {
  RetentionPlanner planner{table, max_span_count};
  if (expiry_time) planner.expire_by_age(*expiry_time);
  for (const std::string& name : nodes) planner.expire_by_size(table.get_nodes().at(name));
  return planner.list_floors();
}

}  // namespace hst::controller
