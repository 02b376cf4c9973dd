#pragma once

#include <optional>
#include <vector>

#include "loadtest/scenario/scenario.h"

namespace hst::terminals {

// Decides whether the scenario's events can have ended a connection. Times count from the start time.
class InjectedFaults {
 public:
  InjectedFaults(const scenario::Scenario& scenario, Duration liveness_timeout);

  // Whether `node` was dead during `lifetime`, or unreachable for long enough that a connection can time out.
  bool explains_failure(scenario::ClassIndex class_index, scenario::NodeIndex node,
                        scenario::Range<Duration> lifetime) const;

 private:
  struct Outage {
    std::optional<scenario::NodeIndex> node;          // Empty affects every node.
    std::optional<scenario::ClassIndex> class_index;  // Empty affects every class.
    scenario::Range<Duration> period;
  };

  void add_event(const scenario::Event& event, Duration min_duration);

  std::vector<Outage> outages_;
};

}  // namespace hst::terminals
