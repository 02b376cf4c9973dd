#include "bench/harness/testbed.h"

#include <algorithm>

#include "bench/harness/commit_queue.h"
#include "bench/harness/peer_server.h"
#include "bench/transports/sockets.h"
#include "hst/cluster_credentials.h"
#include "hst/delivery_log.h"
#include "hst/log_payload.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressTimeout = 30s;
// The peers get their paced redirects in the same batches in which `hst node` starts its handoffs.
constexpr Duration kRedirectBatchInterval = 5ms;

std::string get_gateway_name(std::size_t index) { return "gateway-" + std::to_string(index); }

TerminalConfig create_terminal_config(const ServerLayout& layout, const ClusterConfig& cluster,
                                      bool is_logon_skipped) {
  const auto list_addresses = [&](NodeRole role) {
    std::vector<SocketAddress> addresses;
    for (const ClusterNode& node : cluster.get_nodes(role)) addresses.push_back(node.public_address);
    return addresses;
  };
  const std::vector<SocketAddress> gateways = list_addresses(NodeRole::kGateway);
  return {layout.implementation,
          layout.implementation == Implementation::kHst ? list_addresses(NodeRole::kAdmission)
                                                        : std::vector{gateways[0]},
          gateways,
          load_token_keys(cluster).front(),
          is_logon_skipped,
          layout.failover_timeout,
          layout.has_packet_relay ? std::optional{3 * layout.client_rtt.value() / 2 + 5ms} : std::nullopt};
}

}  // namespace

std::uint64_t verify_logged_orders(const LogPayload& payload) {
  std::uint64_t count = 0;
  for (ByteView data = payload.stream_bytes; !data.empty(); ++count) {
    const venue::ParsedMessage parsed = venue::parse_message(data);
    const auto* order = std::get_if<venue::Order>(&parsed.message);
    check_condition(
        order != nullptr && venue::verify_body(venue::hash_account(payload.account), *order, parsed.body),
        "a logged order is corrupt");
    data = data.subspan(parsed.size);
  }
  return count;
}

Testbed::Testbed(const ServerLayout& layout, const RunOptions& options, bool is_logon_skipped)
    : layout_(layout),
      servers_(layout, options, cpus_.get_reserved_cpu()),
      control_socket_(create_socket(SOCK_DGRAM)),
      generator_(servers_.get_cluster(),
                 create_terminal_config(layout, servers_.get_cluster(), is_logon_skipped),
                 layout.has_thread_per_terminal
                     ? options.connection_count
                     : std::min(cpus_.get_other_cpu_count(), layout.max_generator_thread_count),
                 options.seed) {
  if (layout.implementation != Implementation::kHst) return;
  controller_.emplace(loop_, servers_.get_cluster(), kProgressTimeout);
  wait_for_replication();
}

void Testbed::connect_terminals(std::uint32_t terminal_count) {
  generator_.start_logons(terminal_count);
  check_condition(
      wait_for_zero([&] { return terminal_count - generator_.get_counters().logon_count; }, kProgressTimeout),
      "logons made no progress for 30 s");
}

void Testbed::gather_terminals() {
  if (!controller_) return;
  send_move_request(controller_->get_node_names(NodeRole::kGateway),
                    {.policy = {.targets = {get_gateway_name(0)}}});
  wait_for_handoffs();
  expected_handoff_count_ = generator_.get_counters().handoff_count;
}

void Testbed::spread_terminals(std::uint32_t terminal_count, std::uint32_t first_moved_index) {
  connect_terminals(terminal_count);
  gather_terminals();
  std::vector<std::uint32_t> terminals;
  for (std::uint32_t index = first_moved_index; index < terminal_count; index += 2)
    terminals.push_back(index);
  request_handoffs(terminals, 0);
  wait_for_handoffs();
}

void Testbed::request_handoffs(const std::vector<std::uint32_t>& terminals, std::size_t source,
                               std::optional<std::size_t> target, Duration duration) {
  if (target != source) expected_handoff_count_ += terminals.size();
  if (controller_) {
    MoveRequest request{.policy = {.duration = duration}};
    std::ranges::transform(terminals, std::back_inserter(request.accounts), get_account_name);
    if (target) request.policy.targets = {get_gateway_name(*target)};
    return send_move_request({get_gateway_name(source)}, request);
  }
  sockaddr_storage address;
  const unsigned address_size =
      to_sockaddr(servers_.get_cluster().get_node(get_gateway_name(source)).control_address, address);
  TimePoint time = read_clock();
  const std::size_t group_size = std::clamp<std::size_t>(
      std::ssize(terminals) * kRedirectBatchInterval / std::max(duration, Duration{1}), 1, kMaxRedirectCount);
  for (std::size_t begin = 0; begin < terminals.size(); begin += group_size) {
    std::vector<venue::AccountHash> accounts;
    for (std::size_t index = begin; index < std::min(begin + group_size, terminals.size()); ++index)
      accounts.push_back(venue::hash_account(get_account_name(terminals[index])));
    loop_.add_timer(time, [=, this] {
      sendto(control_socket_.get(), accounts.data(), std::span{accounts}.size_bytes(), 0,
             reinterpret_cast<const sockaddr*>(&address), address_size);
    });
    time += duration * std::ssize(accounts) / std::ssize(terminals);
  }
}

