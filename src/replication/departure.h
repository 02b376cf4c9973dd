// When a draining or stopping node may leave (docs/replication.md, "Drains and stops").
#pragma once

#include "replication/log_registry.h"

namespace hst::replication {

// Whether this node is in no open group that has a running owner and could take another node instead.
bool has_left_groups(const Context& context, const LogRegistry& registry);
// As ReplicatedLog::is_closed(), `elapsed_time` after start_close().
bool is_close_complete(const Context& context, const LogRegistry& registry, Duration elapsed_time);

}  // namespace hst::replication
