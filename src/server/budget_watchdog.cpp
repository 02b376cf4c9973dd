#include "server/budget_watchdog.h"

#include "server/session_log.h"

namespace hst::server {
namespace {

// The timeout runs in steps, so that a pause of this process counts as one step.
constexpr int kTimeoutStepCount = 10;
constexpr std::string_view kAbortReason =
    "the connection stalled for liveness_timeout while it blocked other orders at max_buffered_bytes";

}  // namespace

BudgetWatchdog::BudgetWatchdog(const Context& context)
    : context_(context), check_timer_(context.timers, [this] { check_sessions(); }) {
  check_timer_.set_timeout({});
}

void BudgetWatchdog::check_sessions() {
  check_timer_.set_timeout(context_.endpoint_config.liveness_timeout / kTimeoutStepCount);
  const ConnectionHandle handle = find_blocking_handle();
  if (std::exchange(blocking_handle_, handle) != handle) blocked_step_count_ = 0;
  if (handle == ConnectionHandle{} || blocked_step_count_++ < kTimeoutStepCount) return;
  SessionHost& host = *context_.sessions.find_host(handle);
  log_session_problem(context_, host, "stalled connection aborted", kAbortReason);
  host.phase = SessionPhase::kClosing;
  // A close would keep the buffers until the client has read its replies.
  context_.endpoint.abort(handle, {ReasonCode::kBufferLimit, kAbortReason});
}

ConnectionHandle BudgetWatchdog::find_blocking_handle() const {
  const Endpoint& endpoint = context_.endpoint;
  // Avoids the scan in normal operation. A buffer can be blocked slightly below the limit.
  if (endpoint.get_statistics().buffered_bytes < context_.endpoint_config.max_buffered_bytes / 2) return {};
  if (endpoint.is_delivery_stalled()) return {};  // Every session waits for the log.
  ConnectionHandle exempt_handle;
  bool has_blocked_order = false;
  for (const SessionHost& host : context_.sessions.get_hosts()) {
    // A throttled session waits for this gateway, not for its client or for memory.
    if (host.phase != SessionPhase::kActive || host.flags.is_throttled) continue;
    const ReceiveBudgetState state = endpoint.get_receive_budget_state(host.handle);
    if (state == ReceiveBudgetState::kExempt) exempt_handle = host.handle;
    if (state == ReceiveBudgetState::kBlocked && host.flags.needs_input) has_blocked_order = true;
  }
  return has_blocked_order ? exempt_handle : ConnectionHandle{};
}

}  // namespace hst::server
