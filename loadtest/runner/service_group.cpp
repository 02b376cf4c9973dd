#include "loadtest/runner/service_group.h"

#include <algorithm>
#include <csignal>

namespace hst::runner {
namespace {

namespace fs = std::filesystem;

bool is_subject(std::size_t index, const scenario::Event& event) {
  return std::ranges::count(event.services, index) > 0;
}

}  // namespace

void ServiceGroup::start_services(Duration elapsed_time) {
  for (const std::size_t index : context_.config.plan.local_services) {
    bool is_killed = false;
    for (const scenario::Event& event : context_.config.scenario.events) {
      if (event.at < elapsed_time && is_subject(index, event) &&
          !std::holds_alternative<scenario::Pause>(event.action))
        is_killed = std::holds_alternative<scenario::Kill>(event.action);
    }
    if (!is_killed) start_service(index);
  }
}

bool ServiceGroup::are_all_ready() const {
  return std::ranges::all_of(processes_, [](const auto& entry) { return entry.second->is_ready(); });
}

void ServiceGroup::start_service(std::size_t index) {
  const ClusterConfig& cluster = context_.data.get_cluster();
  const std::string name = context_.config.scenario.get_service_name(index);
  const auto handle_exit = [this, index](int exit_status) {
    const std::string error = processes_.at(index)->describe_exit(exit_status);
    processes_.erase(index);
    context_.report_error(error);
  };
  processes_[index] = std::make_unique<SupervisedProcess>(
      context_.loop, SupervisedProcess::Options{.name = name,
                                                .arguments = {is_controller(index) ? "controller" : "edge",
                                                              "--cluster", cluster.path, "--name", name},
                                                .log_path = context_.data.get_process_log(name),
                                                .line_callback = [](const std::string&) {},
                                                .exit_callback = handle_exit});
  context_.sampler.watch_process(name, processes_[index]->get_pid());
}

void ServiceGroup::schedule_events(TimePoint start_time, Duration elapsed_time) {
  for (const std::size_t index : context_.config.plan.local_services) {
    for (const scenario::Event& event : context_.config.scenario.events) {
      if (event.at < elapsed_time || !is_subject(index, event)) continue;
      const auto* restart = std::get_if<scenario::Restart>(&event.action);
      if (restart != nullptr && restart->disk == scenario::Disk::kStale && is_controller(index)) {
        context_.loop.add_timer(start_time, [this, index] {
          if (!exists(get_snapshot(index)))
            fs::copy(get_data_directory(index), get_snapshot(index), fs::copy_options::recursive);
        });
      }
      context_.loop.add_timer(start_time + event.at,
                              [this, index, &event] { apply_fault(index, event.action); });
    }
  }
}

void ServiceGroup::apply_fault(std::size_t index, const scenario::Action& action) {
  if (const auto* pause = std::get_if<scenario::Pause>(&action)) {
    if (!processes_.contains(index)) return;
    processes_[index]->send_signal(SIGSTOP);
    const TimePoint resume_time = resume_times_[index] =
        std::max(resume_times_[index], read_clock() + pause->duration);
    context_.loop.add_timer(resume_time, [this, index, resume_time] {
      if (processes_.contains(index) && resume_times_[index] == resume_time)
        processes_[index]->send_signal(SIGCONT);
    });
    return;
  }
  processes_.erase(index);
  resume_times_.erase(index);
  const auto* restart = std::get_if<scenario::Restart>(&action);
  if (restart == nullptr) return;
  if (!is_controller(index)) return start_service(index);
  if (restart->disk != scenario::Disk::kKeep) fs::remove_all(get_data_directory(index));
  if (restart->disk == scenario::Disk::kStale)
    fs::copy(get_snapshot(index), get_data_directory(index), fs::copy_options::recursive);
  start_service(index);
}

const fs::path& ServiceGroup::get_data_directory(std::size_t index) const {
  return context_.data.get_cluster().controllers[index].log_directory;
}

fs::path ServiceGroup::get_snapshot(std::size_t index) const {
  return context_.data.get_log_snapshot(context_.data.get_cluster().controllers[index].name, 0);
}

}  // namespace hst::runner
