#include "controller/repair_planner.h"

#include <algorithm>
#include <functional>

#include "support/mix_bits.h"

namespace hst::controller {
namespace {

using NodeList = std::vector<const HolderNode*>;

std::size_t count_in_domain(const NodeList& nodes, const std::string& domain) {
  return std::ranges::count(nodes, domain, &HolderNode::domain);
}

std::size_t count_domains(const NodeList& nodes) {
  std::size_t count = 0;
  for (auto node = nodes.begin(); node != nodes.end(); ++node)
    count += std::ranges::find(nodes.begin(), node, (*node)->domain, &HolderNode::domain) == node ? 1 : 0;
  return count;
}

NodeList filter_nodes(NodeList nodes, const auto& is_selected) {
  std::erase_if(nodes, [&](const HolderNode* node) { return !is_selected(*node); });
  return nodes;
}

std::vector<LogRange> intersect_ranges(const std::vector<LogRange>& ranges, const HolderNode& node) {
  std::vector<LogRange> result;
  for (const LogRange& range : ranges)
    std::ranges::copy(node.list_missing_ranges(range), back_inserter(result));
  return result;
}

class SpanPlanner {
 public:
  SpanPlanner(const SpanTable& table, const Span& span, TimePoint now)
      : table_(table), policy_(table.policy), span_(span), now_(now), record_(span.record) {
    for (const auto& [name, role] : record_.roles) {
      if (role == SpanRole::kFormerHolder) continue;
      (role == SpanRole::kHolder ? holders_ : spares_).push_back(&table.get_nodes().at(name));
    }
  }

  RepairPlan plan_repair(bool is_term_verified) {
    plan_.range = record_.range;
    if (is_term_verified) find_lost_ranges();
    plan_.is_under_replicated = is_under_replicated();
    add_targets();
    if (record_.roles == span_.record.roles) remove_holders();
    if (record_.roles != span_.record.roles) plan_.record = std::move(record_);
    return std::move(plan_);
  }

 private:
  std::size_t count_missing_copies(const NodeList& nodes) const {
    return std::max(
        policy_.target_copy_count - std::min(policy_.target_copy_count, nodes.size()),
        policy_.target_domain_count - std::min(policy_.target_domain_count, count_domains(nodes)));
  }

  bool is_owner(const HolderNode& node) const { return node.name == record_.owner_name; }

  // Whether the node has every entry that is not lost.
  bool is_complete(const HolderNode& node) const {
    return node.is_available() && node.has_reported(span_) &&
           node.list_missing_ranges(record_.range) == plan_.lost_ranges;
  }

  void find_lost_ranges() {
    std::vector<LogRange> ranges{record_.range};
    ranges.front().begin_index =
        std::max(record_.range.begin_index, table_.get_floor_index(record_.range.log));
    if (ranges.front().is_empty()) return;
    bool has_member = false;
    for (const NodeList* nodes : {&holders_, &spares_}) {
      for (const HolderNode* node : *nodes) {
        if (node->state == MemberState::kRemoved) continue;
        const auto overlaps_span = std::bind_front(&LogRange::overlaps_range, record_.range);
        if (!node->has_reported(span_) || std::ranges::any_of(node->report.unwritten_ranges, overlaps_span))
          return;
        ranges = intersect_ranges(ranges, *node);
        has_member = true;
      }
    }
    if (has_member) plan_.lost_ranges = std::move(ranges);
  }

  bool is_under_replicated() const {
    const NodeList copies = filter_nodes(holders_, [&](const HolderNode& node) {
      // Otherwise each new span would count until its members' reports arrive.
      const bool is_report_pending = node.is_available() && !node.has_reported(span_) &&
                                     span_.naming_numbers.at(node.name) == span_.creation_number;
      return node.is_staying() && (is_complete(node) || is_report_pending);
    });
    return count_missing_copies(copies) > 0 || std::ranges::any_of(holders_, [&](const HolderNode* node) {
             return is_owner(*node) && node->is_staying() && node->is_available() &&
                    std::ranges::count(copies, node) == 0;
           });
  }

  // An absent node counts until repair_delay, unless this term knows that it had not finished its copy.
  bool is_counted(const HolderNode& node) const {
    if (!node.is_staying() || node.is_available()) return node.is_staying();
    const std::uint64_t naming_number = span_.naming_numbers.at(node.name);
    return now_ - node.absence_start < policy_.repair_delay &&
           node.list_missing_ranges(record_.range).empty() &&
           (naming_number == span_.creation_number || naming_number <= node.report.version_number);
  }

  bool can_be_target(const HolderNode& node) const {
    return node.is_staying() && node.is_available() && std::ranges::count(holders_, &node) == 0;
  }

  // The spans of one log prefer the same nodes, so that a consumer reads it from few.
  const HolderNode* select_target(const NodeList& copies) const {
    const auto get_cost = [&](const HolderNode& node) {
      return std::tuple{count_in_domain(copies, node.domain), std::ranges::count(spares_, &node) == 0,
                        node.state != MemberState::kServing,
                        mix_bits(record_.range.log.get_value() + hash_text(node.name))};
    };
    const HolderNode* target = nullptr;
    decltype(get_cost(*target)) min_cost;
    for (const auto& [name, node] : table_.get_nodes()) {
      if (!can_be_target(node)) continue;
      if (const auto cost = get_cost(node); target == nullptr || cost < min_cost) {
        target = &node;
        min_cost = cost;
      }
    }
    const bool is_useful = copies.size() < policy_.target_copy_count || std::get<0>(min_cost) == 0;
    return is_useful ? target : nullptr;
  }

