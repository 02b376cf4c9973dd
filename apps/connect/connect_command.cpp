#include "apps/connect/connect_command.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fcntl.h>

#include <csignal>
#include <cstring>

#include "apps/connect/bridge_listener.h"
#include "apps/connect/standard_streams.h"
#include "hst/cluster_credentials.h"
#include "support/errors.h"
#include "support/files.h"
#include "support/line_writer.h"
#include "support/logging.h"
#include "support/signal_watcher.h"

namespace hst {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::hours kTokenValidity{1};
constexpr std::chrono::milliseconds kSignalPollInterval{50};
constexpr std::chrono::seconds kDefaultFailoverTimeout{1};
constexpr const char* kDetails =
    R"(The end of stdin half-closes the connection. Exit status 0 means that both directions completed.
After a failure, the last line of stderr has these offsets, counted in stdin bytes:
  saved_offset   the venue has at least this many bytes
  sent_offset    it has at most this many
  final_offset   it has exactly this many, so resend with --input-offset; or "unknown"
With --resume, each resume prints a line with "resumed" and its final_offset, and both streams continue.

Examples:
  echo hello | hst connect --cluster demo/cluster.toml --account alice
  hst connect --cluster demo/cluster.toml --token-file alice.token --listen 127.0.0.1:9878)";

struct ConnectArguments {
  std::filesystem::path cluster_path;
  std::string account;
  std::filesystem::path token_path;
  std::vector<SocketAddress> logon_addresses;
  std::optional<SocketAddress> listen_address;
  bool allows_other_users = false;
  bool allows_remote_peers = false;
  std::optional<Duration> final_offset_timeout;
  bool should_resume = false;
  std::optional<Duration> failover_timeout;
  std::uint64_t input_offset = 0;
};

void set_termination_signal_mask(int operation) {
  sigset_t signals{};
  for (const int signal : get_termination_signals()) sigaddset(&signals, signal);
  pthread_sigmask(operation, &signals, nullptr);
}

// The first termination signal calls `abort_connections`. A further SIGINT or SIGTERM stops the loop, which
// ends the wait for the final offsets. After destruction the signals are blocked, so that they cannot replace
// the exit status.
class TerminationHandler {
 public:
  TerminationHandler(EventLoop& loop, const std::function<void(const Reason& reason)>& abort_connections)
      : watcher_(loop, get_termination_signals(), [this, &loop, abort_connections](int signal) {
          if (is_duplicate(signal)) return;
          if (++signal_count_ > 1) return loop.stop();
          first_signal_ = signal;
          first_signal_time_ = read_clock();
          abort_connections({signal == SIGHUP ? ReasonCode::kUnspecified : ReasonCode::kShuttingDown,
                             fmt::format("the client received SIG{}", sigabbrev_np(signal))});
        }) {
    set_termination_signal_mask(SIG_UNBLOCK);
  }
  ~TerminationHandler() { set_termination_signal_mask(SIG_BLOCK); }

  int get_signal_count() const { return signal_count_; }

 private:
  // timeout(1) signals both its child and its process group. When a terminal closes, both the shell and the
  // kernel may send SIGHUP.
  bool is_duplicate(int signal) const {
    constexpr Duration kMaxDuplicateDelay = 250ms;
    if (signal == SIGHUP) return signal_count_ > 0;
    return signal == first_signal_ && read_clock() - first_signal_time_ < kMaxDuplicateDelay;
  }

  int signal_count_ = 0;
  int first_signal_ = 0;
  TimePoint first_signal_time_;
  SignalWatcher watcher_;
};

int run_on_standard_streams(VenueClient& client) {
  EventLoop& loop = client.get_loop();
  std::function<void(const std::string&)> abort_bridge;
  std::signal(SIGXFSZ, SIG_IGN);           // A write beyond RLIMIT_FSIZE then fails like any other.
  set_termination_signal_mask(SIG_BLOCK);  // The threads of `streams` inherit the mask.
  StandardStreams streams(client.get_logon_options().initial_offset.get_value(),
                          [&](const std::string& error) { loop.post([&, error] { abort_bridge(error); }); });
  // Stderr may share a blocked pipe or terminal with stdout, and the loop must keep running.
  std::optional<LineWriter> error_writer{OwnedDescriptor{fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0)}};
  const auto print_line = [&](const std::string& text) {
    if (error_writer) error_writer->write_line("hst connect: " + text);
  };
  bool has_bridge_ended = false;
  Bridge bridge(client, streams.take_socket(),
                {print_line, [&](const BridgeResult&) { loop.stop(); }, [&] { has_bridge_ended = true; }});
  abort_bridge = [&](const std::string& reason) { bridge.abort(reason); };
  const TerminationHandler termination(loop, [&](const Reason& reason) { bridge.abort(reason); });
  loop.run();
  client.flush_packets();

  BridgeResult result = bridge.get_result();
  const auto report_first_failure = [&](const std::optional<std::string>& failure) {
    if (result.failure || !failure) return;
    result.failure = failure;
    set_log_level(LogLevel::kOff);  // The offsets must be the last line of stderr.
    error_writer.reset();
    // fmt::print would throw on a write error.
    std::fprintf(stderr, "hst connect: %s\n", format_failure(result).c_str());
  };
  report_first_failure(std::exchange(result.failure, std::nullopt));
  const int earlier_signal_count = termination.get_signal_count();
  while (!streams.wait_for_output(has_bridge_ended ? kSignalPollInterval : 0ms)) {
    loop.run_once(read_clock() + (has_bridge_ended ? 0ms : kSignalPollInterval));
    if (termination.get_signal_count() == earlier_signal_count) continue;
    report_first_failure("the client received a signal before stdout took every byte");
    std::_Exit(kExitFailure);  // The output thread cannot be joined while it is blocked.
  }
  report_first_failure(streams.take_output_error());
  error_writer.reset();  // Its thread does not block the termination signals.
  return result.failure ? kExitFailure : kExitSuccess;
}

