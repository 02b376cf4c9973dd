#include "sim/venue/session_ends.h"

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

// A seal or a timeout, and resume_timeout for the ownership and for a successor whose node has failed.
constexpr Duration kSessionEndTimeout = 200s;

// A third of the runs lose 30% of all packets.
Host& start_terminals(Simulation& simulation, Venue& venue) {
  Random& random = simulation.get_scheduler().get_random();
  const double loss_probability = random.draw_choice({0.0, 0.0, 0.3});
  simulation.get_network().get_server_link().loss_probability = loss_probability;
  Host& host = venue.add_terminal_host(
      {}, {.delay = random.draw_log_uniform(100us, 20ms), .loss_probability = loss_probability});
  for (std::uint64_t count = random.draw_integer(1, 6); count > 0; --count) {
    TerminalHistory terminal{
        .account = fmt::format("account{}", count), .order_interval = 50ms, .order_count = 100};
    if (random.draw_bool(0.6)) terminal.failover_timeout = 200ms;
    venue.start_terminal(host, terminal);
  }
  return host;
}

}  // namespace

void abandon_sessions(Simulation& simulation, Venue& venue, VenueHistory& history) {
  Random& random = simulation.get_scheduler().get_random();
  history.may_terminals_finish = false;
  history.has_shutdown = true;  // It justifies timeouts.
  const std::size_t first_index = history.terminals.size();
  Host& terminal_host = start_terminals(simulation, venue);
  simulation.run_for(random.draw_log_uniform(1ms, 3s));

  // Most crashes hit a party to a handoff, shortly after one of its transitions.
  const std::vector<Host*>& servers = simulation.get_servers();
  Host* victim = servers[random.draw_index(servers.size())];
  for (const Host* server : servers) {
    if (server->is_running()) venue.send_request(*server, MoveRequest{.policy = {.timeout = 5s}});
  }
  std::uint64_t transition_count = random.draw_integer(0, 12);
  const auto previous_observer =
      std::exchange(simulation.get_observers().on_transition, [&](HostIndex host, const TraceRecord&) {
        if (transition_count == 0 || host >= servers.size()) return;
        --transition_count;
        victim = servers[host];
      });
  (void)simulation.run_until([&] { return transition_count == 0; }, 2s);
  simulation.get_observers().on_transition = previous_observer;
  simulation.run_for(random.draw_log_uniform(1us, 10ms));
  const Duration downtime = random.draw_choice<Duration>({1s, 40s, 100s});
  const TimePoint restart_time = simulation.get_time() + downtime;
  victim->crash_process(downtime, random.draw_choice({DiskFault::kNone, DiskFault::kErased}));
  // Some terminals outlive the node for long enough to start a resume.
  simulation.run_for(random.draw_bool(0.5) ? 0s : random.draw_log_uniform(100ms, 1s));
  terminal_host.kill_process();

  const FeedProgram& feed = venue.get_feed();
  const auto has_all_starts = [&] {
    return std::all_of(history.terminals.begin() + static_cast<std::ptrdiff_t>(first_index),
                       history.terminals.end(), [&](const TerminalHistory& terminal) {
                         return terminal.reply_count == 0 || feed.has_session(terminal.id);
                       });
  };
  const TimePoint deadline = simulation.get_time() + kSessionEndTimeout;
  do {
    SIM_REQUIRE(simulation.get_time() < deadline, "feed: sessions have not started or ended after {} s{}",
                to_seconds(kSessionEndTimeout), feed.describe_open_sessions());
    simulation.run_for(5s);
  } while (simulation.get_time() < restart_time || !has_all_starts() ||
           !feed.describe_open_sessions().empty());
  simulation.get_network().heal_links();
  // A second end would follow within this time.
  simulation.run_for(ReplicatedLogConfig{}.resume_timeout + 5s);
}

}  // namespace hst::sim
