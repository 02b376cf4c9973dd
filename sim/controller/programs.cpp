#include "sim/controller/programs.h"

#include "controller/span_records.h"

namespace hst::sim {

ClientProgram::ClientProgram(Process& process, EndpointConfig endpoint, Config config)
    : config_(std::move(config)),
      timers_([&process] { return process.get_local_time(); }),
      endpoint_(controller::configure_endpoint(std::move(endpoint)), process.get_local_time()) {
  const auto apply_callback = std::bind_front(&ClientProgram::apply_changes, this);
  if (config_.disk == nullptr) {
    client_ = &tool_client_.emplace(
        controller::ControllerClientConfig{.controllers = config_.controllers,
                                           .subscription = {.prefixes = {""}, .cursor = config_.cursor},
                                           .update_callback = apply_callback},
        endpoint_, timers_);
    return;
  }
  controller::NodeClientConfig client{
      .controllers = config_.controllers,
      .name = process.get_host().get_name(),
      .saved = controller::open_saved_view(*config_.disk,
                                           process.get_environment().scheduler.get_random().draw_bits()),
      .apply_callback = apply_callback};
  directory_.apply_change(decoder_.decode_changes(client.saved.view.records));
  disk_.emplace(*config_.disk, config_.disk_delay);
  client_ = &node_client_.emplace(std::move(client), endpoint_, *disk_, timers_).get_client();
  log_records_.emplace(*node_client_);
}

void ClientProgram::run_due_work() {
  timers_.run_due_timers();
  if (disk_) disk_->advance_time(timers_.get_time());
}

bool ClientProgram::apply_changes(const controller::RecordMap& changes) {
  is_serving_ = true;
  if (config_.disk == nullptr) controller::apply_record_changes(tool_records_.records, changes);
  applied_record_count_ += changes.size();
  directory_.apply_change(decoder_.decode_changes(changes));
  if (config_.apply_callback) config_.apply_callback(*this);
  return false;
}

}  // namespace hst::sim
