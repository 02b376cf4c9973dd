#include "sim/venue/venue.h"

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

template <typename ProgramType>
ProgramFactory make_factory(VenueHistory& history) {
  return [&history](Process& process, EndpointConfig endpoint) {
    return std::make_unique<ProgramType>(process, history, std::move(endpoint));
  };
}

// Returns the change from `earlier` to `later`. The venue revokes nothing.
DirectoryChange subtract_directory(const DirectoryState& later, const DirectoryState& earlier) {
  DirectoryChange change;
  if (later.members != earlier.members) change.members = later.members;
  for (const DirectoryState* state : {&later, &earlier}) {
    for (const std::string& mark : state->drain_marks) {
      if (later.drain_marks.contains(mark) != earlier.drain_marks.contains(mark))
        change.drain_marks[mark] = state == &later;
    }
  }
  for (const auto& [account, gateway] : earlier.overrides) change.overrides[account] = "";
  for (const auto& [account, gateway] : later.overrides) {
    const auto entry = earlier.overrides.find(account);
    if (entry != earlier.overrides.end() && entry->second == gateway) {
      change.overrides.erase(account);
    } else {
      change.overrides[account] = gateway;
    }
  }
  return change;
}

}  // namespace

Venue::Venue(Simulation& simulation, VenueHistory& history, std::vector<HostConfig> nodes)
    : simulation_(simulation), history_(history) {
  history.undrain_times.resize(nodes.size());
  for (HostConfig& node : nodes) node.program_factory = std::bind_front(&Venue::start_server, this);
  simulation.add_servers(nodes);
  const PeerIdentity identity{PeerRole::kClient, std::string(kOperatorName)};
  operator_ =
      &simulation.add_client({.program_factory = make_factory<OperatorProgram>(history)}, {}, identity);
  feed_ = &simulation.add_client({.program_factory = make_factory<FeedProgram>(history)}, {}, identity);
}

Venue::~Venue() {
  simulation_.get_observers() = {};
  for (Host& host : simulation_.get_hosts()) host.kill_process();
}

void Venue::list_members() {
  for (std::size_t index = 0; index < simulation_.get_servers().size(); ++index) {
    const HandoffTarget target = simulation_.get_servers()[index]->get_target();
    directory_.members.push_back(
        {.name = target.name,
         .role = index < history_.admission_node_count ? NodeRole::kAdmission : NodeRole::kGateway,
         .public_address = target.public_address,
         .peer_address = target.peer_address,
         .failure_domain = simulation_.get_servers()[index]->get_machine()});
  }
}

std::unique_ptr<Program> Venue::start_server(Process& process, EndpointConfig endpoint) {
  if (directory_.members.empty()) list_members();
  return std::make_unique<ServerProgram>(
      process, history_, ServerConfig{.directory = directory_, .endpoint = std::move(endpoint)});
}

Host& Venue::add_terminal_host(HostConfig config, const LinkConditions& access_link) {
  config.program_factory = make_factory<TerminalProgram>(history_);
  return simulation_.add_client(config, access_link);
}

void Venue::start_terminal(Host& host, TerminalHistory terminal) {
  std::vector<ServerAddress> servers;
  for (const ClusterNode& node : std::span(directory_.members).first(history_.admission_node_count)) {
    servers.push_back({node.name, node.public_address});
  }
  terminal.index = history_.terminals.size();
  TerminalHistory& stored = history_.terminals.emplace_back(std::move(terminal));
  host.schedule_task(
      {}, [&host, &stored, servers] { host.get_program<TerminalProgram>().start_terminal(stored, servers); });
}

void Venue::send_request(const Host& node, ControlRequest::Body request) {
  operator_->schedule_task({}, [this, &node, request = std::move(request)] {
    operator_->get_program<OperatorProgram>().send_request(node, request);
  });
}

void Venue::wait_for_replies() {
  simulation_.run_for(1ms);
  const Program& program = operator_->get_process().get_program();
  SIM_REQUIRE(simulation_.run_until([&] { return program.get_session_count() == 0; }, 200s),
              "command: a request has no final reply after 200 s");
}

void Venue::set_directory(DirectoryState directory) {
  // A needless call would make each node check its placements, and hide one that it had forgotten.
  if (directory == directory_) return;
  directory_ = std::move(directory);
  if (history_.is_replicated) simulation_.get_control_plane().set_nodes(list_log_nodes(directory_));
  for (Host* node : simulation_.get_servers()) {
    if (directory_.drain_marks.contains(node->get_name())) history_.record_self_drain(node->get_index());
    const TimePoint time = simulation_.get_time() + random_.draw_log_uniform(100us, 1s);
    for (Process* process : node->list_processes()) {
      process->schedule_task(time, [this, process] {
        Server& server = dynamic_cast<ServerProgram&>(process->get_program()).get_server();
        server.apply_directory_change(subtract_directory(directory_, server.get_directory().get_state()));
      });
    }
  }
}

void Venue::change_directory(const DirectoryChange& change) {
  DirectoryState directory = directory_;
  directory.apply_change(change);
  set_directory(std::move(directory));
}

void Venue::write_fills(Host& node) {
  node.schedule_task({}, [&node] { node.get_program<ServerProgram>().get_application().write_fills(); });
}

void Venue::shed_load(Host& node, const ShedLoad& request) {
  node.schedule_task({},
                     [&node, request] { node.get_program<ServerProgram>().get_server().shed_load(request); });
}

void Venue::restart_node(Host& node) {
  node.schedule_task({}, [this, &node] {
    if (node.was_cloned()) return;
    history_.has_shutdown = true;
    node.get_program<ServerProgram>().start_shutdown();
  });
}

void Venue::wait_for_restarts() {
  const auto is_stopping = [](const Host* node) {
    return node->is_running() && node->get_program<ServerProgram>().is_stopping();
  };
  SIM_REQUIRE(simulation_.run_until(
                  [&] { return std::ranges::none_of(simulation_.get_servers(), is_stopping); }, 200s),
              "progress: a shutdown has not finished after 200 s");
  simulation_.run_for(std::max(ServerProgram::kRestartDelay, Host::kStorageFailureDowntime));
}

void Venue::start_feed() {
  feed_->schedule_task({}, [this] { feed_->get_program<FeedProgram>().start_consumer(); });
}

void Venue::stop_feed() {
  feed_->schedule_task({}, [this] { feed_->get_program<FeedProgram>().stop_consumer(); });
}

std::string Venue::describe_misplaced_sessions(
    const std::function<bool(const SessionHistory&)>& filter) const {
  const Directory directory(directory_);
  std::string text;
  for (const SessionHistory& session : history_.sessions) {
    const TerminalHistory& terminal = *session.terminal;
    if (session.end_time != kNever || !terminal.is_connected || !filter(session)) continue;
    const std::string& actual_name = simulation_.get_host(session.host).get_name();
    const std::string& expected_name = directory.find_gateway(terminal.account)->name;
    if (actual_name == expected_name) continue;
    text += fmt::format("; terminal {} is on {}, expected {}", terminal.index, actual_name, expected_name);
  }
  return text;
}

}  // namespace hst::sim