void Testbed::send_move_request(const std::vector<std::string>& sources, const MoveRequest& request) {
  ++pending_request_count_;
  controller_->move_connections(sources, request, [this](const OperationResult& result) {
    for (const auto& [node, reason] : result.failures) {
      throw std::runtime_error(fmt::format("a move request failed on {}: {}", node, reason));
    }
    const MoveProgress progress = result.sum_progress();
    if (progress.unmoved_count > 0) {
      throw std::runtime_error(fmt::format("{} connections were not moved, the first because: {}",
                                           progress.unmoved_count, progress.unmoved.at(0).reason));
    }
    --pending_request_count_;
  });
}

void Testbed::wait_for_handoffs() {
  check_condition(wait_for_handoffs_until(kNever), "handoffs made no progress for 30 s");
}

bool Testbed::wait_for_handoffs_until(TimePoint deadline) {
  const auto count_pending = [&] {
    return pending_request_count_ + expected_handoff_count_ -
           std::min(expected_handoff_count_, generator_.get_counters().handoff_count);
  };
  return wait_for_zero(count_pending, kProgressTimeout, deadline);
}

TimePoint Testbed::start_load(const Load& load) {
  const TimePoint start_time = read_clock() + 20ms;  // Time for the threads to prepare.
  load_end_time_ = start_time + load.duration;
  generator_.start_load(load, start_time);
  return start_time;
}

void Testbed::set_rate_factor(double factor) {
  generator_.set_rate_factor(factor);
  if (factor == 0) load_end_time_ = read_clock();
}

LoadResult Testbed::finish_load(TimePoint deadline) {
  run_until(load_end_time_);
  check_condition(wait_for_zero([&] { return generator_.get_counters().is_generating; }, kProgressTimeout),
                  "the load generator is more than 30 s behind");
  const bool is_reliable = layout_.implementation != Implementation::kRawUdp;
  const bool is_answered = wait_for_zero([&] { return generator_.get_counters().outstanding_count; },
                                         is_reliable ? kProgressTimeout : 100ms, deadline);
  check_condition(is_answered || !is_reliable || deadline != kNever, "orders were not answered for 30 s");
  LoadResult result = generator_.take_result();
  sent_order_count_ += result.latency.get_count();
  return result;
}

LoadResult Testbed::run_load(const Load& load) {
  start_load(load);
  return finish_load();
}

std::uint64_t Testbed::count_logged_orders(const std::vector<ClusterNode>& nodes) {
  std::vector<std::string> directories;
  for (const ClusterNode& node : nodes) {
    if (std::filesystem::exists(node.log_directory)) directories.push_back(node.log_directory);
  }
  std::uint64_t order_count = 0;
  replay_cluster_logs(directories, [&](const ReplayedRecord& record) {
    const bool is_copy = record.connection == kCopyConnection;
    for (const ByteView bytes :
         is_copy ? list_copied_payloads(record.payload) : std::vector{record.payload}) {
      if (const auto payload = parse_log_payload(bytes)) order_count += verify_logged_orders(*payload);
    }
  });
  return order_count;
}

void Testbed::verify_logs() {
  if (!layout_.is_log_enabled) return;
  // The replay of HST's logs returns each record once, and that of the peers' logs every copy.
  const std::uint64_t copy_count = controller_ ? 1 : count_log_copies(layout_.implementation, get_cluster());
  // A member records that an entry is committed shortly after the reply has left.
  const auto count_missing_orders = [&] {
    const auto missing_count =
        static_cast<std::int64_t>(copy_count * sent_order_count_ - count_logged_orders(get_cluster().nodes));
    return layout_.implementation == Implementation::kRawUdp ? 0 : missing_count;
  };
  check_condition(wait_for_zero(count_missing_orders, kProgressTimeout),
                  "the number of logged orders differs from the number sent");
}

void Testbed::wait_for_replication(Duration timeout) {
  const auto count_unready_nodes = [&] {
    std::optional<OperationResult> result;
    controller_->send_request(controller_->get_node_names(), StatusRequest{},
                              [&](const OperationResult& replies) { result = replies; });
    while (!result) run_until(read_clock() + 1ms);
    return std::ssize(result->failures) + std::ranges::count_if(result->replies, [](const auto& reply) {
             const ReplicationStatus& status = std::get<NodeStatus>(reply.second).replication;
             return status.log != Incarnation{} &&
                    (!status.can_commit || !status.under_replicated_logs.empty());
           });
  };
  check_condition(wait_for_zero(count_unready_nodes, timeout), "a log lacked copies until the timeout");
}

void Testbed::run_until(TimePoint deadline) {
  do {
    loop_.run_once(std::min<TimePoint>(deadline, read_clock() + 100ms));
    servers_.check_processes();
    generator_.get_counters();
  } while (read_clock() < deadline);
}

bool Testbed::wait_for_zero(const std::function<std::int64_t()>& get_count, Duration timeout,
                            TimePoint deadline) {
  TimePoint progress_deadline;
  std::int64_t previous_count = 0;
  while (const std::int64_t count = get_count()) {
    if (count != std::exchange(previous_count, count)) progress_deadline = read_clock() + timeout;
    if (read_clock() > std::min(deadline, progress_deadline)) return false;
    run_until(read_clock() + 1ms);
  }
  return true;
}

}  // namespace hst::bench
