#pragma once

#include <gmock/gmock.h>

#include "sim/spans/span_cluster.h"

namespace hst::sim {

using namespace std::chrono_literals;

// By default five nodes, of which a, b and c hold kRange as a sealed log of a.
class SpanFixture : public testing::Test {
 protected:
  using Node = SpanCluster::Node;
  static constexpr Incarnation kLog{7};
  static constexpr LogRange kRange{kLog, 0, 8};
  static inline const Duration kRepairDelay = SpanClusterConfig{}.settings.repair_delay;

  void start_cluster(SpanClusterConfig config = {}, NodeLetters members = "abc") {
    cluster.emplace(std::move(config));
    write_closed_generation(members, kRange.end_index);
    cluster->run_for(1s);
  }

  LogRange write_closed_generation(NodeLetters members, std::uint64_t entry_count,
                                   std::size_t payload_size = 100) {
    cluster->start_generation(kLog, members);
    const std::uint64_t end_index = cluster->append_chunk(kLog, entry_count, payload_size);
    cluster->seal_log(kLog);
    return {kLog, end_index - entry_count, end_index};
  }

  void restart_with_empty_disk(char letter) {
    cluster->replace_disk(letter);
    cluster->start_node(letter);
  }

  std::string list_holders(const LogRange& range = kRange) { return cluster->list_holders(range); }
  std::string list_reporters() {
    return cluster->list_running_nodes(
        [](Node& node) { return !node.keeper->list_under_replicated_logs().empty(); });
  }
  bool is_drained(char letter) { return cluster->get_node(letter).keeper->are_copies_replaced(); }

  std::optional<SpanCluster> cluster;
};

}  // namespace hst::sim
