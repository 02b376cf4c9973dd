#include "server/placement_reconciler.h"

#include "server/account_keeper.h"

namespace hst::server {
namespace {

// No event reports that a gateway is available again. This is also how long a refusal counts.
constexpr Duration kPlacementCheckInterval = std::chrono::milliseconds{500};
// The sessions can trade here, so their moves wait for an overload to end, unless they may be its cause.
constexpr int kOverloadDelayFactor = 20;
// An admission node has only resumed sessions. Their moves would delay the lost owner's other clients, so
// they wait for a pause in the resumes.
constexpr Duration kResumePause = std::chrono::milliseconds{50};
constexpr Duration kMaxResumeWait = std::chrono::seconds{2};

}  // namespace

void PlacementReconciler::check_placement(SessionHost& host) {
  if (!host.session) return;
  const ClusterNode* gateway = context_.directory.find_gateway(host.state.account);
  const bool is_placed = gateway != nullptr && gateway->name == context_.self.name;
  if (is_placed) {
    host.state.is_pinned = false;
    misplaced_accounts_.erase(host.state.account);
  } else if (!host.state.is_pinned) {
    misplaced_accounts_.try_emplace(host.state.account, context_.get_time());
    last_arrival_time_ = context_.get_time();
    first_arrival_time_ = std::min(first_arrival_time_, last_arrival_time_);
    timer_.set_timeout(is_gateway() ? kPlacementCheckInterval : kResumePause);
  }
}

// An idle link does not show that its target has died or restarted.
bool PlacementReconciler::probe_gateway(const ClusterNode& gateway) {
  const auto [entry, is_new] = probe_results_.try_emplace(gateway.name);
  if (is_new) entry->second = scheduler_.probe_gateway(gateway);
  return entry->second;
}

void PlacementReconciler::move_due_sessions() {
  const TimePoint now = context_.get_time();
  if (!is_gateway() && now < last_arrival_time_ + kResumePause && now - kMaxResumeWait < first_arrival_time_)
    return timer_.set_deadline(last_arrival_time_ + kResumePause);
  first_arrival_time_ = kNever;
  const MovePlan plan{.cause = is_gateway() ? MoveCause::kConvergence : MoveCause::kAdmission};
  Duration delay = is_gateway() ? context_.settings.convergence_delay : Duration{};
  if (context_.endpoint.get_queue_delay() > Duration{}) overload_time_ = now;
  // A move also loads its target and the members of both logs. The last of several peers reports its recovery
  // late, so their overload counts for a shorter time.
  if (now < overload_time_ + delay || now < context_.endpoint.get_peer_overload_time() + delay / 2)
    delay *= kOverloadDelayFactor;
  probe_results_.clear();
  std::vector<SessionHost*> due_hosts;
  for (auto entry = misplaced_accounts_.begin(); entry != misplaced_accounts_.end();) {
    std::vector<SessionHost*> hosts = context_.sessions.find_hosts(entry->first);
    std::erase_if(hosts, [](const SessionHost* host) {
      return !host->is_owned() || !host->session || host->state.is_pinned;
    });
    if (hosts.empty()) {
      entry = misplaced_accounts_.erase(entry);
      continue;
    }
    std::erase_if(hosts, [this](const SessionHost* host) {
      return !host->scheduled_operations.empty() || scheduler_.has_request(*host);
    });
    auto& [account, start_time] = *entry++;
    const bool may_move = !hosts.empty() && !(is_gateway() && drainer_.is_draining()) &&
                          !context_.accounts.defers_convergence(account);
    const ClusterNode* gateway = may_move ? targets_.find_available(account, plan) : nullptr;
    const bool is_due_soon = is_gateway() && now - start_time >= delay - context_.settings.convergence_delay;
    if (gateway == nullptr || (is_due_soon && !probe_gateway(*gateway))) {
      start_time = now;
    } else if (now - start_time >= delay) {
      start_time = now;
      due_hosts.insert(due_hosts.end(), hosts.begin(), hosts.end());
    }
  }
  if (!due_hosts.empty()) operations_.start_operation(due_hosts, {}, plan.cause, {});
  if (!misplaced_accounts_.empty()) timer_.set_timeout(kPlacementCheckInterval);
}

}  // namespace hst::server
