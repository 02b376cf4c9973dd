// When a node that will return may stop (docs/internals/replication.md, "Drains and stops").
#pragma once

#include "log_group/log_registry.h"

namespace hst::replication {

// Whether this node is in no open group that has a running owner and could take another node instead.
bool has_left_groups(const GroupContext& context, const LogRegistry& registry);
// Call it at the start of a close, which waits until each owner has answered or its log is sealed.
void probe_owners(GroupContext& context, const LogRegistry& registry);
// As ReplicatedLog::is_closed(), after a start_close() at `start_time`.
bool is_close_complete(const GroupContext& context, const LogRegistry& registry, TimePoint start_time);

}  // namespace hst::replication
