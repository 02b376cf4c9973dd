#pragma once

#include <map>
#include <optional>
#include <vector>

#include "loadtest/scenario/scenario.h"

namespace hst::terminals {

// Decides whether the scenario's events can have ended a connection. Times count from the start time.
class InjectedFaults {
 public:
  InjectedFaults(const scenario::Scenario& scenario, Duration liveness_timeout);

  // Whether `node` was dead during `lifetime`, or unreachable for long enough that a connection can time out
  // or fail over.
  bool explains_failure(scenario::ClassIndex class_index, scenario::NodeIndex node,
                        scenario::Range<Duration> lifetime) const;

 private:
  enum class Kind : std::uint8_t { kSilence, kServerCut, kCrash };

  struct Outage {
    std::optional<scenario::NodeIndex> node;          // Empty affects every node.
    std::optional<scenario::ClassIndex> class_index;  // Empty affects every class.
    scenario::Range<Duration> period;
    Kind kind = Kind::kSilence;
  };

  void add_event(const scenario::Event& event);
  void add_edge_event(const scenario::Scenario& scenario, const scenario::Event& event);
  bool is_long_enough(const Outage& outage, scenario::ClassIndex class_index) const;

  Duration liveness_timeout_;
  std::map<scenario::ClassIndex, Duration> failover_timeouts_;
  std::vector<Outage> outages_;
};

}  // namespace hst::terminals
