#include <gtest/gtest.h>

#include <algorithm>

#include "hst/directory.h"
#include "tests/unit/directory/gateways.h"

namespace hst {
namespace {

constexpr int kAccountCount = 40'000;

std::vector<std::string> assign_accounts(const DirectoryState& state,
                                         const Directory::GatewayFilter& filter = {}) {
  const Directory placement{state};
  std::vector<std::string> gateways;
  for (int index = 0; index < kAccountCount; ++index) {
    gateways.push_back(placement.find_gateway("account." + std::to_string(index), filter)->name);
  }
  return gateways;
}

TEST(PlacementTest, SharesFollowWeights) {
  DirectoryState state{.members = make_gateways(5)};
  state.members[0].role = NodeRole::kAdmission;
  for (int index = 1; index < 5; ++index) state.members[index].weight = index;
  const auto gateways = assign_accounts(state);
  for (int index = 0; index < 5; ++index) {
    const double expected_count = kAccountCount * index / 10.0;
    EXPECT_NEAR(std::ranges::count(gateways, state.members[index].name), expected_count,
                expected_count * 0.05);
  }
}

TEST(PlacementTest, NewGatewayMovesOnlyTheAccountsThatItReceives) {
  const auto before = assign_accounts({.members = make_gateways(99)});
  DirectoryState state{.members = make_gateways(100)};
  std::ranges::reverse(state.members);
  const auto after = assign_accounts(state);
  for (int index = 0; index < kAccountCount; ++index)
    ASSERT_TRUE(after[index] == before[index] || after[index] == "gateway-99");
  EXPECT_NEAR(std::ranges::count(after, "gateway-99"), 400, 80);
}

TEST(PlacementTest, FilterDrainMarkAndRemovalGiveTheSameFallback) {
  const auto expected = assign_accounts({.members = make_gateways(9)});
  EXPECT_EQ(assign_accounts({.members = make_gateways(10), .drain_marks = {"gateway-9"}}), expected);
  EXPECT_EQ(assign_accounts({.members = make_gateways(10)},
                            [](const ClusterNode& node) { return node.name != "gateway-9"; }),
            expected);
}

// A filter may open a link to each gateway that it gets.
TEST(PlacementTest, FilterGetsNoOtherGatewayIfOneOfTheFirstTwoPasses) {
  const Directory directory{{.members = make_gateways(600)}};
  DirectoryState state = directory.get_state();
  for (std::size_t rank = 1; rank <= 2; ++rank) {
    const std::string expected_name = Directory{state}.find_gateway("alice")->name;
    state.drain_marks.insert(expected_name);
    std::size_t call_count = 0;
    EXPECT_EQ(directory.find_gateway("alice", [&](const ClusterNode&) { return ++call_count == rank; })->name,
              expected_name);
    EXPECT_EQ(call_count, rank);
  }
}

TEST(PlacementTest, OverrideAppliesOnlyWhileItsGatewayIsEligible) {
  DirectoryState state{.members = make_gateways(100)};
  const auto find_name = [&] { return Directory{state}.find_gateway("alice")->name; };
  // The literal also detects a change of the hash, which would move every account during an upgrade.
  const std::string hashed_gateway = "gateway-64";
  EXPECT_EQ(find_name(), hashed_gateway);
  state.apply_change({.overrides = {{"alice", "gateway-1"}}});
  EXPECT_EQ(find_name(), "gateway-1");
  EXPECT_EQ(Directory{state}.find_gateway("alice", [](const ClusterNode&) { return false; }), nullptr);
  state.apply_change({.drain_marks = {{"gateway-1", true}}});
  EXPECT_EQ(find_name(), hashed_gateway);
  state.apply_change({.overrides = {{"alice", "removed"}}});
  EXPECT_EQ(find_name(), hashed_gateway);
}

}  // namespace
}  // namespace hst
