#include "controller/witnesses.h"

#include <algorithm>

namespace hst::controller {
namespace {

constexpr std::size_t kWitnessDomainCount = 2;

}  // namespace

std::vector<std::string> list_awaited_nodes(const std::vector<ClusterNode>& members,
                                            const Witnesses& witnesses,
                                            const std::vector<std::string>& lost_nodes, bool is_new_cluster) {
  std::set<std::string> domains;
  std::set<std::string> witness_domains;
  std::vector<std::string> absent_nodes;
  for (const ClusterNode& node : members) {
    domains.insert(node.get_failure_domain());
    const auto witness = witnesses.find(node.name);
    if (witness == witnesses.end()) {
      if (std::ranges::count(lost_nodes, node.name) == 0) absent_nodes.push_back(node.name);
    } else if (is_new_cluster || witness->second->version != Version{}) {
      witness_domains.insert(node.get_failure_domain());
    }
  }
  if (witness_domains.size() >= std::min(kWitnessDomainCount, domains.size())) return {};
  return absent_nodes;
}

std::vector<std::string> list_unverified_nodes(const std::vector<ClusterNode>& members,
                                               const std::map<std::string, bool>& subscriptions,
                                               const std::vector<std::string>& lost_nodes) {
  std::set<std::string> domains;
  std::set<std::string> suspect_domains;
  std::size_t suspect_count = 0;
  std::vector<std::string> absent_nodes;
  for (const ClusterNode& node : members) {
    domains.insert(node.get_failure_domain());
    const auto subscription = subscriptions.find(node.name);
    const bool is_absent = subscription == subscriptions.end();
    if (is_absent ? std::ranges::count(lost_nodes, node.name) > 0 : subscription->second) continue;
    suspect_domains.insert(node.get_failure_domain());
    ++suspect_count;
    if (is_absent) absent_nodes.push_back(node.name);
  }
  if ((domains.size() > 1 ? suspect_domains.size() : suspect_count) <= 1) return {};
  return absent_nodes;
}

DirectoryChange merge_released_directories(const ImportedStore& store,
                                           const std::vector<ClusterNode>& members,
                                           const std::vector<const ImportedEntries*>& views) {
  DirectoryChange change = merge_imported_views(store, views);

  std::set<std::string> marks;
  std::set<std::string> gateways;
  for (const ClusterNode& node : members) {
    marks.insert({node.name, make_keep_logs_mark(node.name)});
    if (node.role == NodeRole::kGateway) gateways.insert(node.name);
  }
  std::erase_if(change.drain_marks, [&](const auto& entry) { return !marks.contains(entry.first); });
  std::erase_if(change.overrides, [&](const auto& entry) { return !gateways.contains(entry.second); });
  return change;
}

}  // namespace hst::controller
