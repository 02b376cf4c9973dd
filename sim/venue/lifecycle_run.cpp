#include "sim/venue/lifecycle_run.h"

#include <ranges>

#include "hst/log_payload.h"
#include "sim/simulator/replica_checks.h"
#include "sim/simulator/violation.h"
#include "sim/venue/venue.h"
#include "sim/venue/venue_checks.h"

namespace hst::sim {
namespace {

// Exceeds answer_retention, and the seal and the session ends that precede it.
constexpr Duration kExpiryDelay = 7min;
constexpr Duration kLifecycleSessionTimeout = 200s;

class LifecycleRun {
 public:
  LifecycleRun(std::uint64_t seed, bool is_tracing, Coverage& coverage)
      : simulation_(seed, is_tracing),
        history_{.faults = faults_,
                 .coverage = coverage,
                 .admission_node_count = random_.draw_integer(1, 2),
                 .is_replicated = true,
                 .has_accounts = true} {}

  void run_phases() {
    simulation_.get_network().get_server_link().loss_probability = random_.draw_choice({0.0, 0.0, 0.02});
    history_.has_server_crashed = true;
    wait_for_repair(simulation_);
    venue_.start_feed();
    for (std::uint64_t count = random_.draw_integer(3, 10); count > 0; --count) run_step();
    const FeedProgram& feed = venue_.get_feed();
    SIM_REQUIRE(simulation_.run_until([&] { return feed.describe_open_sessions().empty(); },
                                      kLifecycleSessionTimeout),
                "feed: sessions have not ended{}", feed.describe_open_sessions());
    verify_disks();
  }

 private:
  using Machine = std::vector<Host*>;

  void draw_settings(HostConfig& config) {
    config.replication.replica_count = random_.draw_choice({2, 3, 3, 4, 5});
    config.log = {.segment_size = random_.draw_choice<std::uint64_t>({64 << 10, 256 << 10})};
    if (has_retention_ && random_.draw_bool(0.7)) config.log.retention_age = 5min;
    if (has_retention_ && random_.draw_bool(0.7)) config.log.retention_size = 8 * config.log.segment_size;
  }

  // Two machines with several nodes have four voters.
  std::vector<HostConfig> draw_nodes() {
    HostConfig config{.store = StoreKind::kReplicated,
                      .has_torn_writes = true,
                      .max_sync_delay = random_.draw_log_uniform(10us, 10ms),
                      .block_size = random_.draw_choice<std::size_t>({512, 4096, 4096})};
    draw_settings(config);
    std::vector<HostConfig> nodes(history_.admission_node_count + random_.draw_integer(2, 4), config);
    const std::size_t machine_count = random_.draw_choice<std::size_t>({2, 3, nodes.size()});
    for (std::size_t index = 0; index < nodes.size(); ++index)
      nodes[index].machine = fmt::format("machine{}", index % machine_count);
    return nodes;
  }

  const Machine& draw_machine() { return machines_[random_.draw_index(machines_.size())]; }

  void run_step() {
    constexpr std::array kEvents = {
        &LifecycleRun::restart_repeatedly, &LifecycleRun::cut_cluster_power, &LifecycleRun::change_settings,
        &LifecycleRun::erase_disks,        &LifecycleRun::restore_disks,     &LifecycleRun::restore_disks,
        &LifecycleRun::drain_node,         &LifecycleRun::suspend_terminals, &LifecycleRun::wait_for_expiry};
    const auto event = kEvents[random_.draw_index(kEvents.size())];
    history_.may_terminals_finish = false;
    for (std::uint64_t count = random_.draw_integer(1, 3); count > 0; --count) {
      TerminalHistory terminal{.account = fmt::format("account{}", random_.draw_index(3)),
                               .order_interval = 10ms,
                               .order_count = random_.draw_log_uniform(1, 127)};
      // Only a prompt resume is promised.
      if (event != &LifecycleRun::suspend_terminals && random_.draw_bool(0.6)) terminal.failover_timeout = 1s;
      venue_.start_terminal(terminal_host_, terminal);
    }
    simulation_.run_for(random_.draw_duration(500ms));
    if (random_.draw_bool(0.6)) {
      for (Host* server : draw_machine()) server->get_storage()->take_snapshot();
      simulation_.get_control_plane().take_snapshot();
    }
    simulation_.run_for(random_.draw_duration(500ms));
    (this->*event)();
    wait_for_full_replication();
    history_.may_terminals_finish = true;
    terminal_host_.schedule_task({}, [] {});
    simulation_.run_until_closed();
    verify_feed(simulation_, history_);
    verify_accounts(simulation_, history_);
    if (random_.draw_bool(0.3)) venue_.start_feed();
  }

  // The other nodes need some time to notice a restart.
  void wait_for_full_replication() {
    simulation_.run_for(5s);
    wait_for_repair(simulation_);
  }

