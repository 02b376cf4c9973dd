#pragma once

#include <functional>

#include "hst/event_loop.h"
#include "loadtest/runner/data_directory.h"
#include "loadtest/runner/host_sampler.h"

namespace hst::runner {

// What the parts of one run share. Their timers are not cancelled, so the loop must not run after any part
// has been destroyed.
struct RunContext {
  EventLoop& loop;
  const RunConfig& config;
  const DataDirectory& data;
  HostSampler& sampler;
  std::function<void(const std::string& message)> print_progress;
  // Records an error that fails the run.
  std::function<void(const std::string& message)> report_error;
};

}  // namespace hst::runner
