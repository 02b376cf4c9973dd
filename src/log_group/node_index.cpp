#include "log_group/node_index.h"

namespace hst::replication {

NodeIndex::NodeIndex(std::span<const LogNode> nodes, const std::string& local_name)
    : local_name_(local_name) {
  nodes_.reserve(nodes.size());
  const std::string* first_domain = nullptr;
  for (const LogNode& node : nodes) {
    if (nodes_.empty() || node.name < first_name_) first_name_ = node.name;
    nodes_.emplace(node.name, &node);
    if (!node.is_draining || node.keeps_logs) ++permanent_node_count_;
    if (node.is_draining || node.name == local_name) continue;
    if (serving_peer_count_++ == 0) first_domain = &node.failure_domain;
    if (serving_peer_count_ == 1 ||
        (domain_representatives_.size() == 1 && node.failure_domain != *first_domain)) {
      domain_representatives_.push_back(node.name);
    }
  }
}

const LogNode* NodeIndex::find_node(const std::string& name) const {
  const auto entry = nodes_.find(name);
  return entry == nodes_.end() ? nullptr : entry->second;
}

bool NodeIndex::is_removable(const std::string& name) const {
  const LogNode* node = find_node(name);
  return node == nullptr || (node->is_draining && !node->keeps_logs);
}

bool NodeIndex::is_serving_peer(const std::string& name) const {
  const LogNode* node = find_node(name);
  return node != nullptr && !node->is_draining && name != local_name_;
}

}  // namespace hst::replication
