#pragma once

#include <optional>
#include <vector>

#include "hst/directory.h"

namespace hst {

// Keeps a node from contacting the addresses in a node list that does not have its own, and a tool from those
// in a list that has none that it knows. Such a list may be that of the cluster whose backup this one was
// restored from, which accepts the same certificates.
class MemberAddressFilter {
 public:
  // `node` is the process's entry in `members`, which are those of its cluster file.
  MemberAddressFilter(ClusterNode node, std::vector<ClusterNode> members)
      : node_(std::move(node)), trusted_members_(std::move(members)) {}
  // For a tool whose cluster file has `members`.
  explicit MemberAddressFilter(std::vector<ClusterNode> members) : trusted_members_(std::move(members)) {}

  // Has no effect if `members` has the node at its peer address or, for a tool, unless all names that it
  // shares with the last accepted list have other control addresses. Otherwise each member gets its entry in
  // that list, or no address. The names stay, because the quorums depend on them.
  void filter_members(std::vector<ClusterNode>& members);

 private:
  // Both log the first of consecutive mismatches.
  bool check_own_address(const std::vector<ClusterNode>& members);
  bool check_known_addresses(const std::vector<ClusterNode>& members);

  const std::optional<ClusterNode> node_;
  std::vector<ClusterNode> trusted_members_;
  bool is_mismatch_logged_ = false;
};

}  // namespace hst
