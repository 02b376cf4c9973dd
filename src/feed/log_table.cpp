#include "feed/log_table.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/range_set.h"

namespace hst::feed {

std::uint64_t LogView::get_generation() const {
  std::uint64_t generation = recorded_generation;
  for (const auto& [name, log] : holders) generation = std::max(generation, log.member.generation);
  return generation;
}

bool LogView::has_open_copy() const {
  return std::ranges::any_of(holders, [](const auto& holder) { return holder.second.member.generation > 0; });
}

std::uint64_t LogView::get_committed_index() const {
  if (end) return end->index;
  std::uint64_t index = expired_index;
  for (const auto& [name, log] : holders)
    index = std::max(index, log.ranges.empty() ? 0 : log.ranges.back().end);
  return index;
}

std::vector<std::string> LogView::list_holders(std::uint64_t index) const {
  std::vector<std::string> names;
  for (const auto& [name, log] : holders) {
    if (std::ranges::any_of(log.ranges, [&](const auto& range) { return range.contains(index); }))
      names.push_back(name);
  }
  return names;
}

std::uint64_t LogView::find_gap_end(std::uint64_t index) const {
  std::uint64_t gap_end = get_committed_index();
  for (const auto& [name, log] : holders) {
    for (const storage::IndexRange& range : log.ranges) {
      if (range.end > index) gap_end = std::min(gap_end, range.begin);
    }
  }
  return std::max(gap_end, index);
}

std::uint64_t LogView::find_empty_range_end(std::uint64_t index, std::uint64_t position) const {
  if (end) return !end->may_lack_entries && end->position == position ? end->index : index;
  std::uint64_t applied_index = index;
  for (const auto& [name, log] : holders) {
    if (log.member.applied_position == position)
      applied_index = std::max(applied_index, log.member.applied_index);
  }
  return std::min(applied_index, find_gap_end(index));
}

std::vector<storage::IndexRange> LogView::list_expired_ranges(std::uint64_t index) const {
  core::RangeSet<std::uint64_t> indexes;
  if (index < expired_index) indexes.insert({index, expired_index});
  for (const auto& [name, log] : holders) {
    for (const storage::IndexRange& range : log.ranges) {
      if (range.end > floor_index) indexes.erase({std::max(range.begin, floor_index), range.end});
    }
  }
  std::vector<storage::IndexRange> ranges;
  for (const auto& range : indexes) ranges.push_back({range.begin, range.end});
  return ranges;
}

void LogTable::apply_update(const FeedLogUpdate& update) {
  for (const LogRecord& record : update.records) {
    has_expired_entries_ |= record.expired_index > 0;
    if (finished_logs_.is_passed(record.log)) continue;
    LogView& view = logs_[record.log];
    view.has_record = true;
    view.is_finished = record.state == LogState::kFinished;
    view.serial = record.serial;
    view.recorded_generation = record.rank.generation;
    view.member_names = record.proposed_names;
    for (const LogRecordMember& member : record.members) view.member_names.push_back(member.name);
    if (record.end_index > 0 && (!view.end || record.may_lack_entries))
      view.end = LogEnd{record.end_index, record.end_position, record.may_lack_entries};
    view.expired_index = std::max(view.expired_index, record.expired_index);
    unrecorded_logs_.erase(record.log);
  }
  for (const auto& [log, index] : update.floors) {
    has_expired_entries_ |= index > 0;
    if (finished_logs_.is_passed(log)) continue;
    logs_[log].floor_index = std::max(logs_[log].floor_index, index);
    logs_[log].expired_index = std::max(logs_[log].expired_index, index);
  }
  is_verified_ |= update.is_verified;
}

void LogTable::handle_inventory(const std::string& name, const Inventory& inventory) {
  writer_names_[inventory.live_log] = name;
  for (const LogDescription& description : inventory.changed_logs) {
    if (finished_logs_.is_passed(description.log)) continue;
    LogView& view = logs_[description.log];
    if (description.is_empty()) {
      view.holders.erase(name);
      reported_logs_[name].erase(description.log);
    } else {
      view.holders[name] = description;
      view.has_links &= description.has_links;
      reported_logs_[name].insert(description.log);
    }
    update_unrecorded_logs(description.log);
  }
}

void LogTable::forget_node(const std::string& name) {
  if (const auto entry = reported_logs_.extract(name)) {
    for (const Incarnation log : entry.mapped()) {
      logs_.at(log).holders.erase(name);
      update_unrecorded_logs(log);
    }
  }
  std::erase_if(writer_names_, [&](const auto& entry) { return entry.second == name; });
}

void LogTable::forget_log(Incarnation log) {
  if (const auto entry = logs_.extract(log)) {
    for (const auto& [name, description] : entry.mapped().holders) reported_logs_[name].erase(log);
  }
  unrecorded_logs_.erase(log);
}

void LogTable::update_unrecorded_logs(Incarnation log) {
  const LogView& view = logs_.at(log);
  if (view.has_record) return;
  if (std::ranges::any_of(view.holders, [](const auto& holder) { return !holder.second.ranges.empty(); })) {
    unrecorded_logs_.insert(log);
  } else {
    unrecorded_logs_.erase(log);
  }
}

const LogView& LogTable::get_log(Incarnation log) const {
  static const LogView kUnknownLog;
  static const LogView kPassedLog{.has_record = true, .is_finished = true};
  if (const auto entry = logs_.find(log); entry != logs_.end()) return entry->second;
  return finished_logs_.is_passed(log) ? kPassedLog : kUnknownLog;
}

const std::string* LogTable::find_writer(Incarnation log) const {
  const auto entry = writer_names_.find(log);
  return entry == writer_names_.end() || nodes_.is_unreachable(entry->second) ? nullptr : &entry->second;
}

// Without the writer or a seal, it takes replication's quorum: a restarted member may have an old or empty
// disk.
bool LogTable::covers_log(Incarnation log) const {
  const LogView& view = get_log(log);
  if (view.end || find_writer(log)) return true;
  const std::uint64_t generation = view.get_generation();
  std::uint64_t original_count = 0;
  for (const auto& [name, description] : view.holders) {
    const storage::OpenCopy& member = description.member;
    if (member.generation == generation && member.is_original && !nodes_.is_unreachable(name) &&
        2 * ++original_count > member.voter_count)
      return true;
  }
  // Entries may follow the last chunk, so the members must not all have lost their journals.
  return view.has_open_copy() && std::ranges::none_of(view.member_names, [&](const std::string& name) {
           return nodes_.is_unreachable(name);
         });
}

// A lost writer may have acknowledged entries that the other members do not know to be committed.
std::uint64_t LogTable::get_saved_index(Incarnation log) const {
  const LogView& view = get_log(log);
  std::uint64_t index = view.get_committed_index();
  if (view.end || find_writer(log)) return index;
  for (const auto& [name, description] : view.holders) index = std::max(index, description.member.end_index);
  return index;
}

std::vector<std::string> LogTable::describe_unknown_logs() const {
  std::vector<std::string> reasons;
  if (!is_verified_) {
    reasons.emplace_back(
        "the controller has not verified its records of the logs, because nodes of two failure domains have "
        "not reported to it");
  }
  for (const Incarnation log : unrecorded_logs_)
    reasons.push_back(fmt::format("log {:016x}: no controller has sent its record", log.get_value()));
  return reasons;
}

}  // namespace hst::feed
