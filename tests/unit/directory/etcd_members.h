#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "hst/cluster_file.h"
#include "support/child_process.h"
#include "support/port_reservation.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {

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

}  // namespace hst
