#include "sim/venue/venue_run.h"

#include "sim/simulator/random_configuration.h"
#include "sim/simulator/replica_checks.h"
#include "sim/simulator/violation.h"
#include "sim/venue/edge_group.h"
#include "sim/venue/message_ledger.h"
#include "sim/venue/session_ends.h"
#include "sim/venue/venue.h"
#include "sim/venue/venue_checks.h"

namespace hst::sim {
namespace {

constexpr std::size_t kAccountCount = 4;
// From the end of all faults and drains until every account is on its gateway.
constexpr Duration kConvergenceTimeout = 20s;

class VenueRun {
 public:
  VenueRun(VenueSuite suite, std::uint64_t seed, bool is_tracing, Coverage& coverage)
      : has_edges_(suite == VenueSuite::kEdges),
        has_accounts_(suite == VenueSuite::kAccounts || suite == VenueSuite::kMessages ||
                      (has_edges_ && seed % 2 == 0)),
        simulation_(seed, is_tracing),
        history_{.faults = faults_,
                 .coverage = coverage,
                 .admission_node_count = random_.draw_integer(1, 2),
                 .is_replicated = is_replicated_,
                 .has_accounts = has_accounts_,
                 .has_messages = suite == VenueSuite::kMessages} {}

  void run_phases() {
    add_terminal_hosts();
    if (has_edges_) edges_.emplace(simulation_, venue_, history_);
    observe_hosts();
    if (is_replicated_) {
      wait_for_repair(simulation_);
      schedule_events(random_.draw_integer(1, 3), duration_, &VenueRun::start_feed);
    }
    schedule_events(random_.draw_log_uniform(1, 15), duration_ / 2, &VenueRun::start_terminal);
    schedule_events(random_.draw_log_uniform(1, 15), duration_, &VenueRun::run_operation);
    schedule_events(random_.draw_integer(0, 4), duration_, &VenueRun::inject_fault);
    if (history_.has_messages)
      schedule_events(random_.draw_log_uniform(1, 63), duration_, &VenueRun::run_book_operation);
    if (edges_) schedule_events(random_.draw_log_uniform(1, 63), duration_, &VenueRun::inject_edge_fault);
    simulation_.run_for(duration_ + 1ms);
    faults_.wait_for_recovery(1s);
    is_healed_ = true;
    simulation_.get_network().heal_links();
    end_drains();
    // The session of a lost edge cannot move.
    if (!edges_) verify_convergence();
    finish_terminals();
    history_.coverage["total connections"] += history_.terminals.size();
    history_.coverage["total datagrams"] += simulation_.get_network().get_statistics().datagram_count;
  }

 private:
  HostConfig draw_config(Side side) {
    HostConfig config = draw_host_config(random_, side);
    // Convergence needs the default handoff timeouts.
    config.endpoint = {.send_buffer_size = config.endpoint.send_buffer_size,
                       .receive_buffer_size = config.endpoint.receive_buffer_size,
                       .max_uncommitted_bytes = config.endpoint.max_uncommitted_bytes};
    if (side == Side::kServer) config.store = is_replicated_ ? StoreKind::kReplicated : StoreKind::kLocal;
    return config;
  }

  std::vector<HostConfig> draw_nodes() {
    std::vector<HostConfig> nodes(history_.admission_node_count + random_.draw_integer(2, 3));
    for (HostConfig& node : nodes) node = draw_config(Side::kServer);
    return nodes;
  }

  Host& draw_node() {
    return *simulation_.get_servers()[random_.draw_index(simulation_.get_servers().size())];
  }
  Host& draw_gateway() {
    return simulation_.get_host(
        random_.draw_integer(history_.admission_node_count, simulation_.get_servers().size() - 1));
  }
  std::string draw_account() {
    return fmt::format("account{}", random_.draw_index(has_accounts_ ? kAccountCount / 2 : kAccountCount));
  }

  void add_terminal_hosts() {
    simulation_.get_network().get_server_link() = draw_link_conditions(random_, 50us, 1ms);
    for (std::uint64_t count = random_.draw_integer(1, 3); count > 0; --count) {
      const LinkConditions link = draw_link_conditions(random_, 100us, 115ms);
      terminal_hosts_.push_back(&venue_.add_terminal_host(draw_config(Side::kClient), link));
    }
  }

  void observe_hosts() {
    Observers& observers = simulation_.get_observers();
    observers.on_crash = [this, previous = observers.on_crash](HostIndex host) {
      history_.has_server_crashed = true;
      if (previous) previous(host);
    };
    // Fills and faults at uniformly random times would rarely meet a frozen session.
    observers.on_transition = [this](HostIndex host, const TraceRecord& record) {
      if (record.machine == "connection" && record.trigger == to_string(CloseCause::kClosedByPeer)) {
        for (SessionHistory& session : history_.sessions)
          session.is_closed_by_peer |=
              session.host == host && session.connection == record.connection && !session.end_cause;
      }
      if (is_healed_ || record.machine != "source") return;
      if (random_.draw_bool(0.2)) venue_.write_fills(simulation_.get_host(host));
      if (random_.draw_bool(0.01)) schedule_events(1, 200us, &VenueRun::inject_fault);
      if (edges_ && random_.draw_bool(0.03)) schedule_events(1, 2ms, &VenueRun::inject_edge_fault);
    };
  }

