#include "apps/ctl/load_leveling.h"

#include <algorithm>

#include "hst/node_load.h"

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

// A slow gateway's present order rate exceeds its capacity, even if that rate is below the mean.
void lower_slow_weights(std::vector<GatewayLoad>& gateways, const DelayLimits& limits) {
  const double mean_load = compute_mean_load(gateways);
  for (GatewayLoad& gateway : gateways) {
    const double share = limits.compute_shed_share(gateway.order_delay);
    if (share > 0 && gateway.order_rate > 0)
      gateway.weight = (1 - share) * std::min(gateway.weight, gateway.order_rate / mean_load);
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
  std::vector<Duration> order_delays;
  std::ranges::transform(gateways, std::back_inserter(order_delays), &GatewayLoad::order_delay);
  const DelayLimits limits{std::move(order_delays)};
  lower_slow_weights(gateways, limits);
  const double mean_load = compute_mean_load(gateways);
  std::multimap<double, GatewayLoad*> gateway_by_load;
  for (GatewayLoad& gateway : gateways) gateway_by_load.emplace(get_load(gateway), &gateway);

  std::vector<AccountMove> moves;
  while (gateway_by_load.size() > 1 && gateway_by_load.rbegin()->first > mean_load * (1 + tolerance)) {
    GatewayLoad& source = *gateway_by_load.extract(std::prev(gateway_by_load.end())).mapped();
    const auto target_entry = std::ranges::find_if(gateway_by_load, [&](const auto& entry) {
      return !entry.second->is_warm && limits.has_room(entry.second->order_delay);
    });
    if (target_entry == gateway_by_load.end()) break;
    GatewayLoad& target = *target_entry->second;
    const auto move = apply_best_move(source, target, get_load(source) - kMinImprovement * mean_load);
    if (!move) continue;  // The source leaves the plan.
    moves.push_back(*move);
    gateway_by_load.erase(target_entry);
    gateway_by_load.emplace(get_load(source), &source);
    gateway_by_load.emplace(get_load(target), &target);
  }
  return moves;
}

}  // namespace hst
