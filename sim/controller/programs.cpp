#include "sim/controller/programs.h"

namespace hst::sim {

ClientProgram::ClientProgram(Process& process, EndpointConfig endpoint, Config config)
    : config_(std::move(config)),
      timers_([&process] { return process.get_local_time(); }),
      endpoint_(controller::configure_endpoint(std::move(endpoint)), process.get_local_time()) {
  controller::ControllerClientConfig client{
      .controllers = config_.controllers,
      .subscription = {.prefixes = {""}},
      .update_callback = [this](const controller::RecordMap& changes) { apply_changes(changes); }};
  if (config_.disk != nullptr) {
    controller::SavedView saved = controller::open_saved_view(
        *config_.disk, process.get_environment().scheduler.get_random().draw_bits());
    directory_.apply_change(decoder_.decode_changes(saved.view.records));
    saver_.emplace(
        controller::ViewSaver::Config{saved.head, std::bind_front(&ClientProgram::apply_changes, this),
                                      [this](const controller::ConfirmVersion& confirmation) {
                                        client_->confirm_version(confirmation);
                                      }},
        disk_.emplace(*config_.disk, config_.disk_delay), timers_);
    client.subscription = {.process = {process.get_host().get_name(), std::move(saved.incarnations)}};
    client.view = std::move(saved.view);
    client.update_callback = [this](controller::RecordMap changes) {
      saver_->add_update(std::move(changes), client_->get_view().version);
    };
  }
  client_.emplace(std::move(client), endpoint_, timers_);
}

void ClientProgram::run_due_work() {
  timers_.run_due_timers();
  if (disk_) disk_->advance_time(timers_.get_time());
}

bool ClientProgram::apply_changes(const controller::RecordMap& changes) {
  is_serving_ = true;
  applied_record_count_ += changes.size();
  directory_.apply_change(decoder_.decode_changes(changes));
  if (config_.apply_callback) config_.apply_callback(*this);
  return false;
}

}  // namespace hst::sim
