#include <gmock/gmock.h>

#include <algorithm>
#include <csignal>
#include <deque>

#include "cluster/directory_watcher.h"
#include "cluster/etcd_store.h"
#include "tests/unit/directory/etcd_members.h"
#include "tests/unit/directory/gateways.h"

namespace hst {
namespace {

TEST_F(EtcdMemberTest, ErrorNamesTheSettingThatEnablesTheGateway) {
  start_members(1, "enable-grpc-gateway: false");
  std::string error;
  EXPECT_TRUE(wait_until([&] {
    error = get_error_message([&] { EtcdClient{config}.read_snapshot(); });
    return error.find("enable-grpc-gateway: true") != std::string::npos;
  })) << error;
}

TEST_F(EtcdMemberTest, WatchLeavesAPausedMember) {
  constexpr std::chrono::seconds kChangeTimeout{25};
  start_members(3, "enable-grpc-gateway: true");
  EventLoop loop;
  // Each view selects a random member, so that with a probability of 99.97% one watches the first.
  std::deque<DirectoryWatcher> views;
  for (int index = 0; index < 20; ++index)
    views.emplace_back(loop, ClusterConfig{.etcd = config, .nodes = make_gateways(2)}, "", nullptr);
  EtcdStore store{{.endpoints = {config.endpoints[1]}}, {}};
  for (const char* node : {"gateway-0", "gateway-1"}) {
    ASSERT_TRUE(wait_until([&] {
      return get_error_message([&] { store.save_change({.drain_marks = {{node, true}}}); }) == "no error";
    }));
    const auto has_mark = [&](const DirectoryWatcher& view) {
      return view.get_directory().has_drain_mark(node);
    };
    ASSERT_TRUE(run_until(loop, [&] { return std::ranges::all_of(views, has_mark); }, kChangeTimeout));
    members[0].send_signal(SIGSTOP);
  }
}

}  // namespace
}  // namespace hst
