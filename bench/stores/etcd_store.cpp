// Three etcd members under the load of `etcdctl check perf`. Their own metrics count and time the writes.
#include <fmt/core.h>

#include <thread>

#include "bench/stores/external_store.h"
#include "hst/event_loop.h"
#include "support/units.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

class EtcdStore final : public ExternalStore {
 public:
  explicit EtcdStore(Duration failure_timeout) {
    const std::array peer_ports = reserve_ports();
    std::string cluster;
    for (const int port : peer_ports) cluster += fmt::format(",{0}=http://127.0.0.1:{0}", port);
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      start_member(fmt::format(
          "etcd --name {0} --listen-peer-urls http://127.0.0.1:{0} --initial-advertise-peer-urls "
          "http://127.0.0.1:{0} "
          "--listen-client-urls {1} --advertise-client-urls {1} --initial-cluster {2} --election-timeout {3} "
          "--heartbeat-interval {4} --metrics extensive --logger zap --log-level error",
          peer_ports[index], get_url(index), cluster.substr(1), failure_timeout / 1ms,
          failure_timeout / 10ms));
    }
    for (std::size_t index = 0; index < kMemberCount; ++index) wait_until([&] { return try_write(index); });
  }

  // The tool has fixed loads: `s` is 150 writes/s, which do not overlap, and `xl` is 1,000 clients with at
  // most 15,000 writes/s. Two instances run together, so that this limit is not the result.
  WriteRates run_benchmark(std::uint32_t client_count, Duration duration) override {
    const std::size_t leader = find_leader().value();
    std::vector<std::unique_ptr<ChildProcess>> tools(client_count == 1 ? 1 : 2);
    for (std::size_t index = 0; index < tools.size(); ++index) {
      tools[index] =
          start_command(fmt::format("etcdctl --endpoints {} check perf --load {} --prefix /{}-{}/",
                                    get_url(leader), client_count == 1 ? "s" : "xl", client_count, index));
    }
    std::this_thread::sleep_for(2s);  // The clients connect.
    const Counters before = read_counters(leader);
    std::this_thread::sleep_for(duration);
    const Counters after = read_counters(leader);
    const double count = after.write_count - before.write_count;
    if (count == 0) throw std::runtime_error("`etcdctl check perf` wrote nothing");
    return {count / to_seconds(after.time - before.time),
            count / to_seconds(after.cpu_time - before.cpu_time),
            from_seconds((after.total_latency_seconds - before.total_latency_seconds) / count)};
  }

 private:
  struct Counters {
    TimePoint time;
    Duration cpu_time;
    double write_count;
    double total_latency_seconds;
  };

  std::optional<std::size_t> find_leader() override {
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      if (find_number(read_metrics(index), "\netcd_server_is_leader ") == 1) return index;
    }
    return std::nullopt;
  }

  // A member drops a write that it has forwarded to a dead leader, so the timeout is short.
  bool try_write(std::size_t member_index) override {
    return run_command(fmt::format(R"(curl -s --noproxy * -m 0.015 -d {{"key":"cHJvYmU="}} {}/v3/kv/put)",
                                   get_url(member_index)))
               .find("revision") != std::string::npos;
  }

  Counters read_counters(std::size_t member_index) const {
    const std::string metrics = read_metrics(member_index);
    const auto find_put_metric = [&](std::string_view suffix) {
      return find_number(metrics, fmt::format(R"(grpc_server_handling_seconds_{}{{grpc_method="Put",)"
                                              R"(grpc_service="etcdserverpb.KV",grpc_type="unary"}} )",
                                              suffix));
    };
    return {read_clock(), read_member_cpu_time(), find_put_metric("count"), find_put_metric("sum")};
  }

  std::string get_url(std::size_t member_index) const {
    return fmt::format("http://127.0.0.1:{}", client_ports_[member_index]);
  }
  std::string read_metrics(std::size_t member_index) const {
    return run_command(fmt::format("curl -s --noproxy * {}/metrics", get_url(member_index)));
  }

  std::array<int, kMemberCount> client_ports_ = reserve_ports();
};

}  // namespace

std::unique_ptr<ExternalStore> start_etcd(Duration failure_timeout) {
  const bool is_installed = is_program_installed("etcd") && is_program_installed("etcdctl");
  return is_installed ? std::make_unique<EtcdStore>(failure_timeout) : nullptr;
}

}  // namespace hst::bench
