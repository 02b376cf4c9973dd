#pragma once

#include <map>

#include "server/context.h"

namespace hst::server {

// At max_buffered_bytes or max_account_buffered_bytes, one receive buffer is exempt and the other large
// orders wait for it. This aborts its session if that blocks another session's order for liveness_timeout
// without delivering one itself.
class BudgetWatchdog {
 public:
  explicit BudgetWatchdog(const Context& context);

  void record_progress(const SessionHost& host) { blocked_step_counts_.erase(host.handle); }

 private:
  void check_sessions();
  std::vector<ConnectionHandle> list_blocking_handles() const;
  void abort_session(ConnectionHandle handle);

  const Context& context_;
  std::map<ConnectionHandle, int> blocked_step_counts_;  // By the session that blocks others.
  Timer check_timer_;
};

}  // namespace hst::server
