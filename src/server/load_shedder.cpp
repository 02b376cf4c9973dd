#include "server/load_shedder.h"

#include <absl/container/btree_map.h>

#include "support/logging.h"

namespace hst::server {
namespace {

// From this queue delay on, the node lacks CPU time, and is ejected unless its connections leave quickly.
constexpr Duration kSaturatedQueueDelay = std::chrono::milliseconds{150};
constexpr std::size_t kMaxSaturatedMoveCount = 64;
// Otherwise the queue is outside the node, and each handoff waits in it several times. The first few moves
// shorten it for the others (journal/slow-gateways.md).
constexpr std::size_t kMaxMoveCount = 12;
// As shares of ShedLoad::normal_rate. Moves of quieter accounts would lower the delay no further once the
// node's rate is at the floor.
constexpr double kMinBusyAccountShare = 0.005;
constexpr double kRateFloorShare = 0.25;
constexpr double kMinBusyAccountRate = 5;  // Per second. Lower measured rates are mostly noise.

struct SheddableAccount {
  std::vector<SessionHost*> hosts;
  double order_rate = 0;
  bool is_moving = false;
};

// By descending order rate.
std::vector<SheddableAccount> list_sheddable_accounts(const Context& context,
                                                      const HandoffScheduler& scheduler,
                                                      double max_account_rate) {
  absl::btree_map<std::string_view, SheddableAccount> accounts_by_name;
  double total_rate = 0;
  for (SessionHost* host : context.sessions.select_hosts(&SessionHost::is_owned)) {
    if (!host->session) continue;
    SheddableAccount& account = accounts_by_name[host->state.account];
    const double order_rate = host->order_rate.get_rate(context.get_time());
    account.hosts.push_back(host);
    account.order_rate += order_rate;
    account.is_moving |= scheduler.has_request(*host);
    total_rate += order_rate;
  }
  std::vector<SheddableAccount> accounts;
  for (auto& [name, account] : accounts_by_name) {
    if (account.order_rate <= std::max(max_account_rate, total_rate / 2) &&
        !context.directory.has_override(name, context.self.name))
      accounts.push_back(std::move(account));
  }
  std::ranges::sort(accounts, std::greater{}, &SheddableAccount::order_rate);
  return accounts;
}

double sum_order_rates(const std::vector<SheddableAccount>& accounts) {
  double order_rate = 0;
  for (const SheddableAccount& account : accounts) order_rate += account.order_rate;
  return order_rate;
}

}  // namespace

void LoadShedder::handle_request(const ShedLoad& request) {
  request_ = request;
  target_rate_ = (1 - request.share) *
                 sum_order_rates(list_sheddable_accounts(context_, scheduler_, request.max_account_rate));
  start_moves(/*is_request_new=*/true);
}

// The rates of an earlier request are outdated if the load rises, so only the busy accounts continue it.
void LoadShedder::start_moves(bool is_request_new) {
  if (drainer_.is_draining()) return;
  MovePolicy policy;
  const NodeNames excluded_names(request_.excluded_gateways.begin(), request_.excluded_gateways.end());
  for (const ClusterNode& node : context_.directory.get_state().members) {
    if (node.role == NodeRole::kGateway && !excluded_names.contains(node.name))
      policy.targets.push_back(node.name);
  }
  const auto accounts = list_sheddable_accounts(context_, scheduler_, request_.max_account_rate);
  const bool is_saturated = context_.endpoint.get_queue_delay() >= kSaturatedQueueDelay;
  const std::size_t max_move_count = is_saturated ? kMaxSaturatedMoveCount : kMaxMoveCount;
  double remaining_rate = sum_order_rates(accounts);
  std::vector<SessionHost*> hosts;
  bool is_incomplete = false;
  for (const SheddableAccount& account : accounts) {
    const bool is_busy =
        account.order_rate >= std::max(kMinBusyAccountRate, kMinBusyAccountShare * request_.normal_rate);
    const bool is_above_floor = remaining_rate > kRateFloorShare * request_.normal_rate;
    if (remaining_rate < target_rate_ || !(is_busy || (is_request_new && (is_saturated || is_above_floor))))
      break;
    is_incomplete = hosts.size() + scheduler_.get_request_count() >= max_move_count;
    if (is_incomplete) break;
    remaining_rate -= account.order_rate;
    if (!account.is_moving) hosts.insert(hosts.end(), account.hosts.begin(), account.hosts.end());
  }
  if (hosts.empty() || policy.targets.empty()) return;
  log_info("moving the busiest accounts to other gateways", {{"connection_count", hosts.size()}});
  operations_.start_operation(
      hosts, policy, MoveCause::kOverload, [this, is_incomplete](const MoveProgress& progress) {
        if (is_incomplete && progress.unmoved_count == 0 && context_.directory.is_warm(context_.self.name))
          start_moves(/*is_request_new=*/false);
      });
}

}  // namespace hst::server
