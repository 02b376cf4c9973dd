#include "loadtest/runner/host_run.h"

#include <sched.h>

#include "apps/venue/book_messages.h"
#include "loadtest/runner/node_events.h"
#include "loadtest/runner/service_group.h"
#include "loadtest/runner/shard_group.h"
#include "support/errors.h"
#include "support/signal_watcher.h"
#include "support/units.h"

namespace hst::runner {
namespace {

constexpr Duration kProgressInterval = std::chrono::seconds{1};
constexpr Duration kLogonProgressInterval = std::chrono::seconds{5};
constexpr Duration kSampleInterval = std::chrono::milliseconds{500};
// A status request costs about 0.3 ms of CPU time, so the samples use under a tenth of a core.
constexpr Duration kSampleTimePerNode = std::chrono::milliseconds{4};
constexpr Duration kGroupPollInterval = std::chrono::milliseconds{50};
constexpr Duration kSyncInterval = std::chrono::seconds{5};
constexpr Duration kStartTimeout = std::chrono::minutes{2};
constexpr Duration kLogonTimeout = std::chrono::minutes{10};
constexpr Duration kExitTimeout = std::chrono::minutes{1};

TimePoint to_loop_time(WallTime time) { return read_clock() + (time - std::chrono::system_clock::now()); }

// Child processes inherit the policy. A woken thread then waits for the running one to block, so both handle
// larger batches with warmer caches. A failure only costs that gain.
void disable_wakeup_preemption() {
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_BATCH, &parameters);
}

class HostRun {
 public:
  HostRun(const RunConfig& config, const DataDirectory& data)
      : config_(config),
        sampler_(config.plan, data),
        context_{loop_,
                 config,
                 data,
                 sampler_,
                 [this](const std::string& message) { print_progress(message); },
                 [this](const std::string& message) { report_error(message); }} {}

  report::MachineResult run_scenario() {
    if (config_.coordination) {
      start_with_other_hosts(*config_.coordination);
    } else {
      start_alone();
    }
    wait_until_time(*start_time_);
    is_measuring_ = true;
    repeat_callback(get_sample_interval(kSampleInterval), &HostRun::sample_connection_counts);
    repeat_callback(kProgressInterval, &HostRun::print_counters);
    if (config_.coordination) repeat_callback(kSyncInterval, &HostRun::sync_node_results);
    wait_until_time(*start_time_ + config_.scenario.duration);
    result_.under_replicated_count = nodes_.sum_under_replicated_counts();
    wait_for_terminals();
    is_stopping_ = true;
    stop_servers();
    if (logon_begin_time_) {
      result_.host.logon_begin_s = to_seconds(*logon_begin_time_ - *start_time_);
      if (const auto end_time = terminals_.get_ready_time())
        result_.host.logon_end_s = to_seconds(*end_time - *start_time_);
    }
    return std::move(result_);
  }

 private:
  void start_alone() {
    start_servers(Duration::zero());
    wait_for_log_groups();
    if (!log_on_terminals(read_clock() + kLogonTimeout)) throw_timeout(kLogonTimeout, "the logons");
    // The kernel would put processes that wake each other on one core.
    if (config_.plan.has_core_per_shard) {
      proxies_.pin_to_cores(0);
      terminals_.pin_to_cores(config_.plan.proxy_shards.size());
    }
    constexpr Duration kNotificationTime = std::chrono::milliseconds{100};
    const WallTime start_time = std::chrono::system_clock::now() + kNotificationTime;
    set_start_time(start_time);
    events_.schedule_events(*start_time_, Duration::zero());
    services_.schedule_events(*start_time_, Duration::zero());
  }

  void start_with_other_hosts(const Coordination& coordination) {
    set_start_time(coordination.start_time);
    const Duration elapsed_time = read_clock() - *start_time_;
    start_servers(elapsed_time);
    events_.schedule_events(*start_time_, elapsed_time);
    services_.schedule_events(*start_time_, elapsed_time);
    if (elapsed_time > config_.scenario.duration) return;
    wait_until_time(*start_time_ - coordination.setup_duration);
    if (!log_on_terminals(*start_time_) && !context_.data.is_resumed()) {
      record_error(
          "the setup logons did not finish before --start-time; choose a later time and a longer "
          "--setup-duration");
    }
  }

  void set_start_time(WallTime start_time) {
    start_time_ = to_loop_time(start_time);
    result_.host.start_unix_ns = start_time.time_since_epoch().count();
    proxies_.set_start_time(start_time);
    terminals_.set_start_time(start_time);
  }

