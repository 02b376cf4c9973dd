#include "sim/venue/edge_group.h"

#include "sim/simulator/random_configuration.h"
#include "sim/simulator/violation.h"

namespace hst::sim {

EdgeGroup::EdgeGroup(Simulation& simulation, const Venue& venue, VenueHistory& history)
    : simulation_(simulation), history_(history) {
  edge::EdgeConfig config{.failover_timeout = random_.draw_log_uniform(200ms, 1s),
                          .window_size = static_cast<std::uint32_t>(random_.draw_log_uniform(1024, 1 << 20))};
  for (const ClusterNode& node : std::span(venue.get_directory().members).first(history.admission_node_count))
    config.admission_nodes.push_back({node.name, node.public_address});
  const auto start_edge = [config](Process& process, EndpointConfig endpoint) {
    edge::EdgeConfig own_config = config;
    own_config.random_source = endpoint.random_source;
    return std::make_unique<EdgeProgram>(process, std::move(endpoint), std::move(own_config));
  };
  for (std::uint64_t count = random_.draw_integer(2, 3); count > 0; --count) {
    edges_.push_back(&simulation.add_client({.program_factory = start_edge},
                                            draw_link_conditions(random_, 50us, 5ms),
                                            {PeerRole::kClient, std::string{kEdgeName}}));
  }
}

void EdgeGroup::start_terminal(TerminalHistory terminal) {
  terminal.index = history_.terminals.size();
  terminals_.emplace_back(simulation_.get_scheduler(), edges_, history_,
                          history_.terminals.emplace_back(std::move(terminal)));
}

void EdgeGroup::inject_fault() {
  Host& edge = *edges_[random_.draw_index(edges_.size())];
  const Duration duration = random_.draw_log_uniform(100ms, 10s);
  const std::size_t kind = random_.draw_index(10);
  if (kind >= 6) {
    if (terminals_.empty()) return;
    EdgeTerminal& terminal = terminals_[random_.draw_index(terminals_.size())];
    return kind == 6 ? terminal.start_intruder() : terminal.inject_fault();
  }
  Network& network = simulation_.get_network();
  switch (kind) {
    case 0:
      return edge.crash_process(duration);
    case 1:
    case 2:
      return edge.pause_process(duration);
    case 3:
      return network.cut_link(edge.get_index(), kAnyHost, duration);
    case 4:
      return network.cut_link(kAnyHost, edge.get_index(), duration);
    default:
      edge.schedule_task({}, [&edge] { edge.get_program<EdgeProgram>().start_drain(); });
  }
}

void EdgeGroup::wait_for_terminals() {
  history_.has_lost_admission_nodes = std::ranges::none_of(
      std::span(simulation_.get_servers()).first(history_.admission_node_count), &Host::is_running);
  const auto find_open_terminal = [&] {
    return std::ranges::find(history_.terminals, false, &TerminalHistory::has_ended);
  };
  SIM_REQUIRE(simulation_.run_until([&] { return find_open_terminal() == history_.terminals.end(); }, 200s),
              "progress: terminal {}: its session through the edges has not ended after 200 s",
              find_open_terminal()->index);
}

}  // namespace hst::sim
