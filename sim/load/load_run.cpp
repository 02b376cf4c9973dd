#include "sim/load/load_run.h"

#include "sim/load/gateway_program.h"
#include "sim/load/load_analysis.h"
#include "sim/load/load_controller.h"
#include "sim/load/trader_program.h"
#include "sim/simulator/simulation.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

// Of `hst node` with three copies, kernel time included (journal/load-simulator.md).
CpuCosts scale_cpu_costs(double factor, Duration network_cost = {}) {
  const auto scale = [factor](Duration cost) { return std::chrono::round<Duration>(factor * cost); };
  return {.step = scale(10us),
          .arrival = scale(network_cost),
          .read = scale(1500ns),
          .datagram = scale(2us),
          .transmit = scale(5us + network_cost),
          .handshake = scale(470us),
          .connect = scale(470us),
          .kilobyte = scale(2us),
          .disk_task = scale(8us),
          .order = scale(4us)};
}

constexpr std::size_t kSocketCapacity = 8192;  // The default socket_buffer_size, in small datagrams.
constexpr double kMaxOrderRate = 5000;
constexpr double kLogonsPerNode = 1000;  // Per second.
constexpr Duration kWarmUpDuration = 1s;
constexpr double kSpareWeight = 1e-9;
constexpr Duration kMaxWait = 60s;
constexpr Duration kControllerDelay = 60ms;  // From a load report until the nodes have the decision.

class LoadRun {
 public:
  LoadRun(const LoadConfig& config, std::uint64_t seed, bool classifies_packets)
      : config_(config), random_(seed), simulation_(seed) {
    history_.terminals_per_account = config.terminals_per_account;
    if (!classifies_packets) return;
    classifier_.emplace(node_count_);
    simulation_.get_network().set_filter([this](const Datagram& datagram) {
      classifier_->count_datagram(datagram);
      return true;
    });
  }
  LoadRun(const LoadRun&) = delete;
  LoadRun& operator=(const LoadRun&) = delete;
  ~LoadRun() { std::ranges::for_each(simulation_.get_hosts(), &Host::kill_process); }

  LoadResult run_phases() {
    start_nodes();
    if (classifier_) classifier_->take_counts();
    log_on_terminals();
    if (classifier_) record_.logon_packets = classifier_->take_counts();
    if (config_.ejects_slow_gateways) start_controller();
    set_loss(0);
    for (Host* host : terminal_hosts_)
      host->schedule_task({}, [host] { host->get_program<TraderProgram>().start_orders(); });
    simulation_.run_for(kWarmUpDuration);
    record_.samples.push_back(take_sample());
    if (classifier_) classifier_->take_counts();

    if (config_.ejects_last_gateway)
      apply_decision({LoadController::make_ejection(get_gateways()[config_.gateway_count - 1]->get_name())});
    run_phase("1 steady", config_.steady_duration);
    if (config_.rebalance_duration > 0s) {
      start_rebalance();
      run_phase("2 rebalance", config_.rebalance_duration + 2 * LoadRecord::kSampleInterval);
    }
    start_fault();
    run_phase("3 fault", std::max(config_.fault_duration, LoadRecord::kSampleInterval));
    set_loss(0);
    run_phase("4 tail", config_.tail_duration);
    history_.order_end_time = simulation_.get_time();
    std::ignore = simulation_.run_until([&] { return history_.unanswered_count == 0; }, 10s);
    LoadResult result = analyze_run(config_, record_);
    if (!controller_) return result;
    result.values["all warm gateways"] = count_marks(make_warm_mark(""));
    result.values["all ejected gateways"] = count_marks(make_ejection_mark(""));
    return result;
  }

 private:
  std::span<Host* const> get_gateways() const {
    return std::span(simulation_.get_servers()).subspan(admission_count_);
  }
  std::span<Host* const> get_drained_gateways() const {
    return get_gateways()
        .first(config_.gateway_count)
        .last(std::lround(config_.drained_share * static_cast<double>(config_.gateway_count)));
  }
  double count_marks(const std::string& prefix) const {
    return static_cast<double>(std::ranges::count_if(
        directory_.drain_marks, [&](const std::string& mark) { return mark.starts_with(prefix); }));
  }
  static Server& get_server(const Host& host) { return host.get_program<GatewayProgram>().get_server(); }

  EndpointConfig observe_keys(const Process& process, EndpointConfig endpoint) {
    endpoint.trace_callback = {};
    endpoint.key_log_callback = {};
    if (classifier_) {
      endpoint.key_log_callback =
          std::bind_front(&PacketClassifier::add_keys, &*classifier_, process.get_host().get_index());
    }
    return endpoint;
  }

