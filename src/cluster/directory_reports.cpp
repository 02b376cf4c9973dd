#include "cluster/directory_reports.h"

namespace hst {
namespace {

// Returns, for each key of `own_keys` or of a report, the value of most reports if there is one. An absent
// entry has the default value.
template <typename Value>
std::map<std::string, Value> select_majority_values(const std::map<std::string, NodeStatus>& reports,
                                                    std::map<std::string, Value> DirectoryChange::* entries,
                                                    const auto& own_keys) {
  std::map<std::string, std::map<Value, std::size_t>> vote_counts;
  for (const std::string& key : own_keys) vote_counts.try_emplace(key);
  std::size_t voter_count = 0;
  for (const auto& [name, status] : reports) {
    if (!status.supports_directory_listing) continue;
    ++voter_count;
    for (const auto& [key, value] : status.directory.*entries) ++vote_counts[key][value];
  }
  std::map<std::string, Value> values;
  for (const auto& [key, counts] : vote_counts) {
    std::size_t absent_count = voter_count;
    for (const auto& [value, count] : counts) {
      absent_count -= count;
      if (2 * count > voter_count) values[key] = value;
    }
    if (2 * absent_count > voter_count) values[key] = Value{};
  }
  return values;
}

}  // namespace

bool DirectoryReports::has_key_majority(std::size_t node_count) const {
  std::map<std::vector<std::string>, std::size_t> vote_counts;
  for (const auto& [name, status] : reports_) {
    if (2 * ++vote_counts[status.key_revocations] > node_count) return true;
  }
  return false;
}

std::set<std::string> DirectoryReports::select_key_revocations() const {
  std::map<std::string, std::set<std::string>> nodes_by_entry;
  for (const auto& [name, status] : reports_) {
    for (const std::string& entry : status.key_revocations) nodes_by_entry[entry].insert(name);
  }
  std::set<std::string> entries;
  for (const auto& [entry, nodes] : nodes_by_entry) {
    if (2 * nodes.size() >= reports_.size()) entries.insert(entry);
  }
  return entries;
}

DirectoryState DirectoryReports::select_state(DirectoryState state) const {
  std::vector<std::string> accounts;
  for (const auto& [account, gateway] : state.overrides) accounts.push_back(account);
  DirectoryChange change{
      .drain_marks = select_majority_values(reports_, &DirectoryChange::drain_marks, state.drain_marks),
      .overrides = select_majority_values(reports_, &DirectoryChange::overrides, accounts),
      .revocations = select_majority_values(reports_, &DirectoryChange::revocations, state.revocations)};
  std::erase_if(change.revocations,
                [](const auto& entry) { return entry.first.starts_with(make_key_revocation("")); });
  state.apply_change(change);
  return state;
}

std::set<std::string> DirectoryReports::list_overridden_accounts() const {
  std::set<std::string> accounts;
  for (const auto& [name, status] : reports_) {
    for (const auto& [account, gateway] : status.directory.overrides) accounts.insert(account);
  }
  return accounts;
}

}  // namespace hst
