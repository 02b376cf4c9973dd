#pragma once

#include "hst/cluster_file.h"

namespace hst {

// Members whose addresses are never contacted.
inline std::vector<ClusterNode> make_gateways(std::size_t count) {
  std::vector<ClusterNode> nodes;
  for (std::size_t index = 0; index < count; ++index) {
    nodes.push_back(make_cluster_node(NodeRole::kGateway, index,
                                      parse_address("127.0.0.1:" + std::to_string(index + 1))));
  }
  return nodes;
}

}  // namespace hst