  void start_servers(Duration elapsed_time) {
    const PastEvents past_events = replay_past_events(config_.scenario, elapsed_time);
    const HostPlan& plan = config_.plan;
    services_.start_services(elapsed_time);
    if (plan.local_nodes.empty()) return;
    print_progress(fmt::format("starting nodes: {}, proxy processes: {}", plan.local_nodes.size(),
                               plan.proxy_shards.size()));
    for (std::size_t shard = 0; shard < plan.proxy_shards.size(); ++shard) {
      std::string names;
      for (const NodeIndex node : plan.proxy_shards[shard])
        names += (names.empty() ? "" : ",") + config_.scenario.get_node_name(node);
      for (const std::size_t index : shard == 0 ? plan.local_controllers : std::vector<std::size_t>{})
        names += "," + plan.controllers[index].name;
      proxies_.start_shard(shard, {"--nodes", names});
    }
    require_within(kStartTimeout, "the start of the proxies", [&] { return proxies_.are_all_ready(); });
    require_within(kStartTimeout, "the start of the controllers and edges",
                   [&] { return services_.are_all_ready(); });
    NodeSet nodes = plan.local_nodes;
    std::erase_if(nodes, [&](NodeIndex node) { return past_events.killed_nodes.contains(node); });
    for (const NodeIndex node : nodes) nodes_.start_node(node);
    require_within(kStartTimeout, "the start of the nodes",
                   [&] { return nodes_.get_ready_count() == nodes.size(); });
    events_.set_drain_marks(past_events.drain_marks);
    sample_connection_counts();  // Opens the control connections, so that no event waits for a handshake.
    if (!plan.local_controllers.empty() && plan.local_controllers.front() == 0 && !context_.data.is_resumed())
      place_books();
  }

  void place_books() {
    const scenario::Scenario& scenario = config_.scenario;
    if (scenario.book_node_count == 0) return;
    DirectoryChange change;
    for (std::uint32_t book = 0; book < scenario.book_count; ++book)
      change.overrides[venue::get_book_name(book)] =
          scenario.get_node_name(scenario.admission_count + book % scenario.book_node_count);
    const auto outcome = std::make_shared<std::optional<DirectoryResult>>();
    nodes_.get_controller().update_directory(change,
                                             [outcome](const DirectoryResult& result) { *outcome = result; });
    require_within(kStartTimeout, "the placement of the books", [&] { return outcome->has_value(); });
    if (!(*outcome)->error.empty()) report_error("cannot place the books: " + (*outcome)->error);
  }

  // A node that started before the others is ready before it has its log group.
  void wait_for_log_groups() {
    const TimePoint deadline = read_clock() + kStartTimeout;
    while (!wait_until(read_clock() + get_sample_interval(kGroupPollInterval),
                       [&] { return nodes_.have_formed_log_groups(); })) {
      if (read_clock() >= deadline) throw_timeout(kStartTimeout, "the formation of the log groups");
      sample_connection_counts();
    }
  }

  // Returns whether the setup logons finished before `deadline`.
  bool log_on_terminals(TimePoint deadline) {
    const HostPlan& plan = config_.plan;
    if (plan.terminal_shards.empty()) return true;
    const TimePoint begin_time = logon_begin_time_.emplace(read_clock());
    print_progress(fmt::format("logging on, terminal processes: {}", plan.terminal_shards.size()));
    for (const std::size_t shard : plan.terminal_shards) {
      terminals_.start_shard(
          shard, {"--output-directory", config_.output_directory, "--shard-index", std::to_string(shard),
                  "--shard-count", std::to_string(plan.terminal_shard_count)});
    }
    const auto is_finished = [&] { return terminals_.are_all_ready(); };
    while (read_clock() < deadline &&
           !wait_until(std::min(deadline, read_clock() + kLogonProgressInterval), is_finished))
      print_counters();
    result_.setup_duration_s = to_seconds(read_clock() - begin_time);
    return is_finished();
  }

  void wait_for_terminals() {
    print_progress("waiting for outstanding orders");
    const EndpointConfig& endpoint = context_.data.get_cluster().settings.endpoint;
    const TimePoint deadline =
        read_clock() + endpoint.liveness_timeout + endpoint.final_offset_timeout + kExitTimeout;
    if (!wait_until(deadline,
                    [&] { return terminals_.have_all_exited() && !events_.has_pending_operations(); })) {
      record_error("timed out while waiting for the terminals and the events to finish");
    }
    if (!config_.coordination || config_.plan.local_nodes.empty()) return;
    // Other hosts' terminals may still need these nodes, and nothing reports their exit.
    const auto has_connections = [&] { return nodes_.sum_connection_counts() > 0; };
    while (wait_until(deadline, std::not_fn(has_connections))) {
      if (!wait_until(read_clock() + config_.coordination->linger_duration, has_connections)) return;
    }
  }

