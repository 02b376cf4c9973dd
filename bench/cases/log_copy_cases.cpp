// How long a member, or a consumer of the feed, takes to get a gateway's log.
#include <csignal>

#include "bench/cases/analysis.h"
#include "bench/cases/command_timing.h"
#include "bench/transports/sockets.h"
#include "hst/feed.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCopyTimeout = 2min;
constexpr const char* kMemberName = "admission-1";

// Every node is a member of the gateway's log group.
ServerLayout make_one_group_layout() {
  return {.admission_count = 2, .is_log_enabled = true, .pinned_node = ""};
}

// Logs, as fast as possible, the orders that a venue's gateway gets in `scale` times the case's duration.
void fill_log(Testbed& testbed, std::uint32_t scale, const RunOptions& options) {
  // With at least this many connections, each order is one record.
  constexpr std::uint32_t kOutstandingCount = 512;
  const Load load{.duration = 50ms,
                  .closed_loop_depth = std::max(kOutstandingCount / options.connection_count, 1U)};
  const auto order_count =
      static_cast<std::uint64_t>(scale * kVenueGatewayRate * to_seconds(options.duration));
  while (testbed.get_sent_order_count() < order_count) testbed.run_load(load);
}

bool has_all_orders(const Testbed& testbed, const std::string& node_name) try {
  return Testbed::count_logged_orders({testbed.get_cluster().get_node(node_name)}) ==
         testbed.get_sent_order_count();
} catch (const Error&) {
  return false;  // Its copy has a gap.
}

// Until every node reports full replication, and the member's own disk confirms that.
Metric time_replication(const std::string& name, Testbed& testbed) {
  const TimePoint start_time = read_clock();
  while (true) {
    testbed.wait_for_replication();
    Metric metric = make_elapsed_metric(name, start_time);
    if (has_all_orders(testbed, kMemberName)) return metric;
    check_condition(read_clock() < start_time + kCopyTimeout, "a member lacked orders for 2 min");
  }
}

// Verifies and counts the orders in the feed.
class FeedConsumer {
 public:
  explicit FeedConsumer(const ClusterConfig& cluster)
      : feed_(loop_, cluster.path, {}, [this](const FeedRecord& record) {
          order_count_ += verify_logged_orders({record.account, record.data});
          if (latency_) latency_->record(std::chrono::system_clock::now() - record.commit_time);
        }) {}

  void read_orders(std::uint64_t total_count) {
    const TimePoint deadline = read_clock() + kCopyTimeout;
    while (order_count_ < total_count && read_clock() < deadline) loop_.run_once(deadline);
    check_condition(order_count_ == total_count,
                    "the number of orders in the feed differs from the number sent");
  }

  // From the owner's append of each record that arrives before `deadline`.
  LatencyHistogram measure_latency(TimePoint deadline) {
    latency_.emplace();
    while (read_clock() < deadline) loop_.run_once(deadline);
    return *std::exchange(latency_, {});
  }

 private:
  std::uint64_t order_count_ = 0;
  std::optional<LatencyHistogram> latency_;
  EventLoop loop_;
  Feed feed_;
};

double get_log_size(const ClusterNode& node) {
  std::uintmax_t size = 0;
  for (const auto& file : std::filesystem::directory_iterator(node.log_directory)) {
    std::error_code error;  // The node may have renamed the file.
    if (const std::uintmax_t file_size = file.file_size(error); !error) size += file_size;
  }
  return static_cast<double>(size);
}

// Returns the size of all nodes' logs once it has stopped changing.
double wait_for_stable_size(Testbed& testbed) {
  for (double previous_size = 0;; testbed.run_until(read_clock() + 500ms)) {
    double size = 0;
    for (const ClusterNode& node : testbed.get_cluster().nodes) size += get_log_size(node);
    if (std::exchange(previous_size, size) == size) return size;
  }
}

// Appends the time of `action`, and the p99 latency of a gateway's usual orders meanwhile.
void measure_under_load(const std::string& name, Testbed& testbed, const RunOptions& options,
                        const std::function<void()>& action, std::vector<Metric>& metrics) {
  testbed.run_until(
      testbed.start_load({1h, compute_skewed_rates(options.connection_count, kVenueGatewayRate)}));
  const TimePoint start_time = read_clock();
  action();
  metrics.push_back(make_elapsed_metric(name, start_time));
  testbed.set_rate_factor(0);
  metrics.push_back({name + "_p99_latency", get_p99_ms(testbed.finish_load().latency), "ms"});
}

}  // namespace

