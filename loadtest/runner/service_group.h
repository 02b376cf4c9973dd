#pragma once

#include <map>

#include "loadtest/runner/run_context.h"
#include "loadtest/runner/supervised_process.h"

namespace hst::runner {

// The controllers and edges of one host, and their share of the events.
class ServiceGroup {
 public:
  explicit ServiceGroup(const RunContext& context) : context_(context) {}

  // Starts those that no event before `elapsed_time` has left killed.
  void start_services(Duration elapsed_time);
  bool are_all_ready() const;
  // Schedules the events from `elapsed_time` on.
  void schedule_events(TimePoint start_time, Duration elapsed_time);

 private:
  // Each `index` is that of a service in the Scenario.
  bool is_controller(std::size_t index) const { return index < context_.config.scenario.controller_count; }
  void start_service(std::size_t index);
  void apply_fault(std::size_t index, const scenario::Action& action);
  const std::filesystem::path& get_data_directory(std::size_t index) const;
  // Of the data directory at the scenario's start.
  std::filesystem::path get_snapshot(std::size_t index) const;

  const RunContext& context_;
  std::map<std::size_t, std::unique_ptr<SupervisedProcess>> processes_;
  std::map<std::size_t, TimePoint> resume_times_;
};

}  // namespace hst::runner