  void add_targets() {
    NodeList copies = filter_nodes(holders_, [&](const HolderNode& node) { return is_counted(node); });
    const auto add_target = [&](const HolderNode& node) {
      record_.roles[node.name] = SpanRole::kHolder;
      holders_.push_back(&node);
      copies.push_back(&node);
    };
    // Replay of one directory returns the records that its node has delivered.
    const auto owner = table_.get_nodes().find(record_.owner_name);
    if (owner != table_.get_nodes().end() && can_be_target(owner->second)) {
      add_target(owner->second);
    } else if (owner != table_.get_nodes().end() && owner->second.is_staying()) {
      plan_.lacks_target = std::ranges::count(holders_, &owner->second) == 0;
    }
    plan_.is_awaiting_reports = span_.record.roles.size() < policy_.target_copy_count &&
                                now_ - span_.creation_time < kHolderReportDelay;
    while (!plan_.is_awaiting_reports && count_missing_copies(copies) > 0) {
      const HolderNode* target = select_target(copies);
      plan_.lacks_target |= target == nullptr;
      if (target == nullptr) break;
      add_target(*target);
    }
  }

  // Whether the staying holders have taken over from a leaving one. One of them may be absent, and a failure
  // domain may be missing if it is not that of `leaving_node`.
  bool is_replaced(const HolderNode& leaving_node) const {
    const NodeList copies = filter_nodes(holders_, [&](const HolderNode& node) { return is_counted(node); });
    const NodeList available_copies = filter_nodes(copies, std::mem_fn(&HolderNode::is_available));
    const bool are_complete =
        std::ranges::all_of(available_copies, [&](const HolderNode* node) { return is_complete(*node); });
    return are_complete && !available_copies.empty() && copies.size() >= policy_.target_copy_count &&
           available_copies.size() + 1 >= policy_.target_copy_count &&
           (count_missing_copies(copies) == 0 || count_in_domain(copies, leaving_node.domain) > 0);
  }

  void remove_holders() {
    NodeList confirmed_nodes = filter_nodes(
        holders_, [&](const HolderNode& node) { return node.is_staying() && node.has_confirmed(span_); });
    NodeList nodes = holders_;
    nodes.insert(nodes.end(), spares_.begin(), spares_.end());
    for (const HolderNode* node : nodes) {
      const NodeList others =
          filter_nodes(confirmed_nodes, [&](const HolderNode& other) { return &other != node; });
      const bool is_surplus = others.size() >= policy_.replica_count && count_missing_copies(others) == 0;
      SpanRole& role = record_.roles[node->name];
      // While a drained node is a member, its copy may be the only one outside a failure domain.
      const bool is_spread =
          count_in_domain(others, node->domain) > 0 || count_domains(others) >= policy_.replica_count;
      if (is_surplus && is_spread && !is_owner(*node)) {
        role = SpanRole::kFormerHolder;
        confirmed_nodes = others;
      } else if (role == SpanRole::kHolder && !node->is_staying() && (is_surplus || is_replaced(*node))) {
        role = SpanRole::kSpareHolder;
      }
    }
  }

  const SpanTable& table_;
  const SpanPolicy& policy_;
  const Span& span_;
  const TimePoint now_;
  SpanRecord record_;
  NodeList holders_;
  NodeList spares_;
  RepairPlan plan_;
};

}  // namespace

RecordingPlan plan_recording(const SpanTable& table, const std::string& reporter_name,
                             const UnrecordedSpan& unrecorded, SystemTime record_time) {
  RecordingPlan plan;
  LogRange remainder = unrecorded.range;
  if (FloorRecord floor = table.get_floor(remainder.log); remainder.begin_index < floor.index) {
    remainder.begin_index = floor.index;
    if (floor.reader_names.insert(reporter_name).second) plan.floor = std::move(floor);
  }
  const auto is_member = [&](const std::string& name) {
    const auto node = table.get_nodes().find(name);
    return node != table.get_nodes().end() && node->second.state != MemberState::kRemoved;
  };
  const std::string owner_name =
      table.get_nodes().contains(unrecorded.owner_name) ? unrecorded.owner_name : "";
  const auto add_span = [&](std::uint64_t end_index) {
    if (end_index <= remainder.begin_index) return;
    const double share = static_cast<double>(end_index - remainder.begin_index) /
                         static_cast<double>(unrecorded.range.end_index - unrecorded.range.begin_index);
    SpanRecord& span = plan.spans.emplace_back(
        SpanRecord{{remainder.log, remainder.begin_index, end_index},
                   owner_name,
                   static_cast<std::uint64_t>(share * static_cast<double>(unrecorded.size)),
                   unrecorded.entry_time,
                   record_time,
                   {{reporter_name, SpanRole::kHolder}}});
    for (const std::string& name : unrecorded.member_names) {
      if (is_member(name)) span.roles[name] = SpanRole::kHolder;
    }
  };
  for (const Span* span : table.list_overlapping_spans(remainder)) {
    add_span(span->record.range.begin_index);
    remainder.begin_index = std::max(remainder.begin_index, span->record.range.end_index);
    if (span->record.roles.contains(reporter_name)) continue;
    SpanRecord& record = plan.spans.emplace_back(span->record);
    record.roles[reporter_name] = SpanRole::kHolder;
    if (record.owner_name.empty()) record.owner_name = owner_name;
  }
  add_span(remainder.end_index);
  return plan;
}

std::vector<RepairPlan> plan_repairs(const SpanTable& table, std::span<const LogRange> ranges,
                                     bool is_term_verified, TimePoint now) {
  std::vector<RepairPlan> plans;
  for (const LogRange& range : ranges) {
    const auto span = table.get_spans().find(range);
    plans.push_back(span == table.get_spans().end()
                        ? RepairPlan{range}
                        : SpanPlanner{table, span->second, now}.plan_repair(is_term_verified));
  }
  return plans;
}

}  // namespace hst::controller
