// Whether the reachable nodes know of every commit: docs/guides/feed.md, "Completeness".
#include <algorithm>

#include "feed/cluster_view.h"

namespace hst::feed {

// Without the writer or a seal, it takes replication's quorum: a restarted member may have an old or empty
// disk.
bool ClusterView::covers_log(Incarnation log) const {
  const LogView& view = get_log(log);
  if (view.get_end_index() > 0 || find_writer(log)) return true;
  const std::uint64_t generation = view.get_generation();
  std::uint64_t original_count = 0;
  bool has_all_holders = true;
  for (const auto& [name, description] : view.holders) {
    const storage::MemberStatus& member = description.member;
    if (member.generation == generation && member.is_original && !is_unreachable(nodes_.at(name)) &&
        2 * ++original_count > member.member_count)
      return true;
    for (const std::string& holder_name : description.holder_names) {
      const auto node = nodes_.find(holder_name);
      if (node != nodes_.end() && is_unreachable(node->second)) has_all_holders = false;
    }
  }
  return has_all_holders;
}

// A log that began while the other nodes were down is known only to one quorum: docs/guides/feed.md,
// "Completeness".
std::vector<std::string> ClusterView::list_required_nodes() const {
  std::vector<std::string> names = list_unreachable_nodes();
  if (names.empty()) return names;
  const std::set<std::string> drained_names = list_drained_nodes();
  const bool requires_two_domains = std::ranges::all_of(
      nodes_, [&](const auto& entry) { return is_unreachable(entry.second) || entry.second.has_extension; });
  // Candidates change with the members and their drain marks, so any nodes may have formed an earlier group.
  std::vector<std::string> undrained_names;
  std::ranges::set_difference(names, drained_names, std::back_inserter(undrained_names));
  const bool may_be_earlier_group = topology_.includes_quorum(undrained_names, requires_two_domains);
  std::erase_if(names, [&](const std::string& name) {
    if (may_be_earlier_group && !drained_names.contains(name)) return false;
    // A reachable node knows every log that it has shared with a node whose history it has received.
    // Otherwise its previous disk may have held one, even after a drain: a drained node can still vote.
    const auto may_hide_log = [&](const std::string& owner_name, const std::string& holder_name) {
      const Node& holder = nodes_.at(holder_name);
      const std::string& witness_name = is_unreachable(nodes_.at(owner_name)) ? owner_name : name;
      return is_unreachable(holder) || !holder.confirmed_names.contains(witness_name);
    };
    if (topology_.can_commit(may_hide_log, drained_names, name, requires_two_domains)) return false;
    // A mark removes a node from the candidates, but only a finished drain copies its logs.
    const auto is_hidden_holder = [&](const std::string& owner_name, const std::string& holder_name) {
      return !(drained_names.contains(holder_name) && is_unreachable(nodes_.at(holder_name))) &&
             may_hide_log(owner_name, holder_name);
    };
    return drained_names.contains(name) ||
           !unmarked_topology_.can_commit(is_hidden_holder, drained_names, name, requires_two_domains);
  });
  return names;
}

std::set<std::string> ClusterView::list_unknown_members() const {
  std::set<std::string> names;
  for (const auto& [name, node] : nodes_)
    names.insert(node.unknown_members.begin(), node.unknown_members.end());
  return names;
}

// Such a node has told others of its logs, and takes no connection for as long as it has its mark.
std::set<std::string> ClusterView::list_drained_nodes() const {
  std::set<std::string> names;
  for (const auto& [witness_name, witness] : nodes_) {
    for (const std::string& name : witness.draining_peers) {
      if (const auto node = nodes_.find(name); node != nodes_.end() && node->second.has_drain_mark)
        names.insert(name);
    }
  }
  return names;
}

}  // namespace hst::feed
