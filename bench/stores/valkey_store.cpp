// A Valkey primary and two replicas that sync every write, with three Sentinels. Requires Valkey 9.1, whose
// valkey-benchmark can send WAITAOF after each SET for a given duration.
#include <fmt/core.h>

#include "bench/stores/external_store.h"
#include "bench/transports/sockets.h"
#include "hst/event_loop.h"
#include "support/latency_histogram.h"
#include "support/units.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

// With 1,000 waiting clients, a write costs Valkey twice as much CPU time.
constexpr std::uint32_t kMaxValkeyClientCount = 200;

class ValkeyStore final : public ExternalStore {
 public:
  explicit ValkeyStore(Duration failure_timeout) {
    for (const int port : server_ports_) {
      const std::string role =
          port == server_ports_[0] ? "" : fmt::format("--replicaof 127.0.0.1 {}", server_ports_[0]);
      start_member(
          fmt::format("valkey-server --bind 127.0.0.1 --port {0} --appendonly yes --appendfsync always "
                      "--appenddirname {0} "
                      "--dbfilename {0}.rdb --save 86400 1 --auto-aof-rewrite-percentage 0 "
                      "--repl-diskless-sync-delay 0 "
                      "--hz 500 {1}",
                      port, role));
    }
    wait_until([&] { return write_key(0, /*replica_count=*/2); });
    for (const int port : sentinel_ports_) start_sentinel(port, failure_timeout);
    for (const int port : sentinel_ports_)
      wait_until([&] {
        return run_client(port, "info sentinel").find("slaves=2,sentinels=3") != std::string::npos;
      });
  }

  WriteRates run_benchmark(std::uint32_t client_count, Duration duration) override {
    const std::chrono::seconds whole_duration = std::chrono::ceil<std::chrono::seconds>(duration);
    // A replica reports a sync only when it is asked, or once a second. Without this additional client, which
    // keeps asking, all others would wait for that second.
    const std::unique_ptr<ChildProcess> poller = start_command(
        fmt::format("valkey-benchmark -p {} -c 1 -l -q -- incr poll ; wait 1 0", server_ports_[0]));
    if (client_count == 1) return {.latency = measure_median_latency(duration)};
    const double initial_count = count_writes();
    const Duration initial_cpu_time = read_member_cpu_time();
    run_command(
        fmt::format("valkey-benchmark -p {} -c {} --duration {} -d 161 -q -- "
                    "set key __data__ ; waitaof 1 1 0",
                    server_ports_[0], std::min(client_count, kMaxValkeyClientCount), whole_duration.count()));
    const Duration cpu_time = read_member_cpu_time() - initial_cpu_time;
    const double count = count_writes() - initial_count;
    if (count == 0)
      throw std::runtime_error("valkey-benchmark wrote nothing; it must be version 9.1 or later");
    return {count / to_seconds(whole_duration), count / to_seconds(cpu_time)};
  }

 private:
  std::optional<std::size_t> find_leader() override {
    for (std::size_t index = 0; index < kMemberCount; ++index) {
      if (run_client(server_ports_[index], "role").starts_with("master")) return index;
    }
    return std::nullopt;
  }

  bool try_write(std::size_t member_index) override { return write_key(member_index, /*replica_count=*/1); }

  // WAITAOF covers only the writes of its own connection, so one client sends both commands.
  bool write_key(std::size_t member_index, int replica_count) const {
    const std::string output = run_command(fmt::format("valkey-cli -p {}", server_ports_[member_index]),
                                           fmt::format("set probe 1\nwaitaof 1 {} 100\n", replica_count));
    return output == "OK\n1\n2\n" || output == fmt::format("OK\n1\n{}\n", replica_count);
  }

  // valkey-benchmark times only the first reply of a sequence.
  Duration measure_median_latency(Duration duration) const {
    constexpr std::string_view kReplyExample = "+OK\r\n*2\r\n:1\r\n:1\r\n";
    const std::string request = fmt::format("set key {}\r\nwaitaof 1 1 0\r\n", std::string(161, 'x'));
    const OwnedDescriptor socket = create_socket(SOCK_STREAM);
    connect_socket(socket, parse_address(fmt::format("127.0.0.1:{}", server_ports_[0])));
    LatencyHistogram latencies;
    std::string reply{kReplyExample};
    for (const TimePoint end_time = read_clock() + duration; read_clock() < end_time;) {
      const TimePoint start_time = read_clock();
      send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL);
      check_condition(recv(socket.get(), reply.data(), reply.size(), MSG_WAITALL) == std::ssize(reply) &&
                          reply.starts_with("+OK\r\n*2"),
                      "Valkey did not confirm a write");
      latencies.record(read_clock() - start_time);
    }
    return latencies.get_percentile(0.5).value();
  }

  void start_sentinel(int port, Duration failure_timeout) {
    const std::string file_name = fmt::format("sentinel-{}.conf", port);
    get_directory().write_file(file_name, fmt::format("bind 127.0.0.1\nport {}\n"
                                                      "sentinel monitor bench 127.0.0.1 {} 2\n"
                                                      "sentinel down-after-milliseconds bench {}\n"
                                                      "sentinel failover-timeout bench 1000\n",
                                                      port, server_ports_[0], failure_timeout / 1ms));
    sentinels_.push_back(start_command("valkey-server " + file_name + " --sentinel"));
  }

  std::string run_client(int port, std::string_view request) const {
    return run_command(fmt::format("valkey-cli -p {} {}", port, request));
  }

  double count_writes() const {
    return find_number(run_client(server_ports_[0], "info commandstats"), "cmdstat_set:calls=");
  }

  std::array<int, kMemberCount> server_ports_ = reserve_ports();
  std::array<int, kMemberCount> sentinel_ports_ = reserve_ports();
  std::vector<std::unique_ptr<ChildProcess>> sentinels_;
};

}  // namespace

std::unique_ptr<ExternalStore> start_valkey(Duration failure_timeout) {
  return is_program_installed("valkey-server") ? std::make_unique<ValkeyStore>(failure_timeout) : nullptr;
}

}  // namespace hst::bench
