// One client of each interface against the server API's echo application, with three copies of the log.
#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "bench/cases/command_timing.h"
#include "bench/transports/sockets.h"
#include "hst/cluster_credentials.h"
#include "hst/token.h"

namespace hst::bench {
namespace {

using namespace std::chrono_literals;

constexpr const char* kEchoAccount = "bench";
constexpr std::chrono::milliseconds kEchoFailoverTimeout = 100ms;
constexpr std::size_t kMeanOrderSize = 160;
// What a connection with 5,000 orders/s writes during a failover.
constexpr std::size_t kBurstSize = 625 * kMeanOrderSize;

std::vector<std::string> make_client_command(ClientInterface interface, const ClusterConfig& cluster,
                                             const RunOptions& options) {
  const std::filesystem::path build_directory = std::filesystem::path{get_program_path()}.parent_path();
  std::vector<std::string> command;
  switch (interface) {
    case ClientInterface::kConnect:
      return {options.hst_program, "connect",
              "--cluster",         cluster.path,
              "--account",         kEchoAccount,
              "--resume",          "--failover-timeout=" + format_duration(kEchoFailoverTimeout)};
    case ClientInterface::kCpp:
      command = {build_directory / "bench/bindings/bindings_cpp_pipe"};
      break;
    case ClientInterface::kC:
      command = {build_directory / "bench/bindings/bindings_c_pipe"};
      break;
    case ClientInterface::kPython:
      command = {"env", fmt::format("PYTHONPATH={}/python", HST_SOURCE_DIRECTORY),
                 "LD_LIBRARY_PATH=" + (build_directory / "src").string(), "python3",
                 fmt::format("{}/bench/bindings/python_pipe.py", HST_SOURCE_DIRECTORY)};
      break;
  }
  command.insert(command.end(), {cluster.credentials_directory / "authority.pem",
                                 to_string(cluster.get_node("admission-0").public_address),
                                 sign_token(load_token_keys(cluster).front(), kEchoAccount,
                                            std::chrono::system_clock::now() + 1h),
                                 std::to_string(kEchoFailoverTimeout.count())});
  return command;
}

// A process that sends its stdin to the cluster and writes the echo to its stdout.
class PipedClient {
 public:
  explicit PipedClient(const std::vector<std::string>& command)
      : process_({command, directory_.get_path() / "input", directory_.get_path() / "output"}) {}

  // Throws unless every byte of the echo is right.
  Duration time_echo(std::size_t size) {
    Bytes sent(size);
    venue::fill_payload({{}, venue::PayloadKind::kOrder, ++echo_count_}, sent, 0);
    Bytes received(size);
    const TimePoint start_time = read_clock();
    for (std::size_t sent_size = 0, received_size = 0; received_size < size;) {
      pollfd watches[] = {{output_.get(), POLLIN}, {input_.get(), POLLOUT}};
      check_condition(poll(watches, sent_size < size ? 2 : 1, /*timeout=*/60'000) > 0,
                      "an echo made no progress for 60 s");
      if (watches[1].revents != 0)
        sent_size += std::max<ssize_t>(0, write(input_.get(), &sent[sent_size], size - sent_size));
      if (watches[0].revents != 0)
        received_size +=
            std::max<ssize_t>(0, read(output_.get(), &received[received_size], size - received_size));
    }
    const Duration duration = read_clock() - start_time;
    check_condition(received == sent, "an echo differs from its input");
    return duration;
  }

  Metric time_median_echo(const std::string& name, std::size_t size, Duration duration) {
    const TimePoint end_time = read_clock() + duration;
    LatencyHistogram durations;
    do {
      durations.record(time_echo(size));
    } while (read_clock() < end_time);
    return {name, get_percentile_ms(durations, 0.5), "ms"};
  }

 private:
  OwnedDescriptor create_pipe(const char* name) const {
    const std::filesystem::path path = directory_.get_path() / name;
    if (mkfifo(path.c_str(), kSecretFileMode) != 0) throw_from_errno("cannot create a named pipe");
    OwnedDescriptor pipe = open_descriptor(path, O_RDWR | O_NONBLOCK);
    fcntl(pipe.get(), F_SETPIPE_SZ, 1 << 20);
    return pipe;
  }

  TemporaryDirectory directory_;
  OwnedDescriptor input_ = create_pipe("input");
  OwnedDescriptor output_ = create_pipe("output");
  ChildProcess process_;
  std::uint64_t echo_count_ = 0;
};

}  // namespace

Measurement measure_interface(ClientInterface interface, const RunOptions& options) {
  return measure_both_sizes([&](std::uint32_t scale) {
    Testbed testbed({.gateway_count = 3,
                     .admission_count = 1,
                     .is_log_enabled = true,
                     .pinned_node = "",
                     .application = "echo"},
                    options);
    const ClusterConfig& cluster = testbed.get_cluster();
    const TimePoint start_time = read_clock();
    PipedClient client(make_client_command(interface, cluster, options));
    client.time_echo(scale * kMeanOrderSize);
    const Metric first_echo = make_elapsed_metric("first_echo", start_time);
    time_command(
        "move", {{options.hst_program, "ctl", "--cluster", cluster.path, "move", kEchoAccount, "gateway-0"}});
    const Metric order = client.time_median_echo("order", scale * kMeanOrderSize, options.duration);
    const Metric burst = client.time_median_echo("burst", scale * kBurstSize, options.duration);
    testbed.send_signal("gateway-0", SIGSTOP);
    return std::vector{Metric{"resume", to_milliseconds(client.time_echo(scale * kBurstSize)), "ms"},
                       first_echo, order, burst};
  });
}

}  // namespace hst::bench
