#include "sim/controller/controller_run.h"

#include "sim/controller/control_plane.h"
#include "sim/simulator/violation.h"

namespace hst::sim {
namespace {

constexpr std::size_t kAccountCount = 6;
constexpr Duration kCommandTimeout = 2s;
constexpr Duration kConvergenceTimeout = 30s;

// What the operator knows about one account. It has at most one command for the account in progress.
struct AccountHistory {
  bool is_busy = false;
  // A command without a result may apply at any later time, so nothing is promised about the account anymore.
  bool is_in_doubt = false;
  // Of the last command, once it has committed. It sets the revocation and the override together.
  struct Value {
    bool is_revoked = false;
    std::string gateway;
    TimePoint commit_time;
    bool is_confirmed = false;  // By every node.
  };
  std::optional<Value> value;
};

class ControllerRun {
 public:
  ControllerRun(std::uint64_t seed, bool is_tracing, Coverage& coverage)
      : simulation_(seed, is_tracing), coverage_(coverage) {}

  void run_rounds() {
    wait_for_convergence();
    for (std::uint64_t count = random_.draw_integer(2, 5); count > 0; --count) {
      LinkConditions& link = simulation_.get_network().get_server_link();
      link.loss_probability = random_.draw_choice({0.0, 0.0, 0.05, 0.3});
      link.jitter = random_.draw_choice<Duration>({0ms, 5ms});
      // The promises hold while one failure domain at a time has old or empty disks.
      damaged_domain_ = random_.draw_index(config_.domain_count);
      for (std::uint64_t step = random_.draw_integer(5, 40); step > 0; --step) {
        run_step();
        simulation_.run_for(random_.draw_log_uniform(100us, 2s));
      }
      heal_faults();
    }
  }

 private:
  ControlPlane::Config draw_config() {
    const std::size_t node_count = random_.draw_integer(2, 6);
    return {.controller_count = random_.draw_choice<std::size_t>({1, 3}),
            .node_count = node_count,
            .domain_count = random_.draw_integer(2, std::min<std::size_t>(node_count, 4)),
            .is_store_initialized = random_.draw_bool(0.5),
            .store_delay = random_.draw_log_uniform(100us, 50ms),
            .disk_delay = random_.draw_log_uniform(100us, 50ms),
            .apply_callback = std::bind_front(&ControllerRun::check_node, this)};
  }

  Host& draw_host(std::span<Host* const> hosts) { return *hosts[random_.draw_index(hosts.size())]; }
  Host& draw_server() {
    return draw_host(random_.draw_bool(0.5) ? plane_.get_nodes() : plane_.get_controllers());
  }
  Duration draw_outage() { return random_.draw_log_uniform(1ms, 10s); }

  void run_step() {
    constexpr std::array kSteps = {
        &ControllerRun::change_account, &ControllerRun::change_account,    &ControllerRun::change_account,
        &ControllerRun::change_account, &ControllerRun::change_drain_mark, &ControllerRun::stop_server,
        &ControllerRun::start_servers,  &ControllerRun::start_servers,     &ControllerRun::pause_server,
        &ControllerRun::cut_link,       &ControllerRun::fail_store,        &ControllerRun::take_snapshots,
        &ControllerRun::restore_domain};
    (this->*kSteps[random_.draw_index(kSteps.size())])();
  }

  // --- Commands ---

  void change_account() {
    const std::string name = fmt::format("account{}", random_.draw_index(kAccountCount) + account_offset_);
    AccountHistory& account = accounts_[name];
    if (account.is_busy || account.is_in_doubt) return;
    const AccountHistory::Value value{
        .is_revoked = random_.draw_bool(0.6),
        .gateway = random_.draw_bool(0.3) ? "" : draw_host(plane_.get_nodes()).get_name()};
    account = {.is_busy = true};
    const DirectoryChange change{.overrides = {{name, value.gateway}},
                                 .revocations = {{make_account_revocation(name), value.is_revoked}}};
    plane_.send_command({.request = controller::ChangeDirectory{change}, .needs_every_node = true},
                        kCommandTimeout, [this, &account, value](const controller::CommandResult& result) {
                          handle_result(account, value, result);
                        });
  }

