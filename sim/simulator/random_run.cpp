#include "sim/simulator/random_run.h"

#include "sim/simulator/fault_injector.h"
#include "sim/simulator/random_configuration.h"
#include "sim/simulator/replica_checks.h"

namespace hst::sim {
namespace {

class RandomRun {
 public:
  RandomRun(Suite suite, std::uint64_t seed, bool is_tracing, Coverage& coverage)
      : suite_(suite), simulation_(seed, is_tracing), coverage_(coverage) {
    simulation_.get_observers().on_transition = [this](HostIndex host, const TraceRecord& record) {
      if (has_random_calls_ && random_.draw_bool(0.5))
        schedule_random_calls(simulation_.get_host(host), random_.draw_choice<Duration>({0us, 500us}));
      handle_transition(record);
    };
    simulation_.get_observers().on_event = std::bind_front(&RandomRun::handle_event, this);
  }

  void run_phases() {
    add_hosts();
    run_round();
    if (is_replicated_) {
      // A second round loses another disk, after the repair of the first.
      if (random_.draw_bool(0.15) && !faults_.may_have_undetected_damage()) run_round();
      const std::size_t domain_count = std::min<std::size_t>(simulation_.list_machines().size(), 3);
      verify_surviving_logs(simulation_, domain_count - (faults_.may_have_undetected_damage() ? 2 : 1));
    }
    for (const ConnectionHistory& history : simulation_.get_histories())
      coverage_["total resumes"] += history.get_resume_count();
    coverage_["total connections"] += simulation_.get_histories().size();
    coverage_["total datagrams"] += simulation_.get_network().get_statistics().datagram_count;
    coverage_["total steps"] += scheduler_.get_step_count();
  }

 private:
  void run_round() {
    is_healed_ = false;
    for (Host& host : simulation_.get_hosts()) {
      if (has_random_calls_)
        host.get_config().random_call_probability = random_.draw_choice({0.0, 0.05, 0.2});
    }
    for (std::uint64_t count = random_.draw_log_uniform(1, 4); count > 0; --count) {
      scheduler_.schedule_after(random_.draw_duration(duration_ / 2), [this] { open_connection(); });
    }
    simulation_.run_for(2 * duration_);
    faults_.wait_for_recovery(duration_);
    is_healed_ = true;
    for (Host& host : simulation_.get_hosts()) host.get_config().random_call_probability = 0;
    simulation_.get_network().heal_links();
    if (is_replicated_) simulation_.run_until_closed([this] { faults_.restore_quorums(); });
    simulation_.run_to_completion();
    if (is_replicated_) faults_.repair_cluster();
  }

  void add_hosts() {
    LinkConditions server_link = draw_link_conditions(random_, 50us, random_.draw_bool(0.2) ? 50ms : 1ms);
    if (has_large_transfers()) server_link.bits_per_second = 20'000'000;
    SIM_TRACE(scheduler_, "network", "server link: {}", describe_link(server_link));
    simulation_.get_network().get_server_link() = server_link;
    std::vector<HostConfig> configs(random_.draw_integer(2, 4) + is_replicated_);
    for (HostConfig& config : configs) config = draw_config(Side::kServer);
    if (suite_ == Suite::kMachines) configs = draw_machines();
    simulation_.add_servers(configs);
    for (Host* server : servers_)
      SIM_TRACE(scheduler_, server->get_name(), "{}", describe_host(server->get_config()));
    Duration max_delay = server_link.delay;
    for (std::uint64_t count = random_.draw_integer(1, 2); count > 0; --count) {
      const LinkConditions link = draw_link_conditions(random_, 100us, 115ms);
      Host& client = *clients_.emplace_back(&simulation_.add_client(draw_config(Side::kClient), link));
      SIM_TRACE(scheduler_, client.get_name(), "{}; {}", describe_host(client.get_config()),
                describe_link(link));
      max_delay = std::max(max_delay, link.delay);
    }
    duration_ = random_.draw_bool(0.03) ? 40s : random_.draw_log_uniform(20 * max_delay, 200 * max_delay);
    // A workload must outlast a failover_timeout for a second fault to meet its resume.
    if (is_replicated_) duration_ = std::max(duration_, random_.draw_duration(1s));
    if (suite_ == Suite::kMachines && random_.draw_bool(0.4)) return start_machines_in_turn();
    if (is_replicated_ && random_.draw_bool(0.9)) wait_for_repair(simulation_);
  }

