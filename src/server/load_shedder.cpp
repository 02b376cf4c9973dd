#include "server/load_shedder.h"

#include <absl/container/btree_map.h>

#include "support/logging.h"

namespace hst::server {
namespace {

// Of the moves in progress. More would only wait in the node's queues, and lengthen them.
constexpr std::size_t kMaxShedCount = 64;
// The controller repeats its request while the delay lasts.
constexpr Duration kShedTimeout = std::chrono::seconds{5};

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

}  // namespace

void shed_load(const Context& context, const HandoffScheduler& scheduler, MoveOperations& operations,
               const ShedLoad& request) {
  MovePolicy policy{.timeout = kShedTimeout};
  const NodeNames excluded_names(request.excluded_gateways.begin(), request.excluded_gateways.end());
  for (const ClusterNode& node : context.directory.get_state().members) {
    if (node.role == NodeRole::kGateway && !excluded_names.contains(node.name))
      policy.targets.push_back(node.name);
  }
  const auto accounts = list_sheddable_accounts(context, scheduler, request.max_account_rate);
  double excess_rate = 0;
  for (const SheddableAccount& account : accounts) excess_rate += request.share * account.order_rate;
  std::vector<SessionHost*> hosts;
  for (const SheddableAccount& account : accounts) {
    if (excess_rate < 0 || hosts.size() + scheduler.get_request_count() >= kMaxShedCount) break;
    excess_rate -= account.order_rate;
    if (!account.is_moving) hosts.insert(hosts.end(), account.hosts.begin(), account.hosts.end());
  }
  if (hosts.empty() || policy.targets.empty()) return;
  log_info("moving the busiest accounts to other gateways", {{"connection_count", hosts.size()}});
  operations.start_operation(hosts, policy, MoveCause::kOverload, {});
}

}  // namespace hst::server
