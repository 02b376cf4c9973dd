#pragma once

#include <map>

#include "server/context.h"

namespace hst::server {

// At max_buffered_bytes or max_account_buffered_bytes, one receive buffer is exempt and the other large
// orders wait for it. This aborts its session if that blocks another session's order for liveness_timeout
// without delivering one itself. If it blocks only its own account, reading its replies is progress too.
class BudgetWatchdog {
 public:
  explicit BudgetWatchdog(const Context& context);

  void record_progress(const SessionHost& host) { stalls_.erase(host.handle); }

 private:
  struct Stall {
    int step_count = 0;
    StreamOffset saved_offset;  // Zero unless its advance counts as progress.
  };

  void check_sessions();
  // Their `step_count` is zero.
  std::map<ConnectionHandle, Stall> list_stalls() const;
  void abort_session(ConnectionHandle handle);

  const Context& context_;
  std::map<ConnectionHandle, Stall> stalls_;  // By the session that blocks others.
  Timer check_timer_;
};

}  // namespace hst::server
