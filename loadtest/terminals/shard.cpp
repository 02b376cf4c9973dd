#include "loadtest/terminals/shard.h"

#include <algorithm>
#include <csignal>

#include "hst/cluster_credentials.h"
#include "support/errors.h"

namespace hst::terminals {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kPacingInterval = std::chrono::milliseconds{2};
// The logons in progress are limited to those of this time and kLogonRoundTrips at the logon rate, so a slow
// venue gets a lower rate and not a growing queue.
constexpr Duration kLogonServiceTime = std::chrono::milliseconds{100};
constexpr int kLogonRoundTrips = 8;
// Of one process. Logons for a higher rate would only wait for each other's handshakes.
constexpr double kMaxHandshakeRate = Seconds{1} / HandshakePacer::kInterval;
// Limits the closes in progress, so that they do not delay the last orders and handoffs. A terminal that
// takes longer than the lease, for example to wait for a paused node, no longer counts.
constexpr std::size_t kMaxClosingCount = 128;
constexpr Duration kCloseLease = std::chrono::milliseconds{250};
// A close that is crossing the link loads no process, so the limit grows by those of one RTT at this rate.
constexpr double kCloseRate = 2000;
// Added to the longest time that a failed connection can take to learn its final offset.
constexpr Duration kSettleMargin = std::chrono::seconds{10};

ShardContext make_context(EventLoop& loop, const ClusterConfig& cluster, const scenario::Scenario& scenario,
                          const ShardConfig& config) {
  ShardContext context{
      .loop = loop,
      .scenario = scenario,
      .settings = cluster.settings,
      .token_key = load_token_keys(cluster).front(),
      .faults = {scenario, cluster.settings.endpoint.liveness_timeout},
      .random = make_random_engine({scenario.seed, config.shard_index}),
      .result = {
          .shard_index = config.shard_index, .shard_count = config.shard_count, .seed = scenario.seed}};
  for (const ClusterNode& node : cluster.get_nodes(NodeRole::kAdmission)) {
    context.admission_nodes.push_back({node.name, node.public_address});
  }
  if (context.admission_nodes.empty()) throw_invalid_input("{} has no admission node", cluster.path.string());
  context.result.classes.resize(scenario.classes.size());
  context.result.intervals.resize(report::kIntervalCount);
  context.result.slices.resize(context.slice_times.size() - 1);
  for (scenario::NodeIndex index = 0; index < scenario.get_node_count(); ++index) {
    const auto node = std::ranges::find(cluster.nodes, scenario.get_node_name(index), &ClusterNode::name);
    if (node != cluster.nodes.end()) context.node_indices[node->public_address] = index;
  }
  for (scenario::ClassIndex index = 0; index < scenario.classes.size(); ++index) {
    context.link_periods.push_back(scenario::get_link_periods(scenario, index));
  }
  if (scenario.edge_count == 0) return context;
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes without MSG_NOSIGNAL.
  context.edges = std::make_unique<EdgeAccess>(edge::create_client_context(get_edge_authority_path(cluster)),
                                               load_resume_keys(cluster));
  for (std::size_t index = 0; index < scenario.edge_count; ++index) {
    const scenario::NodeIndex node = scenario.get_edge_node_index(index);
    const SocketAddress address = resolve_address(cluster.get_edge(scenario.get_node_name(node)).address);
    context.edges->addresses.push_back(address);
    context.node_indices[address] = node;
  }
  return context;
}

EndpointConfig make_endpoint_config(const ClusterConfig& cluster) {
  EndpointConfig config = cluster.settings.endpoint;
  config.credentials = load_terminal_credentials(cluster);
  return config;
}

std::size_t get_closing_limit(const scenario::Link& link) {
  const Seconds transit_time = std::min(link.rtt.max, kCloseLease);
  return kMaxClosingCount + static_cast<std::size_t>(kCloseRate * transit_time.count());
}

}  // namespace

Shard::Shard(EventLoop& loop, const ClusterConfig& cluster, const scenario::Scenario& scenario,
             const ShardConfig& config)
    : context_(make_context(loop, cluster, scenario, config)),
      logon_rate_(config.logon_rate * static_cast<double>(context_.admission_nodes.size()) /
                  static_cast<double>(config.shard_count)),
      sockets_(loop, {.endpoint = make_endpoint_config(cluster),
                      .server_address = context_.admission_nodes.front().address,
                      .class_count = scenario.classes.size(),
                      .terminal_count =
                          (scenario.get_terminal_count() + config.shard_count - 1) / config.shard_count,
                      .socket_count = config.socket_count}) {
  for (std::uint64_t next = config.shard_index; next < scenario.get_terminal_count();
       next += config.shard_count) {
    const auto index = static_cast<std::uint32_t>(next);
    const proxy::TerminalProfile profile{scenario.get_class_index(index), index % proxy::kRttIndexCount};
    const scenario::TerminalClass& terminal_class = scenario.classes[profile.class_index];
    const bool has_valid_token =
        !is_selected(index - terminal_class.first_terminal_index, terminal_class.invalid_token_fraction);
    terminals_.emplace_back(context_, TerminalIdentity{index, profile, has_valid_token},
                            terminal_class.uses_edge ? nullptr : &sockets_.assign_socket(profile));
    if (!terminal_class.connect_at) waiting_for_logon_.push_back(&terminals_.back());
  }
}

