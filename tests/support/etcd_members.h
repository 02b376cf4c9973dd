#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "metadata/etcd_database.h"
#include "support/child_process.h"
#include "support/files.h"
#include "support/port_reservation.h"
#include "tests/support/assertions.h"
#include "tests/support/temporary_directory.h"

namespace hst {

// Real etcd members on loopback.
class EtcdMembers {
 public:
  explicit EtcdMembers(std::size_t member_count = 1, const std::string& scheme = "http")
      : processes(member_count) {
    for (std::size_t index = 0; index < member_count; ++index) {
      config.endpoints.push_back(scheme + "://" + to_string(ports_.reserve_address()));
      peer_urls_.push_back("http://" + to_string(ports_.reserve_address()));
      initial_cluster_.push_back(fmt::format("member-{}={}", index, peer_urls_.back()));
    }
  }

  // Replaces running members. `settings` are lines of their configuration files.
  void start_members(std::string_view settings = "enable-grpc-gateway: true") {
    for (std::size_t index = 0; index < processes.size(); ++index) {
      const std::string name = fmt::format("member-{}", index);
      const std::string text = fmt::format(
          "name: {0}\ndata-dir: {1}/{0}\nlisten-client-urls: {2}\nadvertise-client-urls: {2}\n"
          "listen-peer-urls: {3}\ninitial-advertise-peer-urls: {3}\ninitial-cluster: {4}\n"
          "heartbeat-interval: 30\nelection-timeout: 300\n{5}\n",
          name, directory.get_path().string(), config.endpoints[index], peer_urls_[index],
          fmt::join(initial_cluster_, ","), settings);
      processes[index].emplace(
          ProcessOptions{.arguments = {"etcd", "--config-file", directory.write_file(name + ".yaml", text)},
                         .error_path = directory.get_path() / "etcd.log"});
    }
  }

  void wait_until_ready() const {
    const auto database = open_etcd_database(config);
    std::string error;
    ASSERT_TRUE(wait_until([&] { return (error = database->read_head().error).empty(); }))
        << error << read_file(directory.get_path() / "etcd.log");
  }

  TemporaryDirectory directory;
  EtcdConfig config;
  std::deque<std::optional<ChildProcess>> processes;

 private:
  PortReservation ports_;
  std::vector<std::string> peer_urls_;
  std::vector<std::string> initial_cluster_;
};

}  // namespace hst