Measurement measure_log_growth(const RunOptions& options) {
  constexpr Duration kRepairTimeout = 10min;
  return measure_both_sizes([&](std::uint32_t scale) {
    Testbed testbed(
        {.admission_count = 3, .is_log_enabled = true, .failover_timeout = 10s, .pinned_node = ""}, options);
    testbed.connect_terminals(options.connection_count);
    fill_log(testbed, scale, options);
    const auto order_count = static_cast<double>(testbed.get_sent_order_count());
    std::vector<Metric> metrics{{"retained_per_order", wait_for_stable_size(testbed) / order_count, "B"}};
    const ClusterNode member =
        std::ranges::max(testbed.get_cluster().get_nodes(NodeRole::kAdmission), {}, get_log_size);
    metrics.push_back({"member_log_size", get_log_size(member), "B"});
    const auto run_command = [&](const std::string& name, std::vector<std::string> arguments) {
      arguments.insert(arguments.begin(), options.hst_program);
      arguments.insert(arguments.end(), {"--cluster", testbed.get_cluster().path});
      return time_command(name, {arguments});
    };

    const TemporaryDirectory directory;
    for (const char* name : {"feed", "feed_from_cursor"})
      metrics.push_back(
          run_command(name, {"log", "--raw", "--cursor-file", directory.get_path() / "cursor"}));
    const TimePoint start_time = read_clock();
    testbed.recover_node(member.name);
    metrics.push_back(make_elapsed_metric("restart", start_time));
    testbed.wait_for_replication();
    metrics.push_back(make_elapsed_metric("restart_until_replicated", start_time));

    const auto measure = [&](const std::string& name, const std::function<void()>& action) {
      measure_under_load(name, testbed, options, action, metrics);
    };
    measure("idle", [&] { testbed.run_until(read_clock() + std::min<Duration>(options.duration, 3s)); });
    measure("repair", [&] {
      testbed.send_signal(member.name, SIGKILL);
      testbed.recover_node(member.name);
      testbed.wait_for_replication(kRepairTimeout);
    });
    measure("drain_keeping_logs",
            [&] { run_command("drain", {"ctl", "drain", member.name, "--keep-logs"}); });
    measure("drain", [&] { run_command("drain", {"ctl", "drain", member.name}); });
    testbed.send_signal(member.name, SIGKILL);
    testbed.verify_logs();
    return metrics;
  });
}

Measurement measure_repair(const RunOptions& options) {
  return measure_both_sizes([&](std::uint32_t scale) {
    Testbed testbed(make_one_group_layout(), options);
    testbed.connect_terminals(options.connection_count);
    testbed.send_signal(kMemberName, SIGSTOP);
    fill_log(testbed, scale, options);
    testbed.send_signal(kMemberName, SIGCONT);
    const Metric catch_up = time_replication("catch_up", testbed);
    testbed.send_signal(kMemberName, SIGKILL);
    testbed.restart_node(kMemberName);
    return std::vector{time_replication("repair", testbed), catch_up,
                       Metric{"log_size", static_cast<double>(testbed.get_sent_order_count()), "orders"}};
  });
}

Measurement measure_feed(const RunOptions& options) {
  return measure_both_sizes([&](std::uint32_t scale) {
    Testbed testbed(make_one_group_layout(), options);
    testbed.connect_terminals(options.connection_count);
    fill_log(testbed, scale, options);
    const auto time_log = [&](const std::string& name, std::vector<std::string> arguments) {
      arguments.insert(arguments.begin(),
                       {options.hst_program, "log", "--cluster", testbed.get_cluster().path});
      return time_command(name, {arguments});
    };
    const Metric print = time_log("print", {});
    const Metric print_account = time_log("print_account", {"--account", get_account_name(0)});

    const TimePoint start_time = read_clock();
    FeedConsumer consumer(testbed.get_cluster());
    consumer.read_orders(testbed.get_sent_order_count());
    const Metric catch_up = make_elapsed_metric("catch_up", start_time);

    const Load load{std::min<Duration>(options.duration, 2s),
                    compute_skewed_rates(options.connection_count, scale * kVenueGatewayRate)};
    const LatencyHistogram latency = consumer.measure_latency(testbed.start_load(load) + load.duration);
    testbed.finish_load();
    consumer.read_orders(testbed.get_sent_order_count());
    return std::vector{catch_up, print, print_account,
                       Metric{"p50_latency", get_percentile_ms(latency, 0.5), "ms"},
                       Metric{"p99_latency", get_p99_ms(latency), "ms"}};
  });
}

}  // namespace hst::bench