  void list_members() {
    for (const Host* host : simulation_.get_servers()) {
      const HandoffTarget target = host->get_target();
      directory_.members.push_back(
          {.name = target.name,
           .role = host->get_index() < admission_count_ ? NodeRole::kAdmission : NodeRole::kGateway,
           .weight = host->get_index() < admission_count_ + config_.gateway_count ? 1 : kSpareWeight,
           .public_address = target.public_address,
           .peer_address = target.peer_address,
           .failure_domain = target.name});
    }
  }

  void start_nodes() {
    HostConfig node{.endpoint = {.max_uncommitted_bytes = std::size_t{2} << 20},
                    .store = config_.replica_count > 1 ? StoreKind::kReplicated : StoreKind::kLocal,
                    .min_sync_delay = 200us,
                    .max_sync_delay = 300us,
                    .core_pool = config_.core_count > 0 ? &core_pool_ : nullptr,
                    .socket_capacity = kSocketCapacity,
                    .has_link_socket = config_.replica_count > 1,
                    .log = {.segment_size = 256 << 10},
                    .replication = {.replica_count = config_.replica_count}};
    node.program_factory = [this](Process& process, EndpointConfig endpoint) {
      if (directory_.members.empty()) list_members();
      return std::make_unique<GatewayProgram>(process, history_, directory_,
                                              observe_keys(process, std::move(endpoint)));
    };
    std::vector<HostConfig> nodes(node_count_, node);
    for (std::size_t index = 0; index < nodes.size(); ++index)
      cpu_factors_.push_back(config_.cpu_factor * draw_factor(config_.cpu_spread));
    simulation_.add_servers(nodes);
    wait_until("start", [&] {
      return std::ranges::all_of(simulation_.get_servers(),
                                 [](const Host* host) { return get_server(*host).can_commit(); });
    });
  }

  void list_terminals() {
    const auto gateway_count = static_cast<double>(config_.gateway_count);
    for (std::size_t class_index = 0; class_index < config_.classes.size(); ++class_index) {
      const TerminalClass& group = config_.classes[class_index];
      std::vector<double> weights(std::lround(group.terminal_share * gateway_count *
                                              static_cast<double>(config_.terminals_per_gateway)));
      double remaining_weight = 0;
      for (std::size_t rank = 0; rank < weights.size(); ++rank)
        remaining_weight += weights[rank] = std::pow(static_cast<double>(rank + 1), -group.zipf_exponent);
      double remaining_rate = group.order_share * gateway_count * config_.orders_per_gateway;
      for (const double weight : weights) {
        const double rate = std::min(kMaxOrderRate, remaining_rate * weight / remaining_weight);
        remaining_rate -= rate;
        remaining_weight -= weight;
        history_.terminals.push_back({.index = history_.terminals.size(),
                                      .class_index = class_index,
                                      .seed = random_.draw_bits(),
                                      .order_rate = rate,
                                      .report_rate = group.report_rate});
      }
    }
  }

  // The nodes get their CPU costs afterwards, which shortens the run.
  void log_on_terminals() {
    list_terminals();
    std::vector<ServerAddress> servers;
    for (const ClusterNode& node : std::span(directory_.members).first(admission_count_))
      servers.push_back({node.name, node.public_address});
    const HostConfig host_config{.program_factory = [this](Process& process, EndpointConfig endpoint) {
      return std::make_unique<TraderProgram>(process, config_, history_,
                                             observe_keys(process, std::move(endpoint)));
    }};
    const double logon_rate = kLogonsPerNode * static_cast<double>(admission_count_);
    TimePoint logon_time = simulation_.get_time();
    std::size_t hosted_count = 0;
    for (TerminalRecord& terminal : history_.terminals) {
      if (terminal.index == 0 || hosted_count == config_.terminals_per_host ||
          terminal.class_index != history_.terminals[terminal.index - 1].class_index) {
        const TerminalClass& group = config_.classes[terminal.class_index];
        const Duration rtt = group.min_rtt + random_.draw_duration(group.max_rtt - group.min_rtt);
        terminal_hosts_.push_back(&simulation_.add_client(host_config, {.delay = rtt / 2}));
        hosted_count = 0;
      }
      ++hosted_count;
      Host& host = *terminal_hosts_.back();
      terminal.rtt = 2 * simulation_.get_network().get_access_link(host.get_index()).delay;
      host.schedule_task(logon_time += random_.draw_interval(logon_rate), [&host, &terminal, &servers] {
        host.get_program<TraderProgram>().add_trader(terminal, servers);
      });
    }
    wait_until("logon", [&] { return history_.connected_count == history_.terminals.size(); });
    for (Host* host : simulation_.get_servers())
      host->set_cpu_costs(scale_cpu_costs(cpu_factors_[host->get_index()], config_.network_cost));
    add_machines(simulation_.get_servers(), config_.server_machine_count);
    add_machines(terminal_hosts_, config_.terminal_machine_count);
    if (config_.slow_machine.stall_share == 0) return;
    const std::array slow_hosts{get_gateways()[config_.gateway_count - 1]->get_index()};
    simulation_.get_network().add_machine(slow_hosts, config_.slow_machine, random_.draw_bits());
  }