  void schedule_events(std::uint64_t count, Duration max_delay, void (VenueRun::*event)()) {
    for (; count > 0; --count) {
      simulation_.get_scheduler().schedule_after(random_.draw_duration(max_delay),
                                                 std::bind_front(event, this));
    }
  }

  void start_feed() { venue_.start_feed(); }

  void inject_fault() {
    if (!is_healed_) faults_.inject_fault(nullptr);
  }

  void inject_edge_fault() {
    if (!is_healed_) edges_->inject_fault();
  }

  void start_terminal() {
    TerminalHistory terminal{.account = draw_account(),
                             .is_pipelined = random_.draw_bool(0.3),
                             .order_count = random_.draw_log_uniform(1, 31),
                             .report_count = random_.draw_log_uniform(1, 7)};
    if (is_replicated_ && random_.draw_bool(0.7))
      terminal.failover_timeout = random_.draw_log_uniform(50ms, 1s);
    terminal.order_interval = duration_ / terminal.order_count;
    terminal.report_interval = duration_ / terminal.report_count;
    if (edges_) return edges_->start_terminal(terminal);
    venue_.start_terminal(*terminal_hosts_[random_.draw_index(terminal_hosts_.size())], terminal);
  }

  MovePolicy draw_policy() {
    MovePolicy policy;
    if (random_.draw_bool(0.3)) policy.rate = random_.draw_choice({0.5, 10.0, 1000.0});
    if (random_.draw_bool(0.4)) policy.timeout = random_.draw_log_uniform(10ms, 5s);
    return policy;
  }

  void run_operation() {
    Host& node = draw_node();
    Host& gateway = draw_gateway();
    const std::string account = draw_account();
    switch (random_.draw_index(10)) {
      case 0:
      case 1:
        return drain_node(gateway);
      case 2:
        return drain_node(node);
      case 3:
        moved_accounts_.insert(account);
        return venue_.send_request(gateway, MoveRequest{.accounts = {account}, .policy = draw_policy()});
      case 4:
        return venue_.send_request(gateway, RebalanceRequest{.policy = draw_policy()});
      case 5:
        return random_.draw_bool(0.25) ? shed_load(gateway) : change_drain_mark(gateway);
      case 6:
        return venue_.change_directory({.overrides = {{account, gateway.get_name()}}});
      case 7:
        return change_weight(gateway);
      case 8:
        return venue_.write_fills(gateway);
      default:
        if (random_.draw_bool(0.5)) venue_.restart_node(node);
    }
  }

  // A fault right after the books' turns meets their messages on the way.
  void run_book_operation() {
    Host& gateway = draw_gateway();
    if (random_.draw_bool(0.2))
      return venue_.change_directory(
          {.overrides = {{kBookNames[random_.draw_index(kBookNames.size())], gateway.get_name()}}});
    venue_.write_fills(gateway);
    if (random_.draw_bool(0.05)) schedule_events(1, 5ms, &VenueRun::inject_fault);
  }

  // The members of an ejected gateway fence a connection whenever its client asks, also during a handoff.
  void change_drain_mark(const Host& gateway) {
    const bool is_marked = random_.draw_bool(0.6);
    const bool is_ejected = is_marked && random_.draw_bool(0.3);
    if (is_ejected) {
      history_.ejection_times.try_emplace(gateway.get_index(), simulation_.get_time());
      ++history_.coverage["ejection"];
    }
    venue_.change_directory({.drain_marks = {{gateway.get_name(), is_marked},
                                             {make_ejection_mark(gateway.get_name()), is_ejected}}});
  }

  // The request may precede the mark, or outlast it.
  void shed_load(Host& gateway) {
    venue_.change_directory({.drain_marks = {{make_warm_mark(gateway.get_name()), random_.draw_bool(0.7)}}});
    venue_.shed_load(gateway,
                     {random_.draw_fraction(), random_.draw_choice({0.0, 1e9}), {draw_gateway().get_name()}});
  }

  // Further drains and undrains may arrive while the first is moving connections.
  void drain_node(const Host& node) {
    venue_.send_request(node, DrainRequest{draw_policy()});
    while (random_.draw_bool(0.6)) {
      simulation_.get_scheduler().schedule_after(random_.draw_log_uniform(100us, duration_), [this, &node] {
        if (is_healed_) return;
        if (random_.draw_bool(0.7)) return venue_.send_request(node, UndrainRequest{});
        venue_.send_request(node, DrainRequest{draw_policy()});
      });
    }
  }