  std::vector<HostConfig> draw_machines() {
    std::vector<HostConfig> configs;
    for (int index = random_.draw_choice({2, 3, 3, 4}); index > 0 || configs.size() < 3; --index) {
      for (std::uint64_t count = random_.draw_integer(1, 3); count > 0; --count)
        configs.emplace_back(draw_config(Side::kServer)).machine =
            fmt::format("machine{}", std::max(index, 1));
    }
    return configs;
  }

  // The connections open at a random time of that.
  void start_machines_in_turn() {
    const Duration max_delay = faults_.delay_machine_starts();
    simulation_.run_for(random_.draw_duration(max_delay));
  }

  HostConfig draw_config(Side side) {
    HostConfig config = draw_host_config(random_, side);
    if (is_replicated_) draw_replication_config(random_, side, config);
    if (has_tight_limits_) draw_tight_limits(random_, config.endpoint);
    // Keeps attempts in the focused state for long enough that a timeout or a message can end it.
    if (has_slow_offers()) config.max_offer_delay = 20s;
    if (has_link_aborts()) config.endpoint.peer_filter = [this](const auto&) { return !is_rejecting_peers_; };
    if (focused_state_ == "freezing") config.max_freeze_delay = 1s;
    if (has_large_transfers()) {
      config.endpoint.send_buffer_size = config.endpoint.receive_buffer_size = 16 << 20;
      if (side == Side::kServer && random_.draw_bool(0.5))
        config.endpoint.max_buffered_bytes = random_.draw_log_uniform(64 << 10, 1'000'000);
    }
    return config;
  }

  bool has_slow_offers() const { return focused_state_ == "offering" || focused_state_ == "offered"; }
  // An unanswered offer expires before its link does, so only an abort makes that link fail first.
  bool has_link_aborts() const { return has_tight_limits_ && focused_state_ == "offered"; }
  bool has_large_transfers() const { return focused_state_ == "copying" || focused_state_ == "transferring"; }

  Host& draw_host(const std::vector<Host*>& hosts) { return *hosts[random_.draw_index(hosts.size())]; }

  void open_connection() {
    Host& client = draw_host(clients_);
    if (!client.is_running()) return;
    Workload workload = draw_workload(random_, simulation_.get_time(), duration_);
    if (has_large_transfers() && simulation_.get_histories().empty()) {
      workload.client = {.read_start_time = simulation_.get_time() + duration_};
      workload.server = {.total_size = 1'600'000,
                         .write_size = 20'000,
                         .write_interval = duration_ / 20,
                         .flushes_before_freeze = focused_state_ == "transferring"};
    }
    if (is_replicated_ && random_.draw_bool(0.8))
      workload.failover_timeout = random_.draw_log_uniform(50ms, 1s);
    // A random finish() may end a stream inside a message.
    if (has_random_calls_) workload.client.message_size = workload.server.message_size = 1;
    ConnectionHistory& history = simulation_.open_connection(client, draw_host(servers_), workload);
    SIM_TRACE(scheduler_, client.get_name(), "connection {}: client {}; server {}", history.get_index(),
              describe_workload(workload.client), describe_workload(workload.server));
    faults_.register_connection(history);
    if (has_tight_limits_) history.allow_failure();
    for (std::uint64_t count = random_.draw_integer(0, 6); count > 0; --count)
      schedule_handoff(history, duration_);
    for (std::uint64_t count = random_.draw_integer(0, 1); count > 0; --count)
      schedule_fault(history, duration_);
    for (std::uint64_t count = has_random_calls_ ? random_.draw_log_uniform(4, 63) : 0; count > 0; --count)
      schedule_random_calls(random_.draw_bool(0.3) ? client : draw_host(servers_), duration_);
  }

  void schedule_random_calls(Host& host, Duration max_delay) {
    host.schedule_task(simulation_.get_time() + random_.draw_duration(max_delay), [this, &host] {
      if (!is_healed_) host.get_program<Application>().make_random_calls();
    });
  }

  void schedule_handoff(ConnectionHistory& history, Duration max_delay) {
    scheduler_.schedule_after(random_.draw_duration(max_delay), [this, &history] {
      if (history.get_attempts().size() >= kMaxAttemptCount) return;
      Host& target = draw_host(servers_);
      simulation_.start_handoff(history, target);
      // No transition enters an initial state.
      if (has_slow_offers()) schedule_fault(history, 1ms);
      if (has_link_aborts() && random_.draw_bool(0.1)) schedule_link_aborts(target);
    });
  }

