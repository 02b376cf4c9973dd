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
constexpr std::chrono::milliseconds kRestartDelay{500};
constexpr std::chrono::seconds kStopTimeout{1};
constexpr std::chrono::seconds kIdentityCheckInterval{3};
constexpr char kTokenSeparator = '@';  // No name has it.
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

// With which an empty data directory starts. etcd ignores it if it has data.
struct InitialCluster {
  std::string own_name;
  std::vector<std::string> entries;  // "NAME=PEER_URL"
  std::string token;                 // Determines the IDs of a new cluster. Empty for an existing one.
};

// The names carry the token to the other members, because a cluster without a quorum admits nobody otherwise.
InitialCluster make_new_cluster(const EtcdSupervisorConfig& config, const std::string& token) {
  InitialCluster cluster{.own_name = config.name + kTokenSeparator + token, .token = token};
  for (const EtcdMember& member : config.members)
    cluster.entries.push_back(member.name + kTokenSeparator + token + "=" + member.peer_url);
  return cluster;
}

std::string generate_token() {
  std::array<std::uint8_t, sizeof(std::uint64_t)> bytes{};
  fill_random(bytes);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

// Both take a member in etcd's JSON.
bool is_own_member(const EtcdSupervisorConfig& config, const nlohmann::json& member) {
  return member.at("peerURLs").at(0) == get_own_member(config).peer_url ||
         member.value("name", "").starts_with(config.name + kTokenSeparator);
}
bool has_member_run(const nlohmann::json& member) { return member.contains("clientURLs"); }

// Returns nothing unless `members` has an entry for this member, and that has never run.
std::optional<InitialCluster> find_first_start(const EtcdSupervisorConfig& config,
                                               const nlohmann::json& members) {
  const auto own_entry = std::find_if(members.begin(), members.end(),
                                      [&](const auto& member) { return is_own_member(config, member); });
  if (own_entry == members.end() || has_member_run(*own_entry)) return std::nullopt;
  // Only a member of the first list has a name before it runs.
  if (const std::string name = own_entry->value("name", ""); !name.empty())
    return make_new_cluster(config, name.substr(name.rfind(kTokenSeparator) + 1));
  InitialCluster cluster{.own_name = config.name + kTokenSeparator};
  for (const nlohmann::json& member : members) {
    const std::string name =
        &member == &*own_entry ? cluster.own_name : std::to_string(cluster.entries.size());
    cluster.entries.push_back(fmt::format("{}={}", name, member.at("peerURLs").at(0).get<std::string>()));
  }
  return cluster;
}

std::vector<std::string> make_etcd_arguments(const EtcdSupervisorConfig& config,
                                             const InitialCluster& cluster) {
  const EtcdMember& member = get_own_member(config);
  std::vector<std::string> arguments{
      "etcd", "--name=" + cluster.own_name, "--data-dir=" + config.data_directory.string(),
      "--listen-client-urls=https://" + to_string(config.client_listen_address),
      "--advertise-client-urls=" + member.client_url,
      "--listen-peer-urls=https://" + to_string(config.peer_listen_address),
      "--initial-advertise-peer-urls=" + member.peer_url,
      fmt::format("--initial-cluster={}", fmt::join(cluster.entries, ",")),
      fmt::format("--initial-cluster-state={}", cluster.token.empty() ? "existing" : "new"),
      "--initial-cluster-token=" + cluster.token,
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

EtcdConnection connect_to_other_members(const EtcdSupervisorConfig& config) {
  EtcdConfig client = make_etcd_client_config(config);
  client.endpoints.erase(client.endpoints.begin());
  return EtcdConnection{client};
}

// Returns nothing unless a linearizable read succeeds.
std::optional<std::uint64_t> query_cluster_id(EtcdConnection& connection) try {
  const nlohmann::json response =
      connection.post_request("/v3/kv/range", {{"key", encode_etcd_bytes("quorum")}});
  return std::stoull(response.at("header").at("cluster_id").get<std::string>());
} catch (const std::exception&) {
  return std::nullopt;
}

bool is_in_other_cluster(const EtcdSupervisorConfig& config) {
  EtcdConnection connection = connect_to_other_members(config);
  const std::optional<std::uint64_t> cluster_id = query_cluster_id(connection);
  if (!cluster_id) return false;
  const auto own_view = query_etcd_peer(make_etcd_client_config(config), get_own_member(config).peer_url);
  return own_view && own_view->cluster_id != cluster_id;
}

// Throws if etcd refuses, as it does until the other members have been connected for 5 s.
InitialCluster replace_own_member(EtcdConnection& connection, const EtcdSupervisorConfig& config) {
  const auto list_members = [&] {
    return connection.post_request("/v3/cluster/member/list", nlohmann::json::object()).at("members");
  };
  const nlohmann::json members = list_members();
  if (const auto cluster = find_first_start(config, members)) return *cluster;
  for (const nlohmann::json& member : members) {
    if (is_own_member(config, member))
      connection.post_request("/v3/cluster/member/remove", {{"ID", member.at("ID")}});
  }
  connection.post_request("/v3/cluster/member/add",
                          {{"peerURLs", nlohmann::json::array({get_own_member(config).peer_url})}});
  log_warning("replaced the etcd member, whose data was missing or unusable");
  return find_first_start(config, list_members()).value();
}

// For an empty member while the others have no quorum.
InitialCluster join_or_create_cluster(const EtcdSupervisorConfig& config) {
  bool has_answer = false;
  for (const EtcdMember& member : config.members) {
    const auto view = member.name == config.name
                          ? std::nullopt
                          : query_etcd_peer(make_etcd_client_config(config), member.peer_url);
    if (!view) continue;
    if (const auto cluster = find_first_start(config, view->members)) return *cluster;
    has_answer = true;
  }
  if (has_answer) {
    throw Error(
        ErrorKind::kSystem,
        "this member has lost its data, and the others have no quorum; start them, or if their data is "
        "lost too, delete every controller's data_directory");
  }
  if (config.name != config.members.front().name)
    throw Error(ErrorKind::kSystem,
                config.members.front().name + " must run, because it creates the cluster");
  return make_new_cluster(config, generate_token());
}

InitialCluster prepare_etcd_start(const EtcdSupervisorConfig& config, bool is_data_suspect) {
  const bool is_empty = !exists(config.data_directory / "member" / "wal");
  if (is_empty || is_data_suspect) {
    EtcdConnection connection = connect_to_other_members(config);
    if (query_cluster_id(connection)) {
      InitialCluster cluster = replace_own_member(connection, config);
      remove_all(config.data_directory);
      return cluster;
    }
  }
  return is_empty ? join_or_create_cluster(config) : make_new_cluster(config, generate_token());
}

// Runs etcd until it exits, is in another cluster, or `stop` is requested. Returns whether its data is
// suspect.
bool run_etcd(const EtcdSupervisorConfig& config, const InitialCluster& cluster,
              const std::stop_token& stop) {
  ChildProcess process{{.arguments = make_etcd_arguments(config, cluster), .output_path = "/dev/null"}};
  for (auto check_time = std::chrono::steady_clock::now(); !process.poll_exit();) {
    if (sleep_unless_stopped(stop, kExitPollInterval)) {
      process.send_signal(SIGTERM);  // A leader then transfers its role.
      process.wait_for_exit(kStopTimeout);
      return false;
    }
    if (std::chrono::steady_clock::now() < check_time + kIdentityCheckInterval) continue;
    if (is_in_other_cluster(config)) return true;
    check_time = std::chrono::steady_clock::now();
  }
  const int status = process.poll_exit().value();
  log_error("etcd has exited; restarting it", {{"exit_status", status}});
  // It aborts if its data is damaged, or lacks entries that it has acknowledged.
  return status < kFirstSignalStatus;
}

void supervise_etcd(const std::stop_token& stop, const EtcdSupervisorConfig& config) {
  bool is_data_suspect = false;
  std::string last_error;
  do {
    try {
      is_data_suspect = run_etcd(config, prepare_etcd_start(config, is_data_suspect), stop);
      last_error.clear();
    } catch (const std::exception& error) {
      if (std::exchange(last_error, error.what()) != error.what())
        log_warning("cannot start etcd yet", {{"reason", last_error}});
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