  void change_weight(const Host& gateway) {
    DirectoryState directory = venue_.get_directory();
    directory.members[gateway.get_index()].weight = random_.draw_choice({0.1, 1.0, 10.0});
    venue_.set_directory(directory);
  }

  void end_drains() {
    faults_.restore_quorums();
    venue_.wait_for_replies();
    DirectoryState directory = venue_.get_directory();
    directory.drain_marks.clear();
    venue_.set_directory(directory);
    venue_.wait_for_restarts();
    faults_.restore_quorums();  // A stop that has ended meanwhile may have been the second fault.
    if (is_replicated_) faults_.repair_cluster();
    std::erase_if(directory.members, [&](const ClusterNode& member) {
      return is_replicated_ &&
             !(*std::ranges::find(simulation_.get_servers(), member.name, &Host::get_name))->is_running();
    });
    venue_.set_directory(directory);
    run_on_all_nodes(UndrainRequest{});
  }

  void run_on_all_nodes(const ControlRequest::Body& request) {
    for (const Host* node : simulation_.get_servers()) {
      if (node->is_running()) venue_.send_request(*node, request);
    }
    venue_.wait_for_replies();
  }

  void verify_convergence() {
    const TimePoint start_time = simulation_.get_time();
    const TimePoint deadline = std::max(start_time + kConvergenceTimeout,
                                        has_accounts_ ? faults_.get_placement_retry_time() : start_time);
    simulation_.run_for(1s);  // Every node has the directory now.
    const auto is_unpinned = [&](const SessionHistory& session) {
      return session.host < history_.admission_node_count ||
             !moved_accounts_.contains(session.terminal->account);
    };
    while (!venue_.describe_misplaced_sessions(is_unpinned).empty()) {
      SIM_REQUIRE(simulation_.get_time() < deadline, "convergence: incomplete after {} s{}",
                  to_seconds(deadline - start_time), venue_.describe_misplaced_sessions(is_unpinned));
      simulation_.run_for(500ms);
    }
    const TimePoint rebalance_time = simulation_.get_time();
    run_on_all_nodes(RebalanceRequest{});
    const std::string misplaced = venue_.describe_misplaced_sessions(
        [&](const SessionHistory& session) { return session.activation_time < rebalance_time; });
    SIM_REQUIRE(misplaced.empty(), "command: a rebalance has finished{}", misplaced);
  }

  // No connection links the logs of these sessions, and the consumer finds all of them in its backlog.
  void run_consecutive_sessions() {
    venue_.stop_feed();
    const std::string account = draw_account();
    for (std::uint64_t count = random_.draw_integer(2, 4); count > 0; --count) {
      DirectoryState directory = venue_.get_directory();
      if (const Host& gateway = draw_gateway(); gateway.is_running())
        directory.overrides[account] = gateway.get_name();
      venue_.set_directory(directory);
      simulation_.run_for(1s);
      venue_.start_terminal(*terminal_hosts_.front(),
                            {.account = account, .order_interval = 1ms, .order_count = 2});
      simulation_.run_for(1s);
      simulation_.run_until_closed();
    }
    venue_.start_feed();
  }

  void finish_terminals() {
    history_.may_terminals_finish = true;
    if (edges_) edges_->wait_for_terminals();
    for (Host* host : terminal_hosts_) host->schedule_task({}, [] {});
    simulation_.run_until_closed();
    if (has_accounts_) run_consecutive_sessions();
    if (is_replicated_) verify_feed(simulation_, history_);
    if (has_accounts_) verify_accounts(simulation_, history_);
    if (is_replicated_) abandon_sessions(simulation_, venue_, history_);
    if (history_.has_messages) verify_messages(simulation_, history_);
    if (has_accounts_) verify_session_ends(simulation_, history_);
    venue_.stop_feed();
    simulation_.run_to_completion();
  }

  const bool has_edges_;
  const bool has_accounts_;
  Simulation simulation_;
  Random& random_ = simulation_.get_scheduler().get_random();
  bool is_replicated_ = random_.draw_bool(0.7) || has_accounts_ || has_edges_;
  Duration duration_ = random_.draw_log_uniform(500ms, 10s);
  FaultInjector faults_{simulation_, is_replicated_};
  VenueHistory history_;
  Venue venue_{simulation_, history_, draw_nodes()};
  std::optional<EdgeGroup> edges_;
  std::vector<Host*> terminal_hosts_;
  std::set<std::string> moved_accounts_;
  bool is_healed_ = false;
};

}  // namespace

void run_venue_seed(VenueSuite suite, std::uint64_t seed, bool is_tracing, Coverage& coverage) {
  VenueRun(suite, seed, is_tracing, coverage).run_phases();
}

}  // namespace hst::sim
