#include "loadtest/runner/controller_group.h"

#include <algorithm>

namespace hst::runner {

void ControllerGroup::start_controllers() {
  for (const std::size_t index : context_.config.plan.local_controllers) start_controller(index);
}

bool ControllerGroup::are_all_ready() const {
  return std::ranges::all_of(processes_, [](const auto& entry) { return entry.second->is_ready(); });
}

void ControllerGroup::start_controller(std::size_t index) {
  if (std::ranges::count(context_.config.plan.local_controllers, index) == 0) return;
  kill_controller(index);
  const ClusterConfig& cluster = context_.data.get_cluster();
  const std::string& name = cluster.controllers[index].name;
  processes_[index] = std::make_unique<SupervisedProcess>(
      context_.loop, SupervisedProcess::Options{
                         .name = name,
                         .arguments = {"controller", "--cluster", cluster.path, "--name", name},
                         .log_path = context_.data.get_process_log(name),
                         .line_callback = [](const std::string&) {},
                         .exit_callback =
                             [this, index](int exit_status) {
                               const std::string error = processes_.at(index)->describe_exit(exit_status);
                               processes_.erase(index);
                               context_.report_error(error);
                             }});
}

}  // namespace hst::runner
