#include "cluster/member_address_filter.h"

#include <gtest/gtest.h>

#include "tests/unit/directory/gateways.h"

namespace hst {
namespace {

std::vector<ClusterNode> filter_copy(MemberAddressFilter& filter, std::vector<ClusterNode> members) {
  filter.filter_members(members);
  return members;
}

TEST(MemberAddressFilterTest, ToolFollowsNodesThatMoveInTurnButNotAllAtOnce) {
  const std::vector<ClusterNode> file_members = make_gateways(3);
  std::vector<ClusterNode> members = file_members;
  MemberAddressFilter running_filter{file_members};
  for (ClusterNode& member : members) {
    member.control_address.port += 100;
    EXPECT_EQ(filter_copy(running_filter, members), members);
  }
  MemberAddressFilter new_filter{file_members};
  EXPECT_EQ(filter_copy(new_filter, members), file_members);
  for (ClusterNode& member : members) member.name += "-replacement";
  EXPECT_EQ(filter_copy(new_filter, members), members);
}

TEST(MemberAddressFilterTest, NodeTakesNoAddressesFromAListThatLacksIt) {
  const std::vector<ClusterNode> file_members = make_gateways(3);
  std::vector<ClusterNode> members = make_gateways(2);
  for (ClusterNode& member : members) member.peer_address.port += 100;
  MemberAddressFilter filter{file_members.back(), file_members};
  EXPECT_EQ(filter_copy(filter, members), make_gateways(2));
}

TEST(MemberAddressFilterTest, NodeTakesNoAddressesFromAListThatHasItElsewhere) {
  const std::vector<ClusterNode> file_members = make_gateways(3);
  std::vector<ClusterNode> members = file_members;
  for (ClusterNode& member : members) member.peer_address.port += 100;
  MemberAddressFilter filter{file_members.back(), file_members};
  EXPECT_EQ(filter_copy(filter, members), file_members);
}

}  // namespace
}  // namespace hst
