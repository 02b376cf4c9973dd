#include "controller/witnesses.h"

#include <algorithm>

namespace hst::controller {
namespace {

constexpr std::size_t kWitnessDomainCount = 2;

std::string get_failure_domain(const ClusterNode& node) {
  if (!node.failure_domain.empty()) return node.failure_domain;
  const std::string address = node.format_address(AddressKind::kControl);
  return address.substr(0, address.rfind(':'));
}

template <typename Value>
std::map<std::string, Value> select_common_entries(const std::vector<const DirectoryChange*>& directories,
                                                   std::map<std::string, Value> DirectoryChange::*entries) {
  std::map<std::string, std::map<Value, std::size_t>> vote_counts;
  for (const DirectoryChange* directory : directories) {
    for (const auto& [key, value] : directory->*entries) ++vote_counts[key][value];
  }
  std::map<std::string, Value> values;
  for (const auto& [key, counts] : vote_counts) {
    for (const auto& [value, count] : counts) {
      if (2 * count >= directories.size()) values.emplace(key, value);
    }
  }
  return values;
}

}  // namespace

std::vector<std::string> list_awaited_nodes(const std::vector<ClusterNode>& members,
                                            const Witnesses& witnesses,
                                            const std::vector<std::string>& lost_nodes, bool is_new_cluster) {
  std::set<std::string> domains;
  std::set<std::string> witness_domains;
  std::vector<std::string> absent_nodes;
  for (const ClusterNode& node : members) {
    domains.insert(get_failure_domain(node));
    const auto witness = witnesses.find(node.name);
    if (witness == witnesses.end()) {
      if (std::ranges::count(lost_nodes, node.name) == 0) absent_nodes.push_back(node.name);
    } else if (is_new_cluster || witness->second->version != Version{}) {
      witness_domains.insert(get_failure_domain(node));
    }
  }
  if (witness_domains.size() >= std::min(kWitnessDomainCount, domains.size())) return {};
  return absent_nodes;
}

DirectoryChange merge_released_directories(const DirectoryState& own_directory, const Witnesses& witnesses) {
  std::vector<const DirectoryChange*> directories;
  for (const auto& [name, subscription] : witnesses) {
    if (subscription->released_directory) directories.push_back(&*subscription->released_directory);
  }
  // A node's directory has its machine's file, and the commands that overrule that file.
  const DirectoryChange own_entries = describe_directory(own_directory);
  if (directories.empty()) directories.push_back(&own_entries);
  DirectoryChange change{.drain_marks = select_common_entries(directories, &DirectoryChange::drain_marks),
                         .overrides = select_common_entries(directories, &DirectoryChange::overrides)};
  for (const DirectoryChange* directory : directories)
    change.revocations.insert(directory->revocations.begin(), directory->revocations.end());

  std::set<std::string> marks;
  std::set<std::string> gateways;
  for (const ClusterNode& node : own_directory.members) {
    marks.insert({node.name, make_keep_logs_mark(node.name)});
    if (node.role == NodeRole::kGateway) gateways.insert(node.name);
  }
  std::erase_if(change.drain_marks, [&](const auto& entry) { return !marks.contains(entry.first); });
  std::erase_if(change.overrides, [&](const auto& entry) { return !gateways.contains(entry.second); });
  return change;
}

DirectoryChange describe_directory(const DirectoryState& state) {
  DirectoryChange change{.overrides = {state.overrides.begin(), state.overrides.end()}};
  for (const std::string& name : state.drain_marks) change.drain_marks[name] = true;
  for (const std::string& entry : state.revocations) change.revocations[entry] = true;
  return change;
}

}  // namespace hst::controller