  void schedule_link_aborts(Host& host) {
    host.schedule_task(simulation_.get_time() + random_.draw_duration(duration_), [this, &host] {
      if (is_healed_) return;
      is_rejecting_peers_ = true;
      host.get_endpoint().apply_peer_filter();
      is_rejecting_peers_ = false;
    });
  }

  void schedule_fault(ConnectionHistory& history, Duration max_delay) {
    scheduler_.schedule_after(random_.draw_duration(max_delay), [this, &history] {
      if (!is_healed_) faults_.inject_fault(&history);
    });
  }

  // Most handoff states last microseconds, so a fault at a uniformly random time would rarely hit them.
  void handle_transition(const TraceRecord& record) {
    count_transition(record, coverage_);
    if (record.to_state == "consented" && random_.draw_bool(0.5)) {
      // A FIN that closely follows READY reaches the source between STATE and the outcome.
      scheduler_.schedule_after(random_.draw_log_uniform(10us, 2ms), [this, id = record.connection] {
        ConnectionHistory& history = *simulation_.find_history(id);
        simulation_.end_stream_early(history, simulation_.get_host(history.get_client()));
      });
    }
    ConnectionHistory* history = simulation_.find_history(record.connection);
    if (!history ||
        !random_.draw_bool(record.to_state == focused_state_ ? 0.5 : transition_fault_probability_))
      return;
    do {
      schedule_fault(*history, random_.draw_choice<Duration>({0us, 0us, 500us}));
    } while (random_.draw_bool(0.4));
  }

  void handle_event(HostIndex host, ConnectionHistory& history, const Event::Details& details) {
    const std::string_view side = to_string(host == history.get_client() ? Side::kClient : Side::kServer);
    if (const auto* closed = std::get_if<Closed>(&details)) {
      ++coverage_[fmt::format("event {}: Closed({})", side, to_string(closed->cause))];
    } else if (const auto* finished = std::get_if<HandoffFinished>(&details)) {
      ++coverage_[fmt::format("event {}: HandoffFinished({})", side, to_string(finished->outcome))];
    } else if (const auto* resolved = std::get_if<FinalOffsetResolved>(&details)) {
      ++coverage_[fmt::format("event {}: FinalOffsetResolved({})", side,
                              resolved->final_offset ? "known" : "unknown")];
      const Duration rtt = 2 * simulation_.get_network().get_access_link(host).delay;
      if (resolved->resume_state && random_.draw_bool(0.5)) schedule_fault(history, 3 * rtt);
    }
    const bool may_start_attempt =
        std::holds_alternative<Accepted>(details) || std::holds_alternative<HandoffActivated>(details) ||
        (std::holds_alternative<HandoffFinished>(details) && host != history.get_client());
    if (may_start_attempt && random_.draw_bool(chain_probability_)) schedule_handoff(history, {});
  }

  static constexpr std::size_t kMaxAttemptCount = 10;

  Suite suite_;
  Simulation simulation_;
  Coverage& coverage_;
  Scheduler& scheduler_ = simulation_.get_scheduler();
  Random& random_ = scheduler_.get_random();
  bool has_random_calls_ = suite_ == Suite::kCalls;
  bool is_replicated_ = suite_ == Suite::kReplication || suite_ == Suite::kMachines ||
                        (has_random_calls_ && random_.draw_bool(0.5));
  FaultInjector faults_{simulation_, is_replicated_};
  std::string_view focused_state_ = draw_handoff_state(random_);
  bool has_tight_limits_ =
      !is_replicated_ && random_.draw_bool(has_slow_offers() || has_large_transfers() ? 0.5 : 0.1);
  double chain_probability_ = has_large_transfers() ? 0.5 : random_.draw_choice({0.0, 0.5, 0.9});
  double transition_fault_probability_ = random_.draw_choice({0.0, 0.02, 0.05, 0.15});
  const std::vector<Host*>& servers_ = simulation_.get_servers();
  std::vector<Host*> clients_;
  Duration duration_{};  // Of one connection's workload.
  bool is_healed_ = false;
  bool is_rejecting_peers_ = false;
};

}  // namespace

void run_seed(Suite suite, std::uint64_t seed, bool is_tracing, Coverage& coverage) {
  RandomRun(suite, seed, is_tracing, coverage).run_phases();
}

}  // namespace hst::sim