  void handle_result(AccountHistory& account, const AccountHistory::Value& value,
                     const controller::CommandResult& result) {
    account.is_busy = !result.is_last;
    if (!result.error.empty()) {
      ++coverage_["controller command without a result"];
      account = {.is_in_doubt = true};
      return;
    }
    account.value = value;
    account.value->commit_time = simulation_.get_time();
    if (!result.is_last) return;
    account.value->is_confirmed = result.unconfirmed_nodes.empty();
    ++coverage_[fmt::format("controller command with is_confirmed={}", account.value->is_confirmed)];
    for (std::size_t node = 0; node < config_.node_count; ++node) check_directory(node);
  }

  void change_drain_mark() {
    const std::string name = draw_host(plane_.get_nodes()).get_name();
    const DirectoryChange change{
        .drain_marks = {{name, random_.draw_bool(0.5)}, {make_keep_logs_mark(name), random_.draw_bool(0.5)}}};
    plane_.send_command({.request = controller::ChangeDirectory{change}}, kCommandTimeout,
                        [](const auto&) {});
  }

  // --- Faults ---

  void stop_server() { draw_server().kill_process(); }

  void start_server(Host& host) {
    if (host.is_running()) return;
    if (host.get_index() < config_.node_count)
      nodes_[host.get_index()] = {.start_time = simulation_.get_time()};
    host.start_process();
  }

  void start_servers() {
    for (Host* host : simulation_.get_servers()) {
      if (random_.draw_bool(0.7)) start_server(*host);
    }
  }

  // A pause also delays the node's disk.
  void pause_server() {
    Host& host = draw_server();
    if (host.get_index() < config_.node_count) nodes_[host.get_index()].has_failed_disk = true;
    host.pause_process(draw_outage());
  }

  void cut_link() {
    const HostIndex first = draw_host(plane_.get_controllers()).get_index();
    const HostIndex second = random_.draw_bool(0.3) ? kAnyHost : draw_host(plane_.get_nodes()).get_index();
    const Duration duration = draw_outage();
    if (random_.draw_bool(0.8)) simulation_.get_network().cut_link(first, second, duration);
    if (random_.draw_bool(0.8)) simulation_.get_network().cut_link(second, first, duration);
  }

  void fail_store() {
    Host& host = draw_server();
    if (!host.is_running()) return;
    const bool is_node = host.get_index() < config_.node_count;
    SimulatedStore& store = is_node ? host.get_program<ClientProgram>().get_disk()
                                    : host.get_program<ControllerProgram>().get_store();
    if (is_node) nodes_[host.get_index()].has_failed_disk = true;
    store.set_fault(random_.draw_choice({StoreFault::kLoseRequests, StoreFault::kLoseResponses}));
    host.schedule_task(simulation_.get_time() + draw_outage(),
                       [&store] { store.set_fault(StoreFault::kNone); });
  }

  // A machine's disks are copied at one instant.
  void take_snapshots() {
    Snapshot& snapshot = snapshots_.emplace_back(Snapshot{plane_.get_store()});
    for (std::size_t node = 0; node < config_.node_count; ++node)
      snapshot.disks.push_back(plane_.get_disk(node));
  }

  // The store counts as a disk of any domain. Every controller restarts with it, as one with SQLite does.
  void restore_domain() {
    if (!has_disk_faults_) return;
    const Snapshot empty{.disks = std::vector<MemoryDatabase>(config_.node_count)};
    const Snapshot& snapshot = snapshots_.empty() || random_.draw_bool(0.3)
                                   ? empty
                                   : snapshots_[random_.draw_index(snapshots_.size())];
    const bool restores_store = random_.draw_bool(0.7);
    SIM_TRACE(simulation_.get_scheduler(), "domain",
              "FAULT restore of domain {}: is_empty={} restores_store={}", damaged_domain_,
              &snapshot == &empty, restores_store);
    ++coverage_[fmt::format("controller restore with is_empty={} restores_store={}", &snapshot == &empty,
                            restores_store)];
    for (std::size_t node = damaged_domain_; node < config_.node_count; node += config_.domain_count) {
      plane_.get_nodes()[node]->kill_process();
      plane_.get_disk(node) = snapshot.disks[node];
    }
    if (restores_store) {
      for (Host* host : plane_.get_controllers()) host->kill_process();
      plane_.get_store() = snapshot.store;
      has_rolled_back_ = true;
    }
    start_servers();
  }

