#pragma once

#include "server/context.h"

namespace hst::server {

// At max_buffered_bytes, one receive buffer is exempt and the other large orders wait for it. This aborts
// its session if that blocks another session's order for liveness_timeout without delivering one itself.
class BudgetWatchdog {
 public:
  explicit BudgetWatchdog(const Context& context);

  void record_progress(const SessionHost& host) {
    if (host.handle == blocking_handle_) blocking_handle_ = {};
  }

 private:
  void check_sessions();
  // Returns the default handle if no session blocks an order.
  ConnectionHandle find_blocking_handle() const;

  const Context& context_;
  ConnectionHandle blocking_handle_;
  int blocked_step_count_ = 0;
  Timer check_timer_;
};

}  // namespace hst::server
