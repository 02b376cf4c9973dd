#include "controller/span_keeper.h"

#include <algorithm>
#include <utility>

#include "controller/log_records.h"
#include "controller/retention_planner.h"
#include "support/errors.h"

namespace hst::controller {
namespace {

TimePoint add_delay(TimePoint time, Duration delay) {
  // A later deadline only wakes the controller in vain, and does not overflow.
  constexpr Duration kMaxDelay = std::chrono::hours{24};
  return time + std::min(delay, kMaxDelay);
}

}  // namespace

// --- Input ---

void validate_report(const HolderReport& report) {
  // Bounds the sums of sizes.
  constexpr std::uint64_t kMaxSpanSize = std::uint64_t{1} << 42;
  const auto is_misordered = [](const LogRange& first, const LogRange& second) {
    return std::tie(second.log, second.begin_index) < std::tie(first.log, first.end_index);
  };
  const auto is_invalid = [](const UnrecordedSpan& span) {
    return span.range.is_empty() || span.size > kMaxSpanSize;
  };
  if (std::ranges::any_of(report.missing_ranges, &LogRange::is_empty) ||
      std::ranges::adjacent_find(report.missing_ranges, is_misordered) != report.missing_ranges.end())
    throw_invalid_input("a holder's missing_ranges must be ascending, disjoint and not empty");
  if (report.unrecorded_spans.size() > HolderReport::kMaxUnrecordedSpanCount ||
      std::ranges::any_of(report.unrecorded_spans, is_invalid))
    throw_invalid_input("a holder's unrecorded_spans are too many, empty or too large");
  if (report.replica_count == 0 || report.retention_age <= Duration{} || report.repair_delay < Duration{})
    throw_invalid_input(
        "a holder's replica_count and retention_age must be positive, and repair_delay not negative");
}

void SpanKeeper::handle_report(const std::string& node_name, HolderReport report, TimePoint arrival_time,
                               TimePoint now) {
  const NodeRecord* member = state_.find_member(node_name);
  if (member == nullptr) return;
  clock_.add_sample(node_name, member->node.failure_domain, report.time, arrival_time);
  HolderNode& node = table_.get_node(node_name);
  const bool was_available = node.is_available();
  const bool was_connected = std::exchange(node.is_connected, true);
  const HolderReport previous = std::exchange(node.report, std::move(report));
  if (!was_connected) statuses_.reset_node(node_name);
  if (!was_connected || node.is_available() != was_available) mark_node_spans(node);
  if (node.is_available() && !was_available) {
    absent_nodes_.erase({node.absence_start, node_name});
    has_new_candidates_ = true;
  } else if (was_available && !node.is_available()) {
    absent_nodes_.emplace(node.absence_start = now, node_name);
  }

  std::vector<LogRange> changed_ranges;
  std::ranges::set_symmetric_difference(previous.missing_ranges, node.report.missing_ranges,
                                        back_inserter(changed_ranges));
  if (previous.unwritten_ranges != node.report.unwritten_ranges)
    std::ranges::copy(previous.unwritten_ranges, back_inserter(changed_ranges));
  for (const LogRange& range : changed_ranges) {
    if (range.begin_index < table_.get_floor_index(range.log)) recording_names_.insert(node_name);
    for (const Span* span : table_.list_overlapping_spans(range)) {
      if (node.spans.contains(span->record.range)) marked_spans_.insert(span->record.range);
    }
  }
  marked_spans_.merge(std::exchange(unreported_spans_[node_name], {}));
  if (!node.report.unrecorded_spans.empty() || !node.report.expired_ranges.empty())
    recording_names_.insert(node_name);
  grown_names_.insert(node_name);
  const auto get_settings = [](const HolderReport& source) {
    return std::tie(source.replica_count, source.repair_delay, source.retention_age);
  };
  is_policy_outdated_ |= get_settings(previous) != get_settings(node.report);
}

void SpanKeeper::handle_disconnection(const std::string& node_name, TimePoint now) {
  if (!table_.get_nodes().contains(node_name)) return;
  HolderNode& node = table_.get_node(node_name);
  if (node.is_available()) absent_nodes_.emplace(node.absence_start = now, node_name);
  if (std::exchange(node.is_connected, false)) mark_node_spans(node);
}

void SpanKeeper::mark_node_spans(const HolderNode& node) {
  marked_spans_.insert(node.spans.begin(), node.spans.end());
}

void SpanKeeper::read_nodes() {
  const ClusterState::CommitOrder& order = state_.get_shared_order();
  for (auto entry = order.lower_bound({next_shared_number_, {}}); entry != order.end(); ++entry) {
    if (!entry->second.starts_with(kNodePrefix)) continue;
    const auto record = state_.get_nodes().find(entry->second.substr(kNodePrefix.size()));
    if (record == state_.get_nodes().end()) continue;
    HolderNode& node = table_.get_node(record->first);
    if (node.state == record->second.state && node.domain == record->second.node.failure_domain) continue;
    node.state = record->second.state;
    node.domain = record->second.node.failure_domain;
    if (node.state == MemberState::kRemoved) clock_.remove_node(node.name);
    if (!node.is_available()) absent_nodes_.emplace(node.absence_start, node.name);
    mark_node_spans(node);
    is_policy_outdated_ = has_new_candidates_ = true;
  }
  next_shared_number_ = state_.get_view().version.number + 1;
}

bool SpanKeeper::read_spans(TimePoint now) {
  const ClusterState::CommitOrder& order = state_.get_private_order();
  auto entry = order.lower_bound({next_private_position_.first, next_private_position_.second});
  // A record costs less than its planning, so the reader stays ahead of the planners' writes.
  for (std::size_t count = 0; entry != order.end() && count < 4 * kMaxStepSpanCount; ++entry, ++count) {
    const auto [commit_number, key] = *entry;
    const std::string_view value = state_.get_view().get_value(key);
    if (key.starts_with(kSpanPrefix) && !value.empty()) {
      SpanRecord span = decode_span(value);
      if (span.range.end_index <= table_.get_floor_index(span.range.log)) merged_logs_.insert(span.range.log);
      if (span.owner_name.empty()) due_ownerless_logs_.insert(span.range.log);
      marked_spans_.insert(span.range);
      table_.set_span(std::move(span), commit_number, now);
    } else if (key.starts_with(kLogPrefix) && !value.empty()) {
      if (ownerless_logs_.contains(decode_log_id(value))) due_ownerless_logs_.insert(decode_log_id(value));
    } else if (key.starts_with(kFloorPrefix) && !value.empty()) {
      FloorRecord floor = decode_floor(value);
      merged_logs_.insert(floor.log);
      table_.set_floor(std::move(floor));
    }
  }
  next_private_position_ = entry == order.end()
                               ? std::pair{state_.get_view().version.number + 1, std::string{}}
                               : std::pair{entry->first, std::string{entry->second}};
  return entry == order.end();
}

void SpanKeeper::update_policy() {
  SpanPolicy policy{.retention_age = Duration{}};
  std::size_t staying_count = 0;
  std::set<std::string_view> domains;
  std::set<std::string_view> staying_domains;
  for (const auto& [name, node] : table_.get_nodes()) {
    if (node.state == MemberState::kRemoved) continue;
    domains.insert(node.domain);
    if (node.is_staying()) {
      ++staying_count;
      staying_domains.insert(node.domain);
    }
    if (node.report.replica_count == 0) continue;
    policy.replica_count = std::max<std::size_t>(policy.replica_count, node.report.replica_count);
    policy.repair_delay = std::max(policy.repair_delay, node.report.repair_delay);
    policy.retention_age = std::max(policy.retention_age, node.report.retention_age);
  }
  policy.target_copy_count = std::min(policy.replica_count, staying_count);
  policy.target_domain_count = std::min(policy.replica_count, staying_domains.size());
  domain_count_ = domains.size();
  if (std::exchange(table_.policy, policy) == policy) return;
  for (const auto& [range, span] : table_.get_spans()) marked_spans_.insert(marked_spans_.end(), range);
  for (const auto& [name, node] : table_.get_nodes()) {
    if (!node.is_available()) absent_nodes_.emplace(node.absence_start, name);
  }
}

void SpanKeeper::mark_due_spans(TimePoint now) {
  if (std::exchange(has_new_candidates_, false))
    marked_spans_.merge(std::exchange(spans_without_target_, {}));
  while (!new_spans_.empty() && now - new_spans_.begin()->first >= kHolderReportDelay)
    marked_spans_.insert(new_spans_.extract(new_spans_.begin()).value().second);
  while (!absent_nodes_.empty() && now - absent_nodes_.begin()->first >= table_.policy.repair_delay)
    mark_node_spans(table_.get_node(absent_nodes_.extract(absent_nodes_.begin()).value().second));
}

// --- Planning ---

RecordMap SpanKeeper::plan_changes(bool is_term_verified, TimePoint now) {
  read_nodes();
  deadline_ = now;
  if (!read_spans(now)) return {};
  deadline_ = kNever;
  if (std::exchange(is_policy_outdated_, false)) update_policy();
  if (table_.policy.replica_count == 0) return {};
  // Only a span with a missing range can be lost.
  if (std::exchange(is_term_verified_, is_term_verified) != is_term_verified) {
    for (const auto& [name, node] : table_.get_nodes()) {
      if (!node.report.missing_ranges.empty()) mark_node_spans(node);
    }
  }
  clock_.update_estimate(domain_count_, table_.policy.retention_age, now);
  for (const Incarnation log : std::exchange(merged_logs_, {})) {
    const FloorRecord floor = table_.get_floor(log);
    if (!table_.list_expired_spans(floor).empty()) write_floor(floor);
  }
  record_owners(now);
  mark_due_spans(now);
  record_spans(now);
  expire_spans(now);
  repair_spans(now);
  deadline_ = find_deadline(now);
  return std::exchange(changes_, {});
}

// A node can report a converted log's chunks before that log has its record.
void SpanKeeper::record_owners(TimePoint now) {
  for (const Incarnation log : std::exchange(due_ownerless_logs_, {})) {
    const std::string_view value = state_.get_view().get_value(make_log_key(log));
    if (value.empty()) {
      ownerless_logs_.insert(log);
      continue;
    }
    ownerless_logs_.erase(log);
    const std::string owner_name = decode_log(value).get_owner_name();
    for (const Span* span : table_.list_overlapping_spans({log, 0, UINT64_MAX})) {
      if (!span->record.owner_name.empty()) continue;
      SpanRecord record = span->record;
      record.owner_name = owner_name;
      write_span(std::move(record), now);
    }
  }
}

// A fetched chunk can exceed its span, so any span of the log suffices.
bool SpanKeeper::may_report_log(const std::string& node_name, Incarnation log) const {
  return state_.may_report_log(node_name, log) || table_.get_floor(log).reader_names.contains(node_name) ||
         std::ranges::any_of(table_.list_overlapping_spans({log, 0, UINT64_MAX}),
                             [&](const Span* span) { return span->record.roles.contains(node_name); });
}

void SpanKeeper::record_spans(TimePoint now) {
  const std::optional<SystemTime> time = clock_.get_late_time(now);
  while (time && !recording_names_.empty() && changes_.size() < kMaxStepSpanCount) {
    const HolderNode& node = table_.get_node(recording_names_.extract(recording_names_.begin()).value());
    for (const LogRange& range : node.report.expired_ranges) {
      if (!may_report_log(node.name, range.log)) continue;
      FloorRecord floor = table_.get_floor(range.log);
      const bool is_raised =
          std::exchange(floor.index, std::max(floor.index, range.end_index)) < range.end_index;
      if (floor.reader_names.insert(node.name).second || is_raised) write_floor(std::move(floor));
    }
    for (const UnrecordedSpan& unrecorded : node.report.unrecorded_spans) {
      if (!may_report_log(node.name, unrecorded.range.log)) continue;
      RecordingPlan plan = plan_recording(table_, node.name, unrecorded, *time);
      for (SpanRecord& span : plan.spans) write_span(std::move(span), now);
      if (plan.floor) write_floor(std::move(*plan.floor));
    }
    // It has become a holder of a span that the floor cuts.
    for (const LogRange& range : node.report.missing_ranges) {
      FloorRecord floor = table_.get_floor(range.log);
      if (range.begin_index < floor.index && may_report_log(node.name, range.log) &&
          floor.reader_names.insert(node.name).second)
        write_floor(std::move(floor));
    }
  }
}

void SpanKeeper::expire_spans(TimePoint now) {
  std::optional<SystemTime> expiry_time = clock_.get_early_time(now);
  if (expiry_time && expiry_time->time_since_epoch() > table_.policy.retention_age) {
    *expiry_time -= table_.policy.retention_age;
  } else {
    expiry_time.reset();
  }
  std::vector<FloorRecord> floors = plan_retention(table_, expiry_time, grown_names_, kMaxStepSpanCount);
  if (floors.empty()) grown_names_.clear();
  for (FloorRecord& floor : floors) write_floor(std::move(floor));
}

void SpanKeeper::repair_spans(TimePoint now) {
  std::vector<LogRange> ranges;
  while (!marked_spans_.empty() && ranges.size() < kMaxStepSpanCount)
    ranges.push_back(marked_spans_.extract(marked_spans_.begin()).value());
  planned_span_count_ += ranges.size();
  for (RepairPlan& plan : plan_repairs(table_, ranges, is_term_verified_, now)) {
    const auto entry = table_.get_spans().find(plan.range);
    const Span* span = entry == table_.get_spans().end() ? nullptr : &entry->second;
    statuses_.set_verdict(plan, span);
    if (plan.lacks_target) {
      spans_without_target_.insert(plan.range);
    } else {
      spans_without_target_.erase(plan.range);
    }
    if (span == nullptr) continue;
    if (plan.is_awaiting_reports) new_spans_.emplace(span->creation_time, plan.range);
    for (const auto& [name, number] : span->naming_numbers) {
      const HolderNode& node = table_.get_node(name);
      if (node.is_connected && !node.has_reported(*span)) unreported_spans_[name].insert(plan.range);
    }
    if (plan.record) write_span(std::move(*plan.record), now);
  }
}

void SpanKeeper::write_span(SpanRecord record, TimePoint now) {
  changes_[make_span_key(record.range)] = {encode_span(record)};
  table_.set_span(std::move(record), SpanTable::kUncommittedNumber, now);
}

void SpanKeeper::write_floor(FloorRecord floor) {
  // A holder of a span that the floor only cuts must not fetch the expired part.
  for (const Span* span : table_.list_overlapping_spans({floor.log, 0, floor.index})) {
    for (const auto& [name, role] : span->record.roles) floor.reader_names.insert(name);
  }
  for (const LogRange& range : table_.list_expired_spans(floor)) {
    changes_[make_span_key(range)] = {};
    table_.erase_span(range);
    marked_spans_.insert(range);
  }
  changes_[make_floor_key(floor.log)] = {encode_floor(floor)};
  table_.set_floor(std::move(floor));
}

TimePoint SpanKeeper::find_deadline(TimePoint now) const {
  if (!marked_spans_.empty() || !grown_names_.empty()) return now;
  TimePoint deadline = new_spans_.empty() ? kNever : new_spans_.begin()->first + kHolderReportDelay;
  if (!absent_nodes_.empty()) {
    const Duration absence = now - absent_nodes_.begin()->first;
    deadline = std::min(deadline, add_delay(now, table_.policy.repair_delay - absence));
  }
  const std::optional<SystemTime> time = clock_.get_early_time(now);
  if (time && table_.policy.retention_age != Duration::max() && !table_.get_age_order().empty()) {
    const SystemTime record_time = std::clamp(table_.get_age_order().begin()->first, SystemTime{}, *time);
    deadline = std::min(deadline, add_delay(now, table_.policy.retention_age - (*time - record_time)));
  }
  return deadline;
}

bool SpanKeeper::has_last_copy(const std::string& node_name) const {
  const auto node = table_.get_nodes().find(node_name);
  return node != table_.get_nodes().end() &&
         std::ranges::any_of(node->second.spans, [&](const LogRange& range) {
           const Span& span = table_.get_spans().at(range);
           return span.record.roles.at(node_name) == SpanRole::kHolder &&
                  std::ranges::none_of(span.naming_numbers, [&](const auto& entry) {
                    const HolderNode& other = table_.get_nodes().at(entry.first);
                    return other.is_staying() && other.has_confirmed(span);
                  });
         });
}

std::vector<std::pair<std::string, SpanStatus>> SpanKeeper::take_status_changes() {
  if (!marked_spans_.empty() || table_.policy.replica_count == 0) return {};
  return statuses_.take_changes();
}

}  // namespace hst::controller
