#include "sim/simulator/simulation.h"

#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

// Exceeds the longest chain of default timeouts: close(), then liveness, then the final offset.
constexpr Duration kProgressTimeout = 150s;
constexpr Duration kPollInterval = 1s;

}  // namespace

ConnectionHistory* Simulation::find_history(ConnectionId id) {
  const auto entry = environment_.histories_by_id.find(id);
  return entry == environment_.histories_by_id.end() ? nullptr : entry->second;
}

std::vector<std::vector<Host*>> Simulation::list_machines() const {
  std::vector<std::vector<Host*>> machines;
  std::map<std::string, std::size_t> indexes;
  for (Host* server : environment_.servers) {
    const auto [entry, is_new] = indexes.try_emplace(server->get_machine(), machines.size());
    (is_new ? machines.emplace_back() : machines[entry->second]).push_back(server);
  }
  return machines;
}

Host& Simulation::add_server(const HostConfig& config) {
  add_servers({config});
  return hosts_.back();
}

void Simulation::add_servers(const std::vector<HostConfig>& configs) {
  for (const HostConfig& config : configs) {
    const std::string name = fmt::format("server{}", hosts_.size());
    environment_.servers.push_back(
        &hosts_.emplace_back(environment_, PeerIdentity{PeerRole::kServer, name}, name, config));
  }
  for (Host* server : std::span(environment_.servers).last(configs.size())) server->start_process();
}

Host& Simulation::add_client(const HostConfig& config, const LinkConditions& access_link,
                             const PeerIdentity& identity) {
  Host& client = hosts_.emplace_back(environment_, identity, fmt::format("client{}", hosts_.size()), config);
  environment_.network.get_access_link(client.get_index()) = access_link;
  client.start_process();
  return client;
}

ConnectionHistory& Simulation::open_connection(Host& client, const Host& server, const Workload& workload) {
  ConnectionHistory& history = environment_.histories.emplace_back(
      environment_.histories.size(), client.get_index(), server.get_index(), workload, get_time());
  if (!server.is_running() && server.get_config().store == StoreKind::kReplicated)
    history.record_crash(server.get_index());
  if (!server.get_storage()) history.record_server_without_log();
  client.schedule_task(
      get_time(), [&] { client.get_program<Application>().open_connection(history, server.get_target()); });
  return history;
}

void Simulation::start_handoff(ConnectionHistory& history, const Host& target) {
  const Ownership* owner = history.find_active_owner();
  if (!owner || owner->host == target.get_index()) return;
  Host& source = hosts_[owner->host];
  source.schedule_task(get_time(), [&, handle = owner->handle] {
    source.get_program<Application>().get_monitor().start_handoff(handle, target);
  });
}

void Simulation::cancel_handoff(ConnectionHistory& history) {
  if (history.get_attempts().empty()) return;
  Host& source = hosts_[history.get_attempts().back().source];
  source.schedule_task(get_time(), [&] { source.get_program<Application>().cancel_handoff(history); });
}

void Simulation::abort_connection(ConnectionHistory& history, Host& host) {
  host.schedule_task(get_time(), [&] { host.get_program<Application>().abort_connection(history); });
}

void Simulation::end_stream_early(ConnectionHistory& history, Host& host) {
  host.schedule_task(get_time(), [&] { host.get_program<Application>().end_stream_early(history); });
}

void Simulation::run_for(Duration duration) {
  const TimePoint deadline = get_time() + duration;
  while (environment_.scheduler.run_step(deadline)) {
  }
}

bool Simulation::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  while (!condition()) {
    if (!environment_.scheduler.run_step(deadline)) return false;
  }
  return true;
}

void Simulation::run_until_closed(const std::function<void()>& poll) {
  TimePoint progress_time = get_time();
  do {
    const std::uint64_t acknowledged_bytes = sum_acknowledged_bytes();
    run_for(kPollInterval);
    repeat_lost_calls();
    poll();
    if (sum_acknowledged_bytes() > acknowledged_bytes) progress_time = get_time();
    SIM_REQUIRE(get_time() - progress_time < kProgressTimeout,
                "progress: handles are open, but no byte was saved in {} s{}", to_seconds(kProgressTimeout),
                describe_open_connections());
  } while (has_sessions());
}

void Simulation::run_to_completion() {
  run_until_closed();
  verify_no_leaks();
  for (const ConnectionHistory& history : environment_.histories) history.verify_termination();
}

// The next owner's application does not end a stream that a frozen source has ended.
void Simulation::repeat_lost_calls() {
  for (ConnectionHistory& history : environment_.histories) {
    const Ownership* owner = history.find_active_owner();
    if (owner && history.may_lose_frozen_call()) abort_connection(history, hosts_[owner->host]);
  }
}

bool Simulation::has_sessions() {
  return std::ranges::any_of(hosts_, [](Host& host) {
    return host.is_running() && host.get_process().get_program().get_session_count() > 0;
  });
}

std::uint64_t Simulation::sum_acknowledged_bytes() const {
  std::uint64_t sum = 0;
  for (const ConnectionHistory& history : environment_.histories) {
    sum += history.get_stream(Side::kClient).acknowledged_offset +
           history.get_stream(Side::kServer).acknowledged_offset;
  }
  return sum;
}

std::string Simulation::describe_open_connections() const {
  std::string text;
  for (const ConnectionHistory& history : environment_.histories) {
    for (const Side writer : {Side::kClient, Side::kServer}) {
      const StreamHistory& stream = history.get_stream(writer);
      if (stream.closed) continue;
      text += fmt::format("; connection {}: the {} wrote {} of {} bytes, of which {} are saved",
                          history.get_index(), to_string(writer), stream.written_offset,
                          history.get_workload(writer).total_size, stream.acknowledged_offset);
    }
  }
  return text;
}

// Peer links may stay open for later handoffs.
void Simulation::verify_no_leaks() {
  // A log and a Server keep trying to reach a node that is down. The last failed link of each lingers.
  const std::uint64_t down_count = std::ranges::count(environment_.servers, false, &Host::is_running);
  const auto has_state = [down_count](Host& host) {
    if (!host.is_running()) return false;
    const EndpointStatistics& statistics = host.get_endpoint().get_statistics();
    return !host.get_endpoint().is_quiescent() || statistics.connection_count > 0 ||
           statistics.buffered_bytes > 0 ||
           statistics.record_count > statistics.peer_link_count + 2 * down_count;
  };
  const TimePoint deadline = get_time() + kProgressTimeout;
  for (auto host = std::ranges::find_if(hosts_, has_state); host != hosts_.end();
       host = std::ranges::find_if(hosts_, has_state)) {
    const EndpointStatistics& statistics = host->get_endpoint().get_statistics();
    SIM_REQUIRE(get_time() < deadline,
                "leak: {} has is_quiescent={}, connection_count={}, record_count={}, peer_link_count={} and "
                "buffered_bytes={}",
                host->get_name(), host->get_endpoint().is_quiescent(), statistics.connection_count,
                statistics.record_count, statistics.peer_link_count, statistics.buffered_bytes);
    run_for(kPollInterval);
  }
}

}  // namespace hst::sim
