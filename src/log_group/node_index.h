// Answers questions about the configured nodes in a time that is independent of their number.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "hst/replicated_log.h"

namespace hst::replication {

class NodeIndex {
 public:
  NodeIndex() = default;
  // `nodes` must outlive the index.
  NodeIndex(std::span<const LogNode> nodes, const std::string& local_name);

  // Null if the node is not in the cluster.
  const LogNode* find_node(const std::string& name) const;
  // Whether the node is drained without keeping its logs, or is not in the cluster. It may never return.
  bool is_removable(const std::string& name) const;
  // Whether the node is in the cluster, is not draining, and is not the local one.
  bool is_serving_peer(const std::string& name) const;
  std::size_t get_serving_peer_count() const { return serving_peer_count_; }
  // The names of at most two serving peers. They are two if the serving peers span several failure domains.
  const std::vector<std::string>& get_domain_representatives() const { return domain_representatives_; }
  // Of the nodes that are not removable.
  std::size_t get_permanent_node_count() const { return permanent_node_count_; }
  // The name that sorts first.
  const std::string& get_first_name() const { return first_name_; }

 private:
  absl::flat_hash_map<std::string, const LogNode*> nodes_;
  std::string local_name_;
  std::string first_name_;
  std::size_t serving_peer_count_ = 0;
  std::vector<std::string> domain_representatives_;
  std::size_t permanent_node_count_ = 0;
};

}  // namespace hst::replication
