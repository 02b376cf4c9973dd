#include "cluster/member_address_filter.h"

#include <gtest/gtest.h>

#include "cluster/directory_watcher.h"
#include "cluster/etcd_cache.h"
#include "support/port_reservation.h"
#include "tests/support/temporary_directory.h"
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

TEST(MemberAddressFilterTest, NodeTakesNoAddressesFromASavedListThatLacksIt) {
  const TemporaryDirectory directory;
  PortReservation ports;  // No etcd listens there.
  const ClusterConfig cluster{
      .etcd = EtcdConfig{.endpoints = {"http://" + to_string(ports.reserve_address())}},
      .nodes = make_gateways(3)};
  std::vector<ClusterNode> saved_members = make_gateways(2);
  for (ClusterNode& member : saved_members) member.peer_address.port += 100;
  save_etcd_cache(directory.get_path(), {.members = saved_members});
  EventLoop loop;
  const DirectoryWatcher view{loop, cluster, directory.get_path() / "view.toml", {}, &cluster.nodes.back()};
  EXPECT_EQ(view.get_directory().get_state().members, cluster.nodes);
}

}  // namespace
}  // namespace hst