  void add_machines(const std::vector<Host*>& hosts, std::size_t machine_count) {
    for (std::size_t machine_index = 0; machine_index < machine_count; ++machine_index) {
      std::vector<HostIndex> indexes;
      for (std::size_t index = machine_index; index < hosts.size(); index += machine_count)
        indexes.push_back(hosts[index]->get_index());
      const double factor = draw_factor(config_.machine_spread);
      MachineConditions conditions = config_.machine;
      conditions.datagram_cost = std::chrono::round<Duration>(factor * conditions.datagram_cost);
      conditions.stall_share *= factor;
      simulation_.get_network().add_machine(indexes, conditions, random_.draw_bits());
    }
  }

  double draw_factor(double spread) { return 1 + spread * (2 * random_.draw_fraction() - 1); }

  void wait_until(std::string_view name, const std::function<bool()>& condition) {
    for (const TimePoint deadline = simulation_.get_time() + kMaxWait; !condition();
         simulation_.run_for(100ms))
      SIM_REQUIRE(simulation_.get_time() < deadline, "progress: the {} is incomplete after 60 s", name);
  }

  void set_loss(double loss) {
    Network& network = simulation_.get_network();
    const auto set_link = [&](LinkConditions& link, double probability) {
      link.loss_probability = probability;
      link.mean_burst_length = config_.mean_burst_length;
      link.mean_burst_duration = config_.mean_burst_duration;
    };
    set_link(network.get_server_link(), loss);
    for (const Host* host : terminal_hosts_)
      set_link(network.get_access_link(host->get_index()), std::max(loss, config_.steady_loss));
  }

  void start_rebalance() {
    for (Host* gateway : get_gateways()) {
      const TimePoint end_time = simulation_.get_time() + config_.rebalance_duration;
      for (TimePoint time = simulation_.get_time() + random_.draw_interval(config_.move_rate);
           time < end_time; time += random_.draw_interval(config_.move_rate)) {
        gateway->schedule_task(time, [this, gateway] {
          const std::vector<const Session*> sessions = get_server(*gateway).get_sessions();
          if (!sessions.empty())
            get_server(*gateway).move_sessions({sessions[random_.draw_index(sessions.size())]->get_id()}, {});
        });
      }
    }
  }

  void start_fault() {
    set_loss(config_.fault_loss);
    if (config_.slow_cpu_share > 0) slow_down_gateway();
    if (config_.pause_duration > 0s) get_gateways().front()->pause_process(config_.pause_duration);
    if (config_.kill_delay > 0s)
      simulation_.get_scheduler().schedule_after(config_.kill_delay, [this] { kill_gateway(); });
    if (get_drained_gateways().empty()) return;
    record_.drain_time = simulation_.get_time() + config_.drain_delay;
    for (const Host* gateway : get_drained_gateways()) directory_.drain_marks.insert(gateway->get_name());
    for (Host* host : simulation_.get_servers()) {
      host->schedule_task(record_.drain_time, [this, host] { start_drain(*host); });
    }
  }

  // In the order of `hst ctl drain`: the other nodes' marks, the request, and the node's own mark.
  void start_drain(const Host& host) {
    Server& server = get_server(host);
    DirectoryState directory = directory_;
    if (directory.drain_marks.erase(host.get_name()) > 0) {
      if (controller_) controller_->handle_drain(host.get_name());
      server.set_directory(std::move(directory));
      server.start_drain({.duration = config_.drain_duration});
    }
    server.set_directory(directory_);
  }

  void start_controller() {
    controller_.emplace(directory_);
    for (Host* gateway : get_gateways()) {
      gateway->get_program<GatewayProgram>().set_load_callback([this, gateway](const NodeLoad& load) {
        apply_decision(controller_->handle_report(gateway->get_name(), load, simulation_.get_time()));
      });
    }
  }

