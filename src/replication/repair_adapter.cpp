#include "replication/repair_adapter.h"

#include <algorithm>

namespace hst::replication {

const LogNode* RepairAdapter::find_node(const std::string& name) const {
  const auto node = std::ranges::find(context_.config.nodes, name, &LogNode::name);
  return node == context_.config.nodes.end() ? nullptr : &*node;
}

void RepairAdapter::send_repair_message(const std::string& node_name, ByteView message) {
  // The repairer waits for each answer or its timeout, so appends queue behind little of its traffic.
  context_.peers.send_message(context_.peers.get_peer(node_name), RepairMessage{message});
}

storage::Membership RepairAdapter::get_membership(const std::string& node_name) const {
  const LogNode* node = find_node(node_name);
  if (!node) return storage::Membership::kRemoved;
  // A node that only stops keeps its closed generations, or each rolling restart would copy all of them.
  return node->is_draining ? storage::Membership::kDraining : storage::Membership::kServing;
}

std::optional<std::string> RepairAdapter::select_holder(const std::vector<std::string>& holder_names,
                                                        const std::vector<std::string>& excluded_names) {
  std::vector<std::string_view> domains;
  for (const std::string& name : holder_names) {
    if (const LogNode* holder = find_node(name)) domains.emplace_back(holder->failure_domain);
  }
  std::vector<LogNode> candidates = selector_.get_candidates();
  std::erase_if(candidates, [&](const LogNode& node) {
    return node.is_draining || std::ranges::count(holder_names, node.name) > 0 ||
           std::ranges::count(excluded_names, node.name) > 0;
  });
  const auto best = std::ranges::min_element(
      candidates, {}, [&](const LogNode& node) { return std::ranges::count(domains, node.failure_domain); });
  if (best == candidates.end()) return std::nullopt;
  return best->name;
}

}  // namespace hst::replication
