#include "server/budget_watchdog.h"

#include <set>

#include "server/session_log.h"

namespace hst::server {
namespace {

// The timeout runs in steps, so that a pause of this process counts as one step.
constexpr int kTimeoutStepCount = 10;
constexpr std::string_view kAbortReason =
    "the connection stalled for liveness_timeout while it blocked other orders at max_buffered_bytes or "
    "max_account_buffered_bytes";

}  // namespace

BudgetWatchdog::BudgetWatchdog(const Context& context)
    : context_(context), check_timer_(context.timers, [this] { check_sessions(); }) {
  check_timer_.set_timeout({});
}

void BudgetWatchdog::check_sessions() {
  check_timer_.set_timeout(context_.endpoint_config.liveness_timeout / kTimeoutStepCount);
  std::map<ConnectionHandle, Stall> previous_stalls = std::exchange(stalls_, list_stalls());
  for (auto& [handle, stall] : stalls_) {
    const Stall& previous = previous_stalls[handle];
    // Alternating between the two kinds of stall is no progress.
    const bool has_read =
        previous.saved_offset > StreamOffset{} && stall.saved_offset > previous.saved_offset;
    stall.step_count = has_read ? 1 : previous.step_count + 1;
    if (stall.step_count > kTimeoutStepCount) abort_session(handle);
  }
}

void BudgetWatchdog::abort_session(ConnectionHandle handle) {
  SessionHost& host = *context_.sessions.find_host(handle);
  log_session_problem(context_, host, "stalled connection aborted", kAbortReason);
  host.phase = SessionPhase::kClosing;
  // A close would keep the buffers until the client has read its replies.
  context_.endpoint.abort(handle, {ReasonCode::kBufferLimit, kAbortReason});
}

std::map<ConnectionHandle, BudgetWatchdog::Stall> BudgetWatchdog::list_stalls() const {
  using enum ReceiveBudgetState;
  const Endpoint& endpoint = context_.endpoint;
  // Avoids the scan in normal operation. A buffer can be blocked slightly below the limit.
  const std::size_t limit =
      std::min(context_.endpoint_config.max_buffered_bytes, context_.settings.max_account_buffered_bytes);
  const EndpointStatistics& statistics = endpoint.get_statistics();
  if (statistics.buffered_bytes + statistics.replicated_output_bytes < limit / 2) return {};
  if (endpoint.is_delivery_stalled()) return {};  // Every session waits for the log.
  std::vector<const SessionHost*> exempt_hosts;
  std::set<AccountKey> blocked_accounts;
  bool has_blocked_order = false;
  for (const SessionHost& host : context_.sessions.get_hosts()) {
    // A throttled session waits for this gateway, not for its client or for memory.
    if (host.phase != SessionPhase::kActive || host.flags.is_throttled) continue;
    const ReceiveBudgetState node_state = endpoint.get_receive_budget_state(host.handle);
    const ReceiveBudgetState account_state = endpoint.get_receive_quota_state(host.handle);
    if (node_state == kExempt || (account_state == kExempt && node_state != kBlocked))
      exempt_hosts.push_back(&host);
    if (node_state == kBlocked && host.flags.needs_input) has_blocked_order = true;
    if (account_state == kBlocked && host.flags.needs_input) blocked_accounts.insert(host.account_key);
  }
  std::map<ConnectionHandle, Stall> stalls;
  for (const SessionHost* host : exempt_hosts) {
    if (has_blocked_order && endpoint.get_receive_budget_state(host->handle) == kExempt) {
      stalls.try_emplace(host->handle);
    } else if (blocked_accounts.contains(host->account_key) &&
               endpoint.get_receive_quota_state(host->handle) == kExempt) {
      Stall& stall = stalls[host->handle];
      // Its orders wait for its queued output.
      if (!host->state.output.is_empty())
        stall.saved_offset = endpoint.get_info(host->handle).value().saved_offset;
    }
  }
  return stalls;
}

}  // namespace hst::server
