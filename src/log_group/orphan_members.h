// Which nodes should hold a log that is sealed or whose owner is silent (docs/internals/replication.md,
// "Failures").
#pragma once

#include "consensus/group.h"
#include "log_group/group_context.h"

namespace hst::replication {

// Whether `peer` drains or stops.
bool is_leaving(const GroupContext& context, const Peer& peer);

// Members of `group` and of this node's own log. The owner's node keeps the first slot, with or without a
// vote. Empty unless fewer of them are restarted, unusable or leaving than in `group`, or they span more
// failure domains.
std::optional<std::vector<Member>> select_orphan_members(GroupContext& context, const Group& group);

}  // namespace hst::replication
