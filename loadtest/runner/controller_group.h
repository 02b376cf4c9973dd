#pragma once

#include <map>

#include "loadtest/runner/run_context.h"
#include "loadtest/runner/supervised_process.h"

namespace hst::runner {

// The controller processes of one host. Calls for another host's controller have no effect.
class ControllerGroup {
 public:
  explicit ControllerGroup(const RunContext& context) : context_(context) {}

  void start_controllers();
  bool are_all_ready() const;
  // Replaces a running process.
  void start_controller(std::size_t index);
  void kill_controller(std::size_t index) { processes_.erase(index); }

 private:
  const RunContext& context_;
  std::map<std::size_t, std::unique_ptr<SupervisedProcess>> processes_;
};

}  // namespace hst::runner
