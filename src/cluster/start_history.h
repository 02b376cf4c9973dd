// Evidence outside a node's log_directory that its cluster is not new. Empty disks alone look the same in a
// new cluster and in one that has lost them.
#pragma once

#include <set>

#include "hst/cluster_file.h"

namespace hst {

struct StartHistory {
  std::set<std::string> node_names;  // The nodes that record_start() has noted in this credentials directory.
  bool has_old_authority = false;

  bool is_first_start_likely() const { return node_names.empty() && !has_old_authority; }
  // Whether nodes have served before, and none of them is a member of `directory`.
  bool has_only_unlisted_nodes(const Directory& directory) const;
};

// Throws Error if the authority's certificate is unreadable.
StartHistory load_start_history(const ClusterConfig& cluster);
// Notes that `node_name` serves clients. It blocks, and has no effect on a read-only credentials directory.
void record_start(const ClusterConfig& cluster, const std::string& node_name);

}  // namespace hst
