// Forced recovery, as docs/internals/replication.md describes it. Both functions return how many logs they
// have sealed, and throw Error if they refuse or do not finish within `timeout`.
#pragma once

#include "apps/ctl/blocking_client.h"

namespace hst {

std::size_t recover_node_logs(BlockingClient& client, const std::string& owner_name, Duration timeout);
// Also removes the nodes of `domain` from the cluster. It may be repeated.
std::size_t recover_from_lost_domain(BlockingClient& client, const std::string& domain, Duration timeout);

}  // namespace hst
