#include "metadata/etcd_supervisor.h"

#include <fmt/format.h>

#include <condition_variable>
#include <csignal>

#include "metadata/etcd_connection.h"
#include "support/child_process.h"
#include "support/errors.h"
#include "support/files.h"
#include "support/logging.h"

namespace hst {
namespace {

constexpr std::chrono::milliseconds kExitPollInterval{200};
constexpr std::chrono::seconds kRestartDelay{1};
constexpr std::chrono::seconds kStopTimeout{1};
// See ChildProcess.
constexpr int kFirstSignalStatus = 128;

// Returns whether `stop` was requested within `timeout`.
bool sleep_unless_stopped(const std::stop_token& stop, Duration timeout) {
  std::mutex mutex;
  std::unique_lock lock{mutex};
  return std::condition_variable_any{}.wait_for(lock, stop, timeout, [&] { return stop.stop_requested(); });
}

const EtcdMember& get_own_member(const EtcdSupervisorConfig& config) {
  return *std::ranges::find(config.members, config.name, &EtcdMember::name);
}

// The members with which an empty data directory starts.
struct InitialCluster {
  std::vector<std::string> entries;  // "NAME=PEER_URL"
  bool is_new = false;
};

std::vector<std::string> make_etcd_arguments(const EtcdSupervisorConfig& config,
                                             const InitialCluster& cluster) {
  const EtcdMember& member = get_own_member(config);
  std::vector<std::string> arguments{
      "etcd", "--name=" + member.name, "--data-dir=" + config.data_directory.string(),
      "--listen-client-urls=https://" + to_string(config.client_listen_address),
      "--advertise-client-urls=" + member.client_url,
      "--listen-peer-urls=https://" + to_string(config.peer_listen_address),
      "--initial-advertise-peer-urls=" + member.peer_url,
      fmt::format("--initial-cluster={}", fmt::join(cluster.entries, ",")),
      fmt::format("--initial-cluster-state={}", cluster.is_new ? "new" : "existing"),
      // A standby's takeover includes an election if the leader was on the failed machine.
      "--heartbeat-interval=50", "--election-timeout=500", "--pre-vote",
      // Nobody reads history, and the default would keep all of it.
      "--auto-compaction-mode=revision", "--auto-compaction-retention=1000", "--snapshot-count=10000",
      "--logger=zap", "--log-level=error",
      // A machine's source address need not be the one in its certificate.
      "--experimental-peer-skip-client-san-verification"};
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.insert(arguments.end(), {prefix + "cert-file=" + config.identity_file.string(),
                                       prefix + "key-file=" + config.identity_file.string(),
                                       prefix + "trusted-ca-file=" + config.authority_file.string(),
                                       prefix + "client-cert-auth"});
  }
  return arguments;
}

bool has_quorum(EtcdConnection& connection) try {
  connection.post_request("/v3/kv/range", {{"key", encode_etcd_bytes("quorum")}});
  return true;
} catch (const std::exception&) {
  return false;
}

// Makes the cluster expect a member without data at this one's peer URL. Throws if it refuses, as it does
// until the other members have been connected for 5 s.
InitialCluster replace_own_member(EtcdConnection& connection, const EtcdSupervisorConfig& config) {
  const EtcdMember& own_member = get_own_member(config);
  const auto list_members = [&] {
    return connection.post_request("/v3/cluster/member/list", nlohmann::json::object()).at("members");
  };
  const auto is_own = [&](const nlohmann::json& member) {
    return member.at("peerURLs").at(0) == own_member.peer_url || member.value("name", "") == own_member.name;
  };
  bool is_expected = false;
  for (const nlohmann::json& member : list_members()) {
    if (!is_own(member)) continue;
    is_expected = !member.contains("clientURLs");  // A member publishes them when it first runs.
    if (is_expected) break;
    log_warning("replacing the etcd member, whose data is missing or unusable");
    connection.post_request("/v3/cluster/member/remove", {{"ID", member.at("ID")}});
  }
  remove_all(config.data_directory);
  if (!is_expected)
    connection.post_request("/v3/cluster/member/add",
                            {{"peerURLs", nlohmann::json::array({own_member.peer_url})}});
  InitialCluster cluster;
  for (const nlohmann::json& member : list_members()) {
    // A member that has not run has no name.
    const std::string name = is_own(member) ? own_member.name : member.value("name", member.value("ID", ""));
    cluster.entries.push_back(fmt::format("{}={}", name, member.at("peerURLs").at(0).get<std::string>()));
  }
  return cluster;
}

InitialCluster prepare_etcd_start(const EtcdSupervisorConfig& config, bool has_aborted) {
  if (has_aborted || !exists(config.data_directory / "member" / "wal")) {
    EtcdConfig other_members = make_etcd_client_config(config);
    other_members.endpoints.erase(other_members.endpoints.begin());
    EtcdConnection connection{other_members};
    if (has_quorum(connection)) return replace_own_member(connection, config);
  }
  // etcd ignores this if it has data, and exits if a running member knows that this one has had data.
  InitialCluster cluster{.is_new = true};
  for (const EtcdMember& member : config.members)
    cluster.entries.push_back(member.name + "=" + member.peer_url);
  return cluster;
}

// Returns the exit status, or nothing after `stop`.
std::optional<int> run_etcd(const std::vector<std::string>& arguments, const std::stop_token& stop) {
  ChildProcess process{{.arguments = arguments, .output_path = "/dev/null"}};
  while (!process.poll_exit()) {
    if (!sleep_unless_stopped(stop, kExitPollInterval)) continue;
    process.send_signal(SIGTERM);  // A leader then transfers its role.
    process.wait_for_exit(kStopTimeout);
    return std::nullopt;
  }
  return process.poll_exit();
}

void supervise_etcd(const std::stop_token& stop, const EtcdSupervisorConfig& config) {
  bool has_aborted = false;
  do {
    try {
      const std::optional<int> status =
          run_etcd(make_etcd_arguments(config, prepare_etcd_start(config, has_aborted)), stop);
      if (!status) return;
      log_error("etcd has exited; restarting it", {{"exit_status", *status}});
      // It aborts if its data is damaged, or lacks entries that it has acknowledged.
      has_aborted = *status < kFirstSignalStatus;
    } catch (const std::exception& error) {
      log_warning("cannot start etcd yet", {{"error", error.what()}});
    }
  } while (!sleep_unless_stopped(stop, kRestartDelay));
}

}  // namespace

EtcdConfig make_etcd_client_config(const EtcdSupervisorConfig& config) {
  EtcdConfig client{.endpoints = {get_own_member(config).client_url},
                    .authority_file = config.authority_file,
                    .certificate_file = config.identity_file,
                    .key_file = config.identity_file};
  for (const EtcdMember& member : config.members) {
    if (member.name != config.name) client.endpoints.push_back(member.client_url);
  }
  return client;
}

EtcdSupervisor::EtcdSupervisor(EtcdSupervisorConfig config) {
  for (const std::filesystem::path& path : {config.authority_file, config.identity_file}) read_file(path);
  try {
    ChildProcess{{.arguments = {"etcd", "--version"}, .output_path = "/dev/null"}}.wait_for_exit(
        kStopTimeout);
  } catch (const Error& error) {
    throw_invalid_input("{}; install etcd 3.4 or later, such as Debian's etcd-server", error.what());
  }
  thread_ = std::jthread(supervise_etcd, std::move(config));
}

}  // namespace hst