  void stop_servers() {
    events_.cancel_restarts();
    for (const NodeIndex node : config_.plan.local_nodes) nodes_.stop_node(node, SIGINT);
    require_within(kExitTimeout, "the exit of the nodes", [&] { return nodes_.have_all_exited(); });
    proxies_.stop_shards();
    require_within(kExitTimeout, "the exit of the proxies", [&] { return proxies_.have_all_exited(); });
    result_.drains = events_.get_drain_results();
    result_.gateway_moves = events_.list_incomplete_drains();
    if (config_.scenario.is_traced) result_.trace_counts = events_.count_traces();
    result_.wire_dropped = proxies_.sum_counter(kWireDropped);
    result_.wire_overload_drops = proxies_.sum_counter(kWireOverloadDrops);
  }

  Duration get_sample_interval(Duration min_interval) const {
    return std::max(min_interval, std::ssize(config_.plan.local_nodes) * kSampleTimePerNode);
  }

  void sample_connection_counts() {
    // The minimum excludes the logs that lose a copy because another host has stopped first.
    if (!is_stopping_) {
      result_.under_replicated_count =
          std::min(result_.under_replicated_count, nodes_.sum_under_replicated_counts());
    }
    nodes_.poll_connection_counts([this](const std::string& name, std::uint64_t count) {
      auto& samples = result_.connection_counts[name];
      if (!is_measuring_ || (!samples.empty() && samples.back().connection_count == count)) return;
      samples.push_back({to_seconds(read_clock() - *start_time_), count});
    });
  }

  void sync_node_results() { context_.data.sync_node_results(); }

  void print_counters() {
    if (config_.plan.terminal_shards.empty())
      return print_progress(fmt::format("connections {}", nodes_.sum_connection_counts()));
    print_progress(fmt::format("logons {}, failed connections {}, orders sent {}, answered {}, handoffs {}",
                               terminals_.sum_counter(kConnected), terminals_.sum_counter(kFailedConnections),
                               terminals_.sum_counter(kOrdersSent), terminals_.sum_counter(kOrdersAnswered),
                               terminals_.sum_counter(kHandoffs)));
  }

  void print_progress(const std::string& message) const {
    const std::string time =
        start_time_ ? fmt::format("{:.1f}s", to_seconds(read_clock() - *start_time_)) : "setup";
    std::fputs(fmt::format("[{:>7}] {}\n", time, message).c_str(), stderr);
  }

  void record_error(const std::string& message) {
    print_progress("error: " + message);
    result_.errors.push_back(message);
  }

  // After the start time the run continues, so that the history is still checked.
  void report_error(const std::string& message) {
    if (!is_measuring_) throw Error(ErrorKind::kSystem, message);
    record_error(message);
  }

  void repeat_callback(Duration interval, void (HostRun::*callback)()) {
    (this->*callback)();
    const TimePoint deadline = *start_time_ + ((read_clock() - *start_time_) / interval + 1) * interval;
    loop_.add_timer(deadline, [this, interval, callback] { repeat_callback(interval, callback); });
  }

  // Runs the loop, and returns whether `condition` became true before `deadline`.
  bool wait_until(TimePoint deadline, const std::function<bool()>& condition) {
    while (!condition()) {
      if (read_clock() >= deadline) return false;
      loop_.run_once(deadline);
    }
    return true;
  }

  void wait_until_time(TimePoint time) {
    wait_until(time, [] { return false; });
  }

  void require_within(Duration timeout, std::string_view operation, const std::function<bool()>& condition) {
    if (!wait_until(read_clock() + timeout, condition)) throw_timeout(timeout, operation);
  }

  [[noreturn]] void throw_timeout(Duration timeout, std::string_view operation) const {
    throw Error(ErrorKind::kSystem,
                fmt::format("{} did not finish within {}; see {}", operation, format_duration(timeout),
                            context_.data.get_process_log("*").string()));
  }

  const RunConfig& config_;
  EventLoop loop_;
  SignalWatcher signal_watcher_{
      loop_, {SIGINT, SIGTERM}, [](int) { throw Error(ErrorKind::kSystem, "interrupted"); }};
  HostSampler sampler_;
  RunContext context_;
  ShardGroup proxies_{context_, "proxy"};
  ServiceGroup services_{context_};
  NodeGroup nodes_{context_};
  ShardGroup terminals_{context_, "terminals"};
  NodeEvents events_{context_, nodes_};
  std::optional<TimePoint> start_time_;
  std::optional<TimePoint> logon_begin_time_;
  bool is_measuring_ = false;
  bool is_stopping_ = false;
  report::MachineResult result_;
};

}  // namespace

report::MachineResult run_host(const RunConfig& config, const DataDirectory& data) {
  if (config.plan.core_partition) disable_wakeup_preemption();
  return HostRun(config, data).run_scenario();
}

}  // namespace hst::runner
