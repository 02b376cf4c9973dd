#include "apps/ctl/load_leveling.h"

#include <algorithm>

namespace hst {
namespace {

// A move that lowers its source's load by less than this fraction of the mean is within measurement noise.
constexpr double kMinImprovement = 0.001;

double get_load(const GatewayLoad& gateway) { return gateway.order_rate / gateway.weight; }

double compute_mean_load(const std::vector<GatewayLoad>& gateways) {
  GatewayLoad total{.weight = 0};
  for (const GatewayLoad& gateway : gateways) {
    total.order_rate += gateway.order_rate;
    total.weight += gateway.weight;
  }
  return get_load(total);
}

// An override would also move the account's connections on the other gateways, which the plan does not model.
void remove_split_accounts(std::vector<GatewayLoad>& gateways) {
  std::map<std::string, std::size_t> gateway_counts;
  for (const GatewayLoad& gateway : gateways) {
    for (const AccountLoad& load : gateway.accounts) ++gateway_counts[load.account];
  }
  for (GatewayLoad& gateway : gateways) {
    std::erase_if(gateway.accounts,
                  [&](const AccountLoad& load) { return gateway_counts[load.account] > 1; });
  }
}

// Moves the account that most lowers the higher of the two loads, if that load then is below `max_load`.
std::optional<AccountMove> apply_best_move(GatewayLoad& source, GatewayLoad& target, double max_load) {
  const auto compute_higher_load = [&](const AccountLoad& load) {
    return std::max((source.order_rate - load.order_rate) / source.weight,
                    (target.order_rate + load.order_rate) / target.weight);
  };
  const auto best = std::ranges::min_element(source.accounts, {}, compute_higher_load);
  if (best == source.accounts.end() || compute_higher_load(*best) >= max_load) return std::nullopt;
  AccountMove move{*best, source.name, target.name};
  source.order_rate -= best->order_rate;
  target.order_rate += best->order_rate;
  source.accounts.erase(best);
  return move;
}

}  // namespace

std::vector<AccountMove> plan_load_leveling(std::vector<GatewayLoad> gateways, double tolerance) {
  remove_split_accounts(gateways);
  const double mean_load = compute_mean_load(gateways);
  std::multimap<double, GatewayLoad*> gateway_by_load;
  for (GatewayLoad& gateway : gateways) gateway_by_load.emplace(get_load(gateway), &gateway);

  std::vector<AccountMove> moves;
  while (gateway_by_load.size() > 1 && gateway_by_load.rbegin()->first > mean_load * (1 + tolerance)) {
    GatewayLoad& source = *gateway_by_load.extract(std::prev(gateway_by_load.end())).mapped();
    GatewayLoad& target = *gateway_by_load.begin()->second;
    const auto move = apply_best_move(source, target, get_load(source) - kMinImprovement * mean_load);
    if (!move) continue;  // The source leaves the plan.
    moves.push_back(*move);
    gateway_by_load.erase(gateway_by_load.begin());
    gateway_by_load.emplace(get_load(source), &source);
    gateway_by_load.emplace(get_load(target), &target);
  }
  return moves;
}

}  // namespace hst
