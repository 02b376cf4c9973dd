#include "server/load_shedder.h"

#include <absl/container/flat_hash_map.h>

#include "support/logging.h"

namespace hst::server {
namespace {

// An account that overloads every gateway must not travel through the cluster. If the overload follows its
// move within this time, the other accounts leave instead.
constexpr Duration kSuspicionTime = std::chrono::seconds{10};
// In orders per second: a quiet connection's keepalives and timers.
constexpr double kIdleConnectionLoad = 1;

struct SheddingCandidate {
  double load = 0;
  bool is_suspect = false;
  std::vector<SessionHost*> hosts;
};

}  // namespace

void LoadShedder::check_load() {
  const Duration delay = context_.load.get_delay();
  const TimePoint now = context_.get_time();
  if (context_.load.has_room(now) && !overload_) return;
  // If its peers wait too, the whole machine or cluster is overloaded, and a search for room would add to
  // that.
  peer_load_.add_delay(now, context_.endpoint.get_peer_queue_delay());
  if (delay <= LoadMonitor::kMaxDelayWithRoom || !peer_load_.has_room(now)) {
    if (overload_ && overload_->has_requested_moves) scheduler_.cancel_requests(MoveCause::kOverload);
    return overload_.reset();
  }
  if (context_.self.role != NodeRole::kGateway || drainer_.is_draining()) return;
  if (!overload_) overload_ = {.start_time = now, .period_start_time = now};
  overload_->peak_delay = std::max(overload_->peak_delay, delay);
  const Duration timeout = context_.settings.overload_timeout;
  if (now - overload_->period_start_time < timeout) return;
  // A queue that is shrinking, as after a pause, needs no help. Otherwise it has grown by the share of the
  // period's work that the gateway could not do.
  if (delay >= std::max(2 * LoadMonitor::kMaxDelayWithRoom, overload_->peak_delay / 2))
    shed_accounts(1.0 * delay / timeout);
  overload_->period_start_time = now;
  overload_->peak_delay = delay;
}

void LoadShedder::shed_accounts(double share) {
  const TimePoint now = context_.get_time();
  std::vector<SheddingCandidate> accounts;
  absl::flat_hash_map<std::string_view, std::size_t> account_indexes;
  double total_load = 0;
  for (SessionHost* host : context_.sessions.select_hosts(&SessionHost::is_owned)) {
    if (!host->session || scheduler_.has_request(*host)) continue;
    const auto [entry, is_new] = account_indexes.try_emplace(host->state.account, accounts.size());
    SheddingCandidate& account = is_new ? accounts.emplace_back() : accounts[entry->second];
    const double load = kIdleConnectionLoad + host->order_rate.get_rate(now);
    total_load += load;
    account.load += load;
    account.is_suspect |=
        host->state.is_pinned && host->activation_time + kSuspicionTime > overload_->start_time;
    account.hosts.push_back(host);
  }
  std::ranges::stable_sort(accounts, std::greater{}, &SheddingCandidate::load);

  const auto plan = std::make_shared<MovePlan>(
      MovePlan{.cause = MoveCause::kOverload,
               .deadline = now + MovePolicy{}.timeout,
               .allows_substitutes = are_links_sparse(context_, account_indexes.size())});
  double remaining_load = share * total_load;
  for (const SheddingCandidate& account : accounts) {
    if (remaining_load <= 0) break;
    if (account.is_suspect) continue;
    remaining_load -= account.load;
    for (const SessionHost* host : account.hosts) scheduler_.request_move(*host, plan, now);
    if (!std::exchange(overload_->has_requested_moves, true))
      log_warning("overloaded; moving accounts to gateways with room");
  }
}

}  // namespace hst::server
