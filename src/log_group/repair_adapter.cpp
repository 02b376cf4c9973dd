#include "log_group/repair_adapter.h"

namespace hst::replication {

void RepairAdapter::send_repair_message(const std::string& node_name, ByteView message) {
  // The repairer waits for each answer or its timeout, so appends queue behind little of its traffic.
  context_.peers.send_message(context_.peers.get_peer(node_name), RepairMessage{message});
}

storage::Membership RepairAdapter::get_membership(const std::string& node_name) const {
  const LogNode* node = context_.nodes.find_node(node_name);
  if (!node) return storage::Membership::kRemoved;
  // A node that only stops keeps its closed generations, or each rolling restart would copy all of them.
  return node->is_draining && !node->keeps_logs ? storage::Membership::kDraining
                                                : storage::Membership::kServing;
}

Incarnation RepairAdapter::get_process(const std::string& node_name) const {
  const Peer& peer = context_.peers.get_peer(node_name);
  const bool is_usable = context_.peers.is_connected(peer) && !peer.get_health().is_disk_failed;
  return is_usable ? peer.get_incarnation() : Incarnation{};
}

std::vector<std::string> RepairAdapter::list_serving_nodes() const {
  std::vector<std::string> names;
  for (const LogNode& node : selector_.get_candidates()) {
    if (!node.is_draining) names.push_back(node.name);
  }
  return names;
}

}  // namespace hst::replication
