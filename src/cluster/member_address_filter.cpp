#include "cluster/member_address_filter.h"

#include <algorithm>
#include <utility>

#include "support/logging.h"

namespace hst {
namespace {

// A host name can resolve to another address in each process.
bool has_same_peer_address(const ClusterNode& first, const ClusterNode& second) {
  const auto first_name = first.named_addresses.find(AddressKind::kPeer);
  const auto second_name = second.named_addresses.find(AddressKind::kPeer);
  return first.peer_address == second.peer_address ||
         (first_name != first.named_addresses.end() && second_name != second.named_addresses.end() &&
          first_name->second.text == second_name->second.text);
}

}  // namespace

void MemberAddressFilter::filter_members(std::vector<ClusterNode>& members) {
  const auto own_entry = std::ranges::find(members, node_.name, &ClusterNode::name);
  if (own_entry != members.end() && has_same_peer_address(*own_entry, node_)) {
    trusted_members_ = members;
    is_mismatch_logged_ = false;
    return;
  }
  if (own_entry != members.end() && !std::exchange(is_mismatch_logged_, true)) {
    log_warning("ignoring the addresses of a node list that gives this node another peer_address",
                {{"listed_address", to_string(own_entry->peer_address)},
                 {"own_address", to_string(node_.peer_address)}});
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
