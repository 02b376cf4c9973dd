#include "hst/log_record.h"

#include <algorithm>

namespace hst {

const LogRecordMember* LogRecord::find_member(std::string_view name) const {
  const auto member = std::ranges::find(members, name, &LogRecordMember::name);
  return member == members.end() ? nullptr : &*member;
}

bool LogRecord::has_voter(std::string_view name) const {
  const LogRecordMember* member = find_member(name);
  return member != nullptr && member->is_voter;
}

// A log that may lack entries cannot change its members, and grants nothing.
bool LogRecord::needs_node(std::string_view name) const {
  return state != LogState::kFinished && !is_empty && !may_lack_entries &&
         (has_voter(name) || std::ranges::count(proposed_names, name) > 0);
}

bool LogRecord::merge_record(const LogRecord& other) {
  LogRecord merged = members.empty() || other.rank > rank ? other : *this;
  std::vector<std::string>& names = merged.listed_names;
  for (const LogRecord* record : {static_cast<const LogRecord*>(this), &other}) {
    names.insert(names.end(), record->listed_names.begin(), record->listed_names.end());
    names.insert(names.end(), record->proposed_names.begin(), record->proposed_names.end());
    for (const LogRecordMember& member : record->members) names.push_back(member.name);
  }
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  merged.serial = serial == 0 || other.serial == 0 ? serial + other.serial : std::min(serial, other.serial);
  merged.start_time = std::max(start_time, other.start_time);
  merged.state = std::max(state, other.state);
  merged.end_index = std::max(end_index, other.end_index);
  merged.end_position = std::max(end_position, other.end_position);
  merged.may_lack_entries = may_lack_entries || other.may_lack_entries;
  merged.expired_index = std::max(expired_index, other.expired_index);
  merged.is_empty = is_empty || other.is_empty;
  if (merged == *this) return false;
  *this = std::move(merged);
  return true;
}

}  // namespace hst
