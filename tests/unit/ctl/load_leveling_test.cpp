#include "apps/ctl/load_leveling.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace hst {
namespace {

TEST(LoadLevelingTest, ChoosesTheAccountThatLevelsWeightedLoads) {
  const auto plan =
      plan_load_leveling({{"small", 1, 100, {{"a", 75}, {"b", 20}, {"c", 5}}}, {"large", 3, 0, {}}}, 0.1);
  ASSERT_EQ(plan.size(), 1);
  EXPECT_EQ(plan[0].load.account, "a");
  EXPECT_EQ(plan[0].target, "large");
}

TEST(LoadLevelingTest, PlansNoMoveWithoutBenefit) {
  const std::pair<const char*, std::vector<GatewayLoad>> test_cases[] = {
      {"idle", {{"x", 1}, {"y", 1}}},
      {"within tolerance", {{"x", 1, 105, {{"a", 5}}}, {"y", 1, 95}}},
      {"one dominant account", {{"x", 1, 100, {{"a", 100}}}, {"y"}}},
      {"account on two gateways", {{"x", 1, 100, {{"a", 40}}}, {"y", 1, 10, {{"a", 10}}}}},
  };
  for (const auto& [name, gateways] : test_cases)
    EXPECT_TRUE(plan_load_leveling(gateways, 0.1).empty()) << name;
}

TEST(LoadLevelingTest, MovesAccountsOffASlowGatewayAndNotOntoIt) {
  // The slow gateway saves fewer orders than it gets, so it seems to have the lowest load.
  const auto plan = plan_load_leveling({{"slow", 1, 60, {{"a", 30}, {"b", 25}}, std::chrono::seconds{1}},
                                        {.name = "marked", .is_warm = true},
                                        {"x", 1, 100, {{"c", 20}, {"d", 20}}},
                                        {"y", 1, 100, {{"e", 20}, {"f", 20}}}},
                                       0.1);
  ASSERT_EQ(plan.size(), 2);
  for (const AccountMove& move : plan) {
    EXPECT_EQ(move.source, "slow");
    EXPECT_TRUE(move.target == "x" || move.target == "y") << move.target;
  }
}

TEST(LoadLevelingTest, LevelsManyGatewaysAndMovesEachAccountOnce) {
  std::mt19937_64 random{1};
  std::vector<GatewayLoad> gateways(1000);
  double total_rate = 0;
  for (std::size_t index = 0; index < gateways.size(); ++index) gateways[index].name = std::to_string(index);
  for (int index = 0; index < 30'000; ++index) {
    GatewayLoad& gateway = gateways[random() % gateways.size()];
    const double rate = 1 + random() % 200;
    gateway.accounts.push_back({std::to_string(index), rate});
    gateway.order_rate += rate;
    total_rate += rate;
  }
  const auto get_peak_ratio = [&] {
    return std::ranges::max(gateways, {}, &GatewayLoad::order_rate).order_rate / (total_rate / 1000);
  };
  ASSERT_GT(get_peak_ratio(), 1.5);
  std::set<std::string> moved_accounts;
  for (const auto& [load, source, target] : plan_load_leveling(gateways, 0.1)) {
    EXPECT_TRUE(moved_accounts.insert(load.account).second);
    gateways[std::stoul(source)].order_rate -= load.order_rate;
    gateways[std::stoul(target)].order_rate += load.order_rate;
  }
  EXPECT_LE(get_peak_ratio(), 1.1);
  EXPECT_LT(moved_accounts.size(), 1500);
}

}  // namespace
}  // namespace hst
