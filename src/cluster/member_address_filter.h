#pragma once

#include <vector>

#include "hst/directory.h"

namespace hst {

// Keeps a node from contacting the addresses in a node list that does not have its own. Such a list may be
// that of the cluster whose backup the node was restored from, which accepts the node's certificate.
class MemberAddressFilter {
 public:
  // `node` is the process's entry in `members`, which are those of its cluster file.
  MemberAddressFilter(ClusterNode node, std::vector<ClusterNode> members)
      : node_(std::move(node)), trusted_members_(std::move(members)) {}

  // Has no effect if `members` has the node at its peer address. Otherwise each member gets its entry in the
  // last such list, or no address. The names stay, because the quorums depend on them.
  void filter_members(std::vector<ClusterNode>& members);

 private:
  const ClusterNode node_;
  std::vector<ClusterNode> trusted_members_;
  bool is_mismatch_logged_ = false;
};

}  // namespace hst
