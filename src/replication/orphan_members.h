// Which nodes should hold the log of a silent owner (docs/replication.md, "The owner dies").
#pragma once

#include "replication/group.h"

namespace hst::replication {

// The owner without a vote, the voters that remain, and members that this node selects for its own log. Empty
// while the owner is not silent, while `group` has all its voters, or if the cluster has no other node for
// it.
std::optional<std::vector<Member>> select_orphan_members(Context& context, const Group& group);

}  // namespace hst::replication