int run_listener(VenueClient& client, const SocketAddress& address, bool allows_other_users) {
  BridgeListener listener(client, address, allows_other_users);
  const TerminationHandler termination(client.get_loop(),
                                       [&](const Reason& reason) { listener.shut_down(reason); });
  fmt::print("listening on {}\n", to_string(listener.get_local_address()));
  std::fflush(stdout);
  client.get_loop().run();
  client.flush_packets();
  listener.abandon_bridges();
  return kExitSuccess;
}

// Returns the first line. Other whitespace stays, because an account name may end in a space.
std::string read_token_file(const std::filesystem::path& path) {
  const std::string content = read_file(path, kMaxLogonRequestSize - kLogonHeaderSize);
  const auto text = absl::StripLeadingAsciiWhitespace(absl::StripPrefix(content, "\xEF\xBB\xBF"));
  return std::string{text.substr(0, text.find_first_of("\r\n"))};
}

void validate_arguments(const ConnectArguments& options) {
  if (options.failover_timeout && !options.should_resume)
    throw_invalid_input("--failover-timeout requires --resume");
  if (options.failover_timeout == Duration::zero())
    throw_invalid_input("--failover-timeout must be positive");
  if (options.input_offset > 0 && options.listen_address)
    throw_invalid_input("--input-offset applies to stdin, not to --listen");
  if (options.account.empty() == options.token_path.empty())
    throw_invalid_input("exactly one of --account and --token-file is required");
  if (options.listen_address && !options.listen_address->is_loopback() && !options.allows_remote_peers) {
    throw_invalid_input(
        "--listen {} would let every host that can reach it trade as this account, unencrypted; use a "
        "loopback address, or add --allow-remote-peers",
        to_string(*options.listen_address));
  }
}

int run_connect(const ConnectArguments& options) {
  validate_arguments(options);
  ClusterConfig cluster = load_cluster_file(options.cluster_path);
  if (options.final_offset_timeout)
    cluster.settings.endpoint.final_offset_timeout = *options.final_offset_timeout;
  LogonOptions logon_options{.initial_offset = StreamOffset{options.input_offset}};
  for (const SocketAddress& address : options.logon_addresses) logon_options.servers.push_back({{}, address});
  if (options.should_resume)
    logon_options.failover_timeout = options.failover_timeout.value_or(kDefaultFailoverTimeout);
  EventLoop loop;
  VenueClient client(loop, cluster, logon_options, [&] {
    return options.token_path.empty() ? issue_token(cluster, options.account, kTokenValidity)
                                      : read_token_file(options.token_path);
  });
  if (!options.listen_address) return run_on_standard_streams(client);
  return run_listener(client, *options.listen_address,
                      options.allows_other_users || options.allows_remote_peers);
}

}  // namespace

Command make_connect_command() {
  const auto options = std::make_shared<ConnectArguments>();
  const auto parse_listen_address = [options](const std::string& text) {
    options->listen_address = resolve_address(text);
  };
  const auto parse_logon_address = [options](const std::string& text) {
    options->logon_addresses = resolve_addresses(text);
  };
  // An empty or "unknown" final offset must not start at 0.
  const auto parse_input_offset = [options](const std::string& text) {
    if (!absl::SimpleAtoi(text, &options->input_offset))
      throw_invalid_input("{:?} is not a number of bytes", text);
  };
  return {
      .name = "connect",
      .summary = "Carry stdin and stdout, or local TCP connections, to an account's gateway",
      .details = kDetails,
      .options =
          {{"--cluster", &options->cluster_path, "Cluster file", Presence::kRequired},
           {"--account", &options->account, "Account to log on as; needs the signing key"},
           {"--token-file", &options->token_path, "Log on with this token from \"hst token\" instead"},
           {"--logon-address", parse_logon_address,
            "Log on at this HOST:PORT, such as a load balancer, and accept any node of the cluster there"},
           {"--listen", parse_listen_address,
            "Carry each TCP connection to this HOST:PORT instead of stdin and stdout"},
           {"--allow-other-users", &options->allows_other_users,
            "Let every local user trade as this account through --listen"},
           {"--allow-remote-peers", &options->allows_remote_peers,
            "Let --listen use an address that is not loopback; implies --allow-other-users"},
           {"--resume", &options->should_resume,
            "After losing the gateway, continue both streams at another node"},
           {"--failover-timeout", &options->failover_timeout,
            "With --resume: the silence after which the gateway counts as lost (default: 1s)"},
           {"--input-offset", parse_input_offset,
            "Skip this many bytes of stdin, and still count them in the reported offsets"},
           {"--final-offset-timeout", &options->final_offset_timeout,
            "How long to ask for the final offset after a failure (default: the cluster file's "
            "setting, or 60s)"}},
      .run = [options] { return run_connect(*options); }};
}

}  // namespace hst