  void apply_decision(const LoadController::Decision& decision) {
    directory_.apply_change(decision.change);
    const TimePoint time = simulation_.get_time() + kControllerDelay;
    for (Host* host : simulation_.get_servers()) {
      if (!decision.change.drain_marks.empty())
        host->schedule_task(
            time, [host, change = decision.change] { get_server(*host).apply_directory_change(change); });
      if (const auto entry = decision.shed_requests.find(host->get_name());
          entry != decision.shed_requests.end())
        host->schedule_task(time, [host, request = entry->second] { get_server(*host).shed_load(request); });
    }
  }

  void slow_down_gateway() {
    Host& gateway = *get_gateways().front();
    const LoadPhase& steady = record_.phases.front();
    const double utilization =
        1.0 * (steady.end.cpu_times[0] - steady.begin.cpu_times[0]) / (steady.end.time - steady.begin.time);
    gateway.set_cpu_costs(scale_cpu_costs(
        cpu_factors_[gateway.get_index()] / utilization / config_.slow_cpu_share, config_.network_cost));
    for (const TerminalRecord& terminal : history_.terminals)
      record_.was_on_slow_gateway.push_back(terminal.gateway == gateway.get_index());
  }

  void kill_gateway() {
    Host& gateway = *get_gateways().front();
    gateway.kill_process();
    record_.kill_time = simulation_.get_time();
    for (const TerminalRecord& terminal : history_.terminals) {
      if (terminal.gateway == gateway.get_index()) record_.orphaned_terminals.push_back(terminal.index);
    }
  }

  bool is_draining() const {
    return record_.drain_time != kNever && simulation_.get_time() < record_.drain_time + kMaxWait &&
           std::ranges::any_of(
               get_drained_gateways(),
               [](const Host* gateway) {
                 const Server& server = get_server(*gateway);
                 return server.get_connection_count() + server.get_pending_move_count() > 0;
               });
  }

  void run_phase(std::string name, Duration duration) {
    const LoadSample begin = record_.samples.back();
    while (simulation_.get_time() < begin.time + duration || is_draining()) {
      simulation_.run_for(LoadRecord::kSampleInterval);
      record_.samples.push_back(take_sample());
    }
    record_.phases.push_back({std::move(name), begin, record_.samples.back()});
    if (classifier_) record_.phases.back().packets = classifier_->take_counts();
  }

  LoadSample take_sample() {
    LoadSample sample{.time = simulation_.get_time(),
                      .datagram_count = simulation_.get_network().get_statistics().datagram_count,
                      .failover_count = history_.failover_count,
                      .aborted_count = history_.aborted_count};
    for (const Host* node : simulation_.get_servers()) {
      const ReplicatedLog* log =
          node->is_running() ? node->get_process().get_log().replicated.get() : nullptr;
      const ReplicationStatus status = log ? log->get_status() : ReplicationStatus{};
      sample.group_change_count += status.election_count + status.member_change_count;
    }
    for (const Host* gateway : get_gateways()) {
      if (!gateway->is_running()) {
        sample.cpu_times.push_back(record_.samples.back().cpu_times[sample.cpu_times.size()]);
        continue;
      }
      sample.cpu_times.push_back(gateway->get_process().get_total_cpu_time());
      sample.socket_drop_count += gateway->get_process().get_socket_drop_count();
    }
    return sample;
  }

  const LoadConfig& config_;
  const std::size_t admission_count_ = config_.admission_count > 0 ? config_.admission_count
                                                                   : (config_.gateway_count + 14) / 15;
  const std::size_t node_count_ = admission_count_ + config_.gateway_count + config_.spare_gateway_count;
  // For the workload and the machines, which therefore do not depend on the protocol's draws.
  Random random_;
  LoadRecord record_;
  LoadHistory& history_ = record_.history;
  std::optional<PacketClassifier> classifier_;
  DirectoryState directory_;
  std::optional<LoadController> controller_;
  std::vector<double> cpu_factors_;
  std::vector<Host*> terminal_hosts_;
  Simulation simulation_;
  CorePool core_pool_{simulation_.get_scheduler(), config_.core_count};
};

}  // namespace

LoadResult run_load(const LoadConfig& config, std::uint64_t seed, bool classifies_packets) {
  return LoadRun(config, seed, classifies_packets).run_phases();
}

}  // namespace hst::sim
