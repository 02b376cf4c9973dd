#include "sim/controller/control_plane.h"

#include "controller/record_kinds.h"
#include "sim/simulator/violation.h"

namespace hst::sim {

ControlPlane::ControlPlane(Simulation& simulation, Config config)
    : simulation_(simulation), config_(std::move(config)), disks_(config_.node_count) {
  if (config_.is_store_initialized) controller::create_store(store_);
  const HostConfig host{.program_factory = std::bind_front(&ControlPlane::start_program, this),
                        .socket_capacity = 4096};
  simulation.add_servers(std::vector(config_.node_count + config_.controller_count, host));
  operator_ = &simulation.add_client(host, {}, {PeerRole::kClient, std::string{kOperatorName}});
}

ControlPlane::~ControlPlane() {
  for (Host& host : simulation_.get_hosts()) host.kill_process();
}

void ControlPlane::list_hosts() {
  for (const Host* node : get_nodes()) {
    const HandoffTarget target = node->get_target();
    members_.push_back({.name = target.name,
                        .public_address = target.public_address,
                        .peer_address = target.peer_address,
                        .control_address = target.public_address,
                        .failure_domain = std::to_string(node->get_index() % config_.domain_count)});
  }
  for (const Host* host : get_controllers())
    addresses_.push_back({host->get_name(), host->get_target().peer_address});
}

std::unique_ptr<Program> ControlPlane::start_program(Process& process, EndpointConfig endpoint) {
  if (members_.empty()) list_hosts();
  const std::size_t index = process.get_host().get_index();
  ClientProgram::Config client{.controllers = addresses_};
  if (index < config_.node_count) {
    client.disk = &disks_[index];
    client.disk_delay = config_.disk_delay;
    if (config_.apply_callback) client.apply_callback = std::bind_front(config_.apply_callback, index);
  } else if (index < config_.node_count + config_.controller_count) {
    return std::make_unique<ControllerProgram>(
        process,
        controller::ControllerConfig{.controller_index = index - config_.node_count,
                                     .controller_count = config_.controller_count,
                                     .initial_nodes = members_,
                                     .endpoint = std::move(endpoint),
                                     .clock = [&process] { return process.get_local_time(); }},
        store_, config_.store_delay);
  } else {
    client.cursor = config_.operator_cursor;
    for (std::size_t offset = 0; offset < addresses_.size(); ++offset)
      client.controllers[offset].address = get_controllers()[offset]->get_target().public_address;
  }
  return std::make_unique<ClientProgram>(process, std::move(endpoint), std::move(client));
}

Host* ControlPlane::find_active_controller() const {
  for (Host* host : get_controllers()) {
    if (host->is_running() && host->get_program<ControllerProgram>().get_controller().is_active())
      return host;
  }
  return nullptr;
}

const DirectoryState* ControlPlane::find_directory(std::size_t node) const {
  const Host& host = *get_nodes()[node];
  if (!host.is_running() || !host.get_program<ClientProgram>().is_serving()) return nullptr;
  return &host.get_program<ClientProgram>().get_directory();
}

controller::View ControlPlane::read_store() const {
  controller::View view;
  for (const auto& [key, text] : store_.get_records()) {
    if (!text.empty()) view.records[key] = controller::decode_record(text);
  }
  return view;
}

bool ControlPlane::have_nodes_converged() {
  const controller::View view = read_store();
  DirectoryState expected;
  expected.apply_change(controller::DirectoryDecoder{}.decode_changes(view.records));
  for (std::size_t node = 0; node < config_.node_count; ++node) {
    const DirectoryState* directory = find_directory(node);
    if (directory == nullptr || *directory != expected) return false;
    if (!get_nodes()[node]->get_program<ClientProgram>().get_client().is_subscribed()) return false;
    const MetadataRecords& saved = disks_[node].get_records();
    for (const auto& [key, record] : view.records) {
      const controller::RecordKind* kind = controller::find_private_kind(key);
      if (kind != nullptr &&
          (record.value.empty() ||
           std::ranges::count(kind->list_readers(key, record.value), members_[node].name) == 0))
        continue;
      if (!saved.contains(key) || !controller::decode_record(saved.at(key)).is_same_write(record))
        return false;
    }
  }
  return true;
}

void ControlPlane::send_command(controller::Command command, Duration timeout,
                                controller::ControllerClient::ResultCallback callback) {
  command.confirmation_timeout = timeout;
  operator_->schedule_task({}, [=, this, command = std::move(command), callback = std::move(callback)] {
    operator_->get_program<ClientProgram>().get_client().send_command(command, timeout, callback);
  });
}

controller::CommandResult ControlPlane::run_command(controller::Command command, Duration timeout) {
  controller::CommandResult result{.is_last = false};
  send_command(std::move(command), timeout,
               [&](const controller::CommandResult& latest) { result = latest; });
  SIM_REQUIRE(simulation_.run_until([&] { return result.is_last; }, 100 * timeout),
              "progress: a command has no last result");
  return result;
}

}  // namespace hst::sim
