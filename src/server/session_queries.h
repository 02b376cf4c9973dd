// What an operator reads about a node's sessions.
#pragma once

#include "hst/control.h"
#include "server/context.h"

namespace hst::server {

std::vector<AccountLoad> find_busiest_accounts(const SessionTable& sessions, TimePoint now,
                                               std::size_t limit);
AccountLocation locate_account(const Context& context, const std::string& account);
// Its cost does not depend on the number of sessions.
SessionPage list_sessions(const Context& context, const SessionsRequest& request);
// Sets the order latencies of `status`.
void summarize_latencies(const DurationHistogram& histogram, NodeStatus& status);

}  // namespace hst::server