void Shard::start(TimePoint start_time, bool is_restarted) {
  context_.start_time = start_time;
  context_.result.is_restarted = is_restarted;
  const Duration resume_time = is_restarted ? read_clock() - start_time : Duration::zero();
  std::vector<std::vector<Terminal*>> terminals_by_class(context_.scenario.classes.size());
  for (Terminal& terminal : terminals_) {
    terminals_by_class[terminal.get_identity().profile.class_index].push_back(&terminal);
  }
  for (std::vector<Terminal*>& terminals : terminals_by_class) {
    workloads_.emplace_back(context_, workloads_.size(), std::move(terminals), resume_time);
  }

  const TimePoint end_time = start_time + context_.scenario.duration;
  const EndpointConfig& endpoint = context_.settings.endpoint;
  context_.loop.add_timer(end_time + LatencyClassifier::kWindowTail, [this] { stop_terminals(0); });
  context_.loop.add_timer(
      end_time + endpoint.liveness_timeout + endpoint.final_offset_timeout + kSettleMargin,
      [this] { is_finished_ = true; });
}

void Shard::run(std::function<void()> ready_callback) {
  ready_callback_ = std::move(ready_callback);
  context_.loop.post([this] { start_setup_logons(read_clock()); });
  context_.loop.set_batch_callback(
      [this] { std::ranges::for_each(workloads_, &Workload::submit_due_orders); });
  while (!is_finished_ && !context_.result.is_interrupted) context_.loop.run_once(get_next_order_time());
  std::ranges::for_each(terminals_, &Terminal::abandon);
  for (const EndpointStatistics& statistics : sockets_.list_statistics()) {
    context_.result.datagrams_sent += statistics.datagrams_sent;
    context_.result.bytes_sent += statistics.bytes_sent;
    context_.result.stale_packets_rejected += statistics.get_drop_count(DropReason::kStaleEpoch);
  }
}

// `due_time` is that of the next logon. It follows the clock, so late timers do not lower the rate.
void Shard::start_setup_logons(TimePoint due_time) {
  std::erase_if(logging_on_, [](const Terminal* terminal) { return !terminal->is_logon_pending(); });
  const auto interval = std::chrono::round<Duration>(Seconds{1 / logon_rate_});
  for (; due_time <= context_.loop.get_time() && !waiting_for_logon_.empty(); due_time += interval) {
    Terminal* terminal = waiting_for_logon_.front();
    const Seconds logon_time = kLogonServiceTime + kLogonRoundTrips * terminal->get_class().link.rtt.max;
    if (static_cast<double>(logging_on_.size()) >
        std::min(logon_rate_, kMaxHandshakeRate) * logon_time.count())
      break;
    terminal->start_logon();
    logging_on_.push_back(terminal);
    waiting_for_logon_.pop_front();
  }
  if (waiting_for_logon_.empty() && logging_on_.empty()) return ready_callback_();
  context_.loop.add_timer(context_.loop.get_time() + kPacingInterval,
                          [this, due_time] { start_setup_logons(due_time); });
}

void Shard::stop_terminals(std::size_t first_index) {
  std::size_t index = first_index;
  const TimePoint now = context_.loop.get_time();
  std::erase_if(close_leases_,
                [&](const auto& lease) { return lease.first->is_finished() || lease.second <= now; });
  if (get_next_order_time() == kNever) {
    for (; index < terminals_.size(); ++index) {
      if (close_leases_.size() >= get_closing_limit(terminals_[index].get_class().link)) break;
      terminals_[index].stop();
      stopping_.push_back(&terminals_[index]);
      close_leases_.emplace_back(&terminals_[index], now + kCloseLease);
    }
  }
  while (!stopping_.empty() && stopping_.back()->is_finished()) stopping_.pop_back();
  if (index == terminals_.size() && stopping_.empty()) is_finished_ = true;
  context_.loop.add_timer(context_.loop.get_time() + kPacingInterval,
                          [this, index] { stop_terminals(index); });
}

TimePoint Shard::get_next_order_time() const {
  TimePoint time = kNever;
  for (const Workload& workload : workloads_) time = std::min(time, workload.get_next_time());
  return time;
}

}  // namespace hst::terminals
