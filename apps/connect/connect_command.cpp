#include "apps/connect/connect_command.h"

#include <absl/strings/strip.h>

#include <cstring>

#include "apps/cluster/cluster_credentials.h"
#include "apps/common/errors.h"
#include "apps/common/files.h"
#include "apps/common/logging.h"
#include "apps/common/signal_watcher.h"
#include "apps/connect/bridge_listener.h"
#include "apps/connect/standard_streams.h"
#include "apps/venue/messages.h"

namespace hst {
namespace {

constexpr std::chrono::hours kTokenValidity{1};
constexpr const char* kDetails =
    R"(The end of stdin half-closes the connection. Exit status 0 means that both directions completed.
After a failure, the last line of stderr has these offsets, counted in stdin bytes:
  saved_offset   the venue has at least this many bytes
  sent_offset    it has at most this many
  final_offset   it has exactly this many, so resend from here; or "unknown"

Examples:
  echo hello | hst connect --cluster demo/cluster.toml --account alice
  hst connect --cluster demo/cluster.toml --token-file alice.token --listen 127.0.0.1:9878)";

struct ConnectOptions {
  std::filesystem::path cluster_path;
  std::string account;
  std::filesystem::path token_path;
  std::optional<SocketAddress> listen_address;
  std::optional<Duration> final_offset_timeout;
};

// The first SIGINT or SIGTERM calls `abort_connections`. The second stops the wait for their final offsets.
void run_with_signals(EventLoop& loop,
                      const std::function<void(const std::string& reason)>& abort_connections) {
  bool is_aborted = false;
  const SignalWatcher watcher(loop, {SIGINT, SIGTERM}, [&](int signal) {
    if (std::exchange(is_aborted, true)) {
      loop.stop();
    } else {
      abort_connections(fmt::format("the client received SIG{}", sigabbrev_np(signal)));
    }
  });
  loop.run();
}

int run_on_standard_streams(VenueClient& client) {
  EventLoop& loop = client.get_loop();
  std::function<void(const std::string&)> abort_bridge;
  StandardStreams streams([&](const std::string& error) { loop.post([&, error] { abort_bridge(error); }); });
  Bridge bridge(client, streams.take_socket(), [&](const BridgeResult&) { loop.stop(); });
  abort_bridge = [&](const std::string& reason) { bridge.abort(reason); };
  run_with_signals(loop, abort_bridge);
  client.flush_packets();

  BridgeResult result = bridge.get_result();
  if (!result.failure) result.failure = streams.wait_for_output();
  if (!result.failure) return kExitSuccess;
  fmt::print(stderr, "hst connect: {}\n", format_failure(result));
  return kExitFailure;
}

int run_listener(VenueClient& client, const SocketAddress& address) {
  BridgeListener listener(client, address);
  const std::string address_text = to_string(listener.get_local_address());
  if (!address_text.starts_with("127.") && !address_text.starts_with("[::1]")) {
    log_warning("every host that can reach this address can use the account, unencrypted",
                {{"address", address_text}});
  }
  client.get_loop().post([&] {  // Runs once signals are handled.
    fmt::print("listening on {}\n", address_text);
    std::fflush(stdout);
  });
  run_with_signals(client.get_loop(), [&](const std::string& reason) { listener.shut_down(reason); });
  client.flush_packets();
  return kExitSuccess;
}

// Returns the first line. Other whitespace stays, because an account name may end in a space.
std::string read_token_file(const std::filesystem::path& path) {
  const std::string content = read_file(path, venue::kMaxLogonSize - venue::kHeaderSize);
  const auto text = absl::StripLeadingAsciiWhitespace(absl::StripPrefix(content, "\xEF\xBB\xBF"));
  return std::string{text.substr(0, text.find_first_of("\r\n"))};
}

int run_connect(const ConnectOptions& options) {
  if (options.account.empty() == options.token_path.empty())
    throw_invalid_input("exactly one of --account and --token-file is required");
  ClusterConfig cluster = load_cluster_file(options.cluster_path);
  if (options.final_offset_timeout)
    cluster.settings.endpoint.final_offset_timeout = *options.final_offset_timeout;
  EventLoop loop;
  VenueClient client(loop, cluster, [&] {
    return options.token_path.empty() ? issue_token(cluster, options.account, kTokenValidity)
                                      : read_token_file(options.token_path);
  });
  return options.listen_address ? run_listener(client, *options.listen_address)
                                : run_on_standard_streams(client);
}

}  // namespace

Command make_connect_command() {
  const auto options = std::make_shared<ConnectOptions>();
  const auto parse_listen_address = [options](const std::string& text) {
    options->listen_address = resolve_address(text);
  };
  return {
      .name = "connect",
      .summary = "Carry stdin and stdout, or local TCP connections, to an account's gateway",
      .details = kDetails,
      .options = {{"--cluster", &options->cluster_path, "Cluster file", Presence::kRequired},
                  {"--account", &options->account, "Account to log on as; needs the signing key"},
                  {"--token-file", &options->token_path, "Log on with this token from \"hst token\" instead"},
                  {"--listen", parse_listen_address,
                   "Carry each TCP connection to this HOST:PORT instead of stdin and stdout"},
                  {"--final-offset-timeout", &options->final_offset_timeout,
                   "How long to ask for the final offset after a failure (default: the cluster file's "
                   "setting, or 60s)"}},
      .run = [options] { return run_connect(*options); }};
}

}  // namespace hst
