#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "loadtest/runner/host_plan.h"
#include "loadtest/scenario/scenario.h"

namespace hst::runner {

using WallTime = std::chrono::sys_time<Duration>;

// What a run on several hosts has in place of a coordinator.
struct Coordination {
  std::filesystem::path credentials_directory;
  WallTime start_time;
  // The setup logons begin this long before start_time, when every host's nodes are expected to serve.
  Duration setup_duration = std::chrono::seconds{15};
  // After the scenario's end, the nodes stop once they have had no connection for this long.
  Duration linger_duration = std::chrono::seconds{10};
};

struct RunConfig {
  std::filesystem::path scenario_path;
  std::string scenario_text;  // With the overrides of --set.
  scenario::Scenario scenario;
  HostPlan plan;
  std::filesystem::path output_directory;
  std::filesystem::path data_directory;
  std::optional<Coordination> coordination;  // Empty without a hosts file.
};

}  // namespace hst::runner
