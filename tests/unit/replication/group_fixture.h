// A running cluster in which node 0 owns one connection with one acknowledged order of 100 bytes.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "storage/log_source.h"
#include "workload.h"

namespace hst::replication_test {

inline constexpr DeliveryAnswer kPending{DeliveryState::kPending, {}};
inline constexpr DeliveryAnswer kUnknown{DeliveryState::kUnknown, {}};

inline DeliveryAnswer make_delivered(std::uint64_t end_offset) {
  return {DeliveryState::kDelivered, StreamOffset{end_offset}};
}

struct GroupFixture {
  explicit GroupFixture(const ClusterOptions& options = {}) : cluster(options) {
    EXPECT_TRUE(wait_for_full_replication());
    members = cluster.list_members(0);
    ownership = workload.open_connection(0);
    EXPECT_TRUE(commit_order());
  }

  bool wait_for_full_replication(Duration timeout = 10s) {
    return cluster.run_until([&] { return cluster.is_fully_replicated(); }, timeout);
  }
  bool wait_for_acknowledgement(Duration timeout) {
    return cluster.run_until([&] { return workload.is_acknowledged(ownership); }, timeout);
  }
  // By default it allows one round trip and a few syncs.
  bool commit_order(Duration timeout = 2ms, std::size_t size = 100) {
    workload.deliver_order(ownership, size);
    return wait_for_acknowledgement(timeout);
  }
  bool is_member(std::size_t node_index) {
    return std::ranges::count(cluster.list_members(0), node_index) > 0;
  }
  // Whether the node has the table of the log of `ownership` in memory.
  bool holds_table(std::size_t node_index) {
    return cluster.get_log(node_index).get_source().list_open_copies().contains(ownership.incarnation);
  }
  void restart_with_old_disk(std::size_t node_index, const sim::MemoryDisk::Snapshot& snapshot) {
    cluster.kill_node(node_index);
    cluster.get_disk(node_index).restore_snapshot(snapshot, sim::MemoryDisk::RestoreMode::kBlockLevel);
    cluster.restart_node(node_index);
  }
  void restart_with_empty_disk(std::size_t node_index) {
    cluster.kill_node(node_index);
    cluster.get_disk(node_index).erase_files();
    cluster.restart_node(node_index);
  }
  bool stop_node(std::size_t node_index, Duration timeout) {
    ReplicatedLog& log = cluster.get_log(node_index);
    log.start_close();
    const bool is_closed = cluster.run_until([&] { return log.is_closed(); }, timeout);
    log.flush_changes();
    cluster.kill_node(node_index);
    return is_closed;
  }

  TestCluster cluster;
  Workload workload{cluster};
  std::vector<std::size_t> members;  // Of the first generation.
  OwnershipId ownership;
};

}  // namespace hst::replication_test
