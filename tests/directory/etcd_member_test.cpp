#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <csignal>
#include <deque>

#include "cluster/directory_watcher.h"
#include "cluster/etcd_store.h"
#include "support/child_process.h"
#include "support/port_reservation.h"
#include "tests/directory/gateways.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {
namespace {

// Runs real etcd members from configuration files.
struct EtcdMemberTest : testing::Test {
  void start_members(std::size_t member_count, std::string_view extra_settings) {
    std::vector<std::string> peer_urls;
    std::vector<std::string> initial_cluster;
    for (std::size_t index = 0; index < member_count; ++index) {
      config.endpoints.push_back("http://" + to_string(ports.reserve_address()));
      peer_urls.push_back("http://" + to_string(ports.reserve_address()));
      initial_cluster.push_back(fmt::format("member-{}={}", index, peer_urls.back()));
    }
    for (std::size_t index = 0; index < member_count; ++index) {
      const std::string name = fmt::format("member-{}", index);
      const std::string settings = fmt::format(
          "name: {0}\ndata-dir: {1}/{0}\nlisten-client-urls: {2}\nadvertise-client-urls: {2}\n"
          "listen-peer-urls: {3}\ninitial-advertise-peer-urls: {3}\ninitial-cluster: {4}\n"
          "heartbeat-interval: 30\nelection-timeout: 300\n{5}\n",
          name, directory.get_path().string(), config.endpoints[index], peer_urls[index],
          fmt::join(initial_cluster, ","), extra_settings);
      members.emplace_back(ProcessOptions{
          .arguments = {"etcd", "--config-file", directory.write_file(name + ".yaml", settings)},
          .error_path = directory.get_path() / "etcd.log"});
    }
  }

  TemporaryDirectory directory;
  PortReservation ports;
  EtcdConfig config;
  std::deque<ChildProcess> members;
};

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