  void heal_faults() {
    simulation_.run_for(10s);  // Ends the pauses and the faults of the stores.
    simulation_.get_network().heal_links();
    for (Host* host : simulation_.get_servers()) start_server(*host);
    wait_for_convergence();
    for (std::size_t node = 0; node < config_.node_count; ++node) {
      check_directory(node, /*has_converged=*/true);
      const std::string key =
          controller::make_key(controller::kProcessPrefix, plane_.get_members()[node].name);
      SIM_REQUIRE(
          has_disk_faults_ || controller::decode_process(plane_.read_store().get_value(key)).disk_epoch == 0,
          "disk: node {} has kept its disk, but is recorded with an old one", node);
    }
    account_offset_ += kAccountCount / 2;
  }

  // --- Checks ---

  void wait_for_convergence() {
    const TimePoint deadline = simulation_.get_time() + kConvergenceTimeout;
    for (; !plane_.have_nodes_converged(); simulation_.run_for(100ms))
      SIM_REQUIRE(simulation_.get_time() < deadline, "progress: the nodes do not have the store's records");
  }

  void check_node(std::size_t node, const ClientProgram& program) {
    NodeHistory& history = nodes_[node];
    check_directory(node);
    const controller::Version& version = program.get_client().get_view().version;
    SIM_REQUIRE(has_rolled_back_ || (history.version.number <= version.number &&
                                     version.number <= plane_.get_store().read_head().head.version),
                "view: node {} went from version {} to {}, which is earlier or has not committed", node,
                history.version.number, version.number);
    history.version = version;
    const MetadataRecords& saved = plane_.get_disk(node).get_records();
    for (const std::string& entry : program.get_directory().revocations) {
      SIM_REQUIRE(history.has_failed_disk ||
                      saved.contains(controller::make_key(controller::kRevocationPrefix, entry)),
                  "view: node {} acts on {} before it has saved it", node, entry);
    }
  }

  // A revocation that every node has confirmed holds for every serving node, also after a rollback. Without a
  // rollback, so does every confirmed change, and every change that committed before the node's start.
  void check_directory(std::size_t node, bool has_converged = false) {
    const DirectoryState* directory = plane_.find_directory(node);
    if (directory == nullptr) return;
    for (const auto& [name, account] : accounts_) {
      if (!account.value) continue;
      const AccountHistory::Value& value = *account.value;
      const bool is_revoked = directory->revocations.contains(make_account_revocation(name));
      SIM_REQUIRE(is_revoked || !value.is_revoked || !value.is_confirmed,
                  "revocation: node {} admits {}, whose revocation every node has confirmed", node, name);
      if (has_rolled_back_ ||
          !(value.is_confirmed || has_converged || value.commit_time < nodes_[node].start_time))
        continue;
      const auto entry = directory->overrides.find(name);
      const std::string gateway = entry == directory->overrides.end() ? "" : entry->second;
      SIM_REQUIRE(is_revoked == value.is_revoked && gateway == value.gateway,
                  "fresh read: node {} has is_revoked={} gateway={:?} for {}, expected {} and {:?}", node,
                  is_revoked, gateway, name, value.is_revoked, value.gateway);
    }
  }

  struct NodeHistory {  // Of its current process.
    TimePoint start_time;
    controller::Version version;
    bool has_failed_disk = false;
  };
  struct Snapshot {
    MemoryDatabase store;
    std::vector<MemoryDatabase> disks;
  };

  Simulation simulation_;
  Coverage& coverage_;
  Random& random_ = simulation_.get_scheduler().get_random();
  const ControlPlane::Config config_ = draw_config();
  const bool has_disk_faults_ = random_.draw_bool(0.6);
  std::vector<NodeHistory> nodes_{config_.node_count};
  std::map<std::string, AccountHistory> accounts_;
  std::size_t account_offset_ = 0;
  std::vector<Snapshot> snapshots_;
  std::size_t damaged_domain_ = 0;
  bool has_rolled_back_ = false;
  ControlPlane plane_{simulation_, config_};
};

}  // namespace

void run_controller_seed(std::uint64_t seed, bool is_tracing, Coverage& coverage) {
  ControllerRun(seed, is_tracing, coverage).run_rounds();
}

}  // namespace hst::sim
