// When a draining or stopping node may leave (docs/internals/replication.md, "Drains and stops").
#pragma once

#include "log_group/log_registry.h"
#include "log_group/member_lag_monitor.h"

namespace hst::replication {

// Whether this node is in no open group that has a running owner and could take another node instead.
bool has_left_groups(const GroupContext& context, const LogRegistry& registry);
// Whether this node's log or an orphaned one needs this disk for its open generation.
bool is_disk_needed(const GroupContext& context, const LogRegistry& registry,
                    const MemberLagMonitor& lag_monitor);
// As ReplicatedLog::is_removal_unsafe().
bool is_removal_unsafe(const GroupContext& context, const LogRegistry& registry);
// Call it at the start of a close, which waits until each owner has answered or its log is sealed.
void probe_owners(GroupContext& context, const LogRegistry& registry);
// As ReplicatedLog::is_closed(), after a start_close() at `start_time`.
bool is_close_complete(const GroupContext& context, const LogRegistry& registry, TimePoint start_time);

}  // namespace hst::replication