  void restart_servers(const Machine& servers, DiskFault fault) {
    const Duration downtime = random_.draw_log_uniform(1ms, 4s);
    for (Host* server : servers) server->crash_process(downtime, fault);
    // The controller may be on the same machine. It starts with the first node.
    if (random_.draw_bool(0.5)) {
      const bool is_stale = fault == DiskFault::kStaleCopy || fault == DiskFault::kStaleImage;
      simulation_.get_control_plane().damage_store(fault == DiskFault::kErased ? StoreDamage::kErased
                                                   : is_stale                  ? StoreDamage::kStale
                                                                               : StoreDamage::kNone);
    }
    simulation_.run_for(downtime + 1ms);
  }

  void restart_repeatedly() {
    const Machine& machine = draw_machine();
    const TimePoint end_time = simulation_.get_time() + 10s;
    for (std::uint64_t count = random_.draw_integer(1, 24); count > 0 && simulation_.get_time() < end_time;
         --count) {
      for (Host* server : machine) server->crash_process(1ms, DiskFault::kPowerLoss);
      simulation_.run_for(random_.draw_log_uniform(2ms, 1s));
    }
  }
  void cut_cluster_power() { restart_servers(simulation_.get_servers(), DiskFault::kPowerLoss); }
  void erase_disks() { restart_servers(draw_machine(), DiskFault::kErased); }
  void restore_disks() {
    restart_servers(draw_machine(), random_.draw_choice({DiskFault::kStaleCopy, DiskFault::kStaleImage}));
  }
  void wait_for_expiry() { simulation_.run_for(kExpiryDelay); }

  // The documented rolling restart.
  void change_settings() {
    HostConfig config;
    draw_settings(config);
    for (Host* server : simulation_.get_servers()) {
      server->get_config().log = config.log;
      server->get_config().replication = config.replication;
      venue_.restart_node(*server);
      simulation_.run_for(1ms);
      venue_.wait_for_restarts();
      wait_for_full_replication();
    }
  }

  void drain_node() {
    DirectoryState directory = venue_.get_directory();
    directory.drain_marks.insert(draw_machine().back()->get_name());
    venue_.set_directory(directory);
    simulation_.run_for(5s);
    directory.drain_marks.clear();
    venue_.set_directory(directory);
  }

  // Retention could remove the entries that have their final offsets.
  void suspend_terminals() {
    const Duration duration = has_retention_ ? 10s : kExpiryDelay;
    terminal_host_.pause_process(duration);
    restart_servers(draw_machine(), random_.draw_choice({DiskFault::kNone, DiskFault::kErased}));
    simulation_.run_for(duration);
  }

  void verify_disks() {
    wait_for_repair(simulation_);
    const Machine& lost_machine = draw_machine();
    std::vector<LogFileSystem*> disks;
    for (Host* server : simulation_.get_servers()) {
      server->kill_process();
      if (std::ranges::count(lost_machine, server) == 0) disks.push_back(&server->get_storage()->get_disk());
    }
    std::map<ConnectionId, std::uint64_t> sizes;
    const ReplaySummary summary = replay_cluster_logs(disks, [&](const ReplayedRecord& record) {
      const LogPayload payload = parse_log_payload(record.payload).value_or(LogPayload{});
      if (!payload.account.empty()) sizes[record.connection] += payload.stream_bytes.size();
    });
    for (const std::string& text : summary.uncertain_ends)
      SIM_REQUIRE(text.find("has lost its disks") == std::string::npos, "P6: {}", text);
    for (const TerminalHistory& terminal : history_.terminals) {
      const std::uint64_t count = sizes[terminal.id] / kOrderSize;
      SIM_REQUIRE(has_retention_ ? count <= terminal.fed_count : count == terminal.fed_count,
                  "P6: terminal {}: the disks have {} orders, and the feed had {}", terminal.index, count,
                  terminal.fed_count);
      history_.coverage["venue orders that expired"] += terminal.fed_count - count;
    }
  }

  Simulation simulation_;
  Random& random_ = simulation_.get_scheduler().get_random();
  const bool has_retention_ = random_.draw_bool(0.4);
  FaultInjector faults_{simulation_, /*is_replicated=*/true};  // It injects none, and so justifies none.
  VenueHistory history_;
  Venue venue_{simulation_, history_, draw_nodes()};
  const std::vector<Machine> machines_ = simulation_.list_machines();
  Host& terminal_host_ = venue_.add_terminal_host({}, {.delay = random_.draw_log_uniform(100us, 20ms)});
};

}  // namespace

void run_lifecycle_seed(std::uint64_t seed, bool is_tracing, Coverage& coverage) {
  LifecycleRun(seed, is_tracing, coverage).run_phases();
}

}  // namespace hst::sim
