#include "cluster/member_address_filter.h"

#include <algorithm>
#include <utility>

#include "support/logging.h"

namespace hst {
namespace {

// A host name can resolve to another address in each process, or to none, which has the port 0.
bool has_same_address(const ClusterNode& first, const ClusterNode& second, AddressKind kind) {
  const auto first_name = first.named_addresses.find(kind);
  const auto second_name = second.named_addresses.find(kind);
  return (first.get_address(kind) == second.get_address(kind) && first.get_address(kind).port != 0) ||
         (first_name != first.named_addresses.end() && second_name != second.named_addresses.end() &&
          first_name->second.text == second_name->second.text);
}

}  // namespace

bool MemberAddressFilter::check_own_address(const std::vector<ClusterNode>& members) {
  const auto own_entry = std::ranges::find(members, node_->name, &ClusterNode::name);
  if (own_entry == members.end()) return false;
  if (has_same_address(*own_entry, *node_, AddressKind::kPeer)) return true;
  if (!std::exchange(is_mismatch_logged_, true)) {
    log_warning("ignoring the addresses of a node list that gives this node another peer_address",
                {{"listed_address", to_string(own_entry->peer_address)},
                 {"own_address", to_string(node_->peer_address)}});
  }
  return false;
}

// A restored copy has the names of its original, so a list with only other names is a later one.
bool MemberAddressFilter::check_known_addresses(const std::vector<ClusterNode>& members) {
  bool has_known_name = false;
  for (const ClusterNode& member : members) {
    const auto trusted = std::ranges::find(trusted_members_, member.name, &ClusterNode::name);
    if (trusted == trusted_members_.end()) continue;
    if (has_same_address(member, *trusted, AddressKind::kControl)) return true;
    has_known_name = true;
  }
  if (has_known_name && !std::exchange(is_mismatch_logged_, true)) {
    log_warning(
        "ignoring the controller's addresses, because no node has the same address there and in the cluster "
        "file; update that file, or publish it if the controller was restored from another cluster");
  }
  return !has_known_name;
}

void MemberAddressFilter::filter_members(std::vector<ClusterNode>& members) {
  if (node_ ? check_own_address(members) : check_known_addresses(members)) {
    trusted_members_ = members;
    is_mismatch_logged_ = false;
    return;
  }
  for (ClusterNode& member : members) {
    const auto trusted = std::ranges::find(trusted_members_, member.name, &ClusterNode::name);
    if (trusted != trusted_members_.end()) {
      member = *trusted;
    } else {
      member = {.name = member.name,
                .role = member.role,
                .weight = member.weight,
                .failure_domain = member.failure_domain};
    }
  }
}

}  // namespace hst
