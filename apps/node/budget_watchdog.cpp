#include "apps/node/budget_watchdog.h"

#include "apps/node/role.h"

namespace hst::node {
namespace {

// The timeout runs in steps, so that a pause of this process counts as one step.
constexpr int kTimeoutStepCount = 10;
constexpr std::string_view kAbortReason =
    "the connection stalled for liveness_timeout while it blocked other orders at max_buffered_bytes";

}  // namespace

BudgetWatchdog::BudgetWatchdog(const Context& context)
    : context_(context), check_timer_(context.loop, [this] { check_sessions(); }) {
  check_timer_.set_timeout({});
}

void BudgetWatchdog::check_sessions() {
  check_timer_.set_timeout(context_.settings.endpoint.liveness_timeout / kTimeoutStepCount);
  const ConnectionHandle handle = find_blocking_handle();
  if (std::exchange(blocking_handle_, handle) != handle) blocked_step_count_ = 0;
  if (handle == ConnectionHandle{} || blocked_step_count_++ < kTimeoutStepCount) return;
  close_session(context_, *context_.sessions.find_session(handle), "stalled connection aborted",
                kAbortReason);
  // A close alone would keep the buffers until the client has read its replies.
  context_.endpoint.abort(handle, kAbortReason);
}

ConnectionHandle BudgetWatchdog::find_blocking_handle() const {
  const Endpoint& endpoint = context_.endpoint;
  // Avoids the scan in normal operation. A buffer can be blocked slightly below the limit.
  if (endpoint.get_statistics().buffered_bytes < context_.settings.endpoint.max_buffered_bytes / 2) return {};
  ConnectionHandle exempt_handle;
  bool has_blocked_order = false;
  for (const Session& session : context_.sessions.get_sessions()) {
    // A throttled session waits for this gateway, not for its client or for memory.
    if (session.phase != SessionPhase::kActive || session.is_throttled) continue;
    const ReceiveBudgetState state = endpoint.get_receive_budget_state(session.handle);
    if (state == ReceiveBudgetState::kExempt) exempt_handle = session.handle;
    if (state == ReceiveBudgetState::kBlocked && session.needs_input) has_blocked_order = true;
  }
  return has_blocked_order ? exempt_handle : ConnectionHandle{};
}

}  // namespace hst::node
