#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/load/packet_classifier.h"

namespace hst::sim {

// The figures of one seed. Names start with their phase.
struct LoadResult {
  struct Traffic {
    std::uint64_t order_count = 0;
    std::uint64_t handoff_count = 0;
    std::map<std::string, PacketCount> packets;
  };

  std::map<std::string, std::vector<Duration>> latencies;  // Duration::max() is infinite.
  std::map<std::string, double> values;
  std::map<std::string, Traffic> traffic;  // By phase.
  std::string timeline;
};

// Pools the latencies and the traffic of all seeds, and prints the mean and the range of each value.
void print_results(const std::vector<LoadResult>& results, bool includes_packets);

}  // namespace hst::sim
