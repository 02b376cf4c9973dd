#include "loadtest/runner/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "hst/cluster_credentials.h"
#include "hst/controller_store.h"
#include "support/errors.h"
#include "support/logging.h"

namespace hst::runner {
namespace {

namespace fs = std::filesystem;

// Its presence shows that the entries below belong to `hst run`.
constexpr const char* kLockFile = "run.lock";
// Written last. It identifies a run on several hosts.
constexpr const char* kIdentityFile = "run.identity";
constexpr const char* kScenarioFile = "run.toml";
constexpr const char* kClusterFile = "cluster.toml";
constexpr const char* kCloneClusterFile = "clone-cluster.toml";
constexpr const char* kCredentials = "run-credentials";
constexpr const char* kProcessLogs = "process-logs";
constexpr const char* kNodeResults = "node-results";
constexpr const char* kLogArchives = "log-archives";
constexpr const char* kLogSnapshots = "log-snapshots";
constexpr const char* kArchivePrefix = "event-";
constexpr std::array kEntries{kIdentityFile, kScenarioFile,    kClusterFile, kCloneClusterFile,
                              kProcessLogs,  kNodeResults,     kLogArchives, kLogSnapshots,
                              kCredentials,  "directory.toml", "logs"};

std::string format_identity(const RunConfig& config) {
  return fmt::format("start_unix_ns={} host_index={} host_count={} seed={}\n",
                     config.coordination->start_time.time_since_epoch().count(), config.plan.host_index,
                     config.plan.host_count, config.scenario.seed);
}

void remove_results(const fs::path& output_directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(output_directory)) {
    const std::string name = entry.path().filename();
    const bool is_result =
        (name.starts_with("machine-") || name.starts_with("terminals-") || name.starts_with("logs-")) &&
        (name.ends_with(".result") || name.ends_with(".history") || name.ends_with(".start"));
    if (is_result || name == "report.json" || name == "report.html") fs::remove(entry);
  }
}

std::vector<ClusterNode> make_clones(std::vector<ClusterNode> nodes) {
  for (ClusterNode& node : nodes) {
    node.listen_address = scenario::get_clone_address(node.listen_address);
    if (auto& address = node.controller_link_address) address = scenario::get_clone_address(*address);
    node.log_directory += "-clone";
  }
  return nodes;
}

}  // namespace

DataDirectory::DataDirectory(const RunConfig& config) : path_(fs::absolute(config.data_directory)) {
  acquire_lock();
  fs::create_directories(config.output_directory);
  is_resumed_ = config.coordination && fs::exists(path_ / kIdentityFile) &&
                read_file(path_ / kIdentityFile) == format_identity(config) &&
                read_file(get_scenario_file()) == config.scenario_text;
  if (is_resumed_) {
    log_info("resuming the run on the existing delivery logs", {{"data_directory", path_.string()}});
  } else if (config.coordination && config.coordination->start_time < std::chrono::system_clock::now()) {
    throw_invalid_input(
        "--start-time has passed, and {} has no run with this start time, scenario and seed to resume",
        path_.string());
  } else {
    for (const char* entry : kEntries) fs::remove_all(path_ / entry);
    remove_results(config.output_directory);
    write_file_atomically(get_scenario_file(), config.scenario_text);
  }
  for (const char* directory : {kProcessLogs, kNodeResults, kLogSnapshots})
    fs::create_directories(path_ / directory);
  create_cluster(config);
  if (config.coordination) write_file_atomically(path_ / kIdentityFile, format_identity(config));
}

void DataDirectory::acquire_lock() {
  fs::create_directories(path_);
  for (const char* entry : kEntries) {
    if (fs::exists(path_ / entry) && !fs::exists(path_ / kLockFile)) {
      throw_invalid_input("the run would replace {}, which no earlier run created; choose another directory",
                          (path_ / entry).string());
    }
  }
  lock_ = open_descriptor(path_ / kLockFile, O_WRONLY | O_CREAT);
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) == 0) return;
  if (errno != EWOULDBLOCK) throw_from_errno("cannot lock " + path_.string());
  throw_invalid_input("another run is using {}; choose another --output-directory or --data-directory",
                      path_.string());
}

void DataDirectory::create_cluster(const RunConfig& config) {
  const auto write_cluster = [&](const char* name, const std::vector<ClusterNode>& nodes) {
    return write_cluster_file(
        path_ / name, nodes, config.scenario.node_settings + config.scenario.application_settings,
        config.coordination ? fs::absolute(config.coordination->credentials_directory) : kCredentials,
        config.plan.controllers);
  };
  cluster_ = write_cluster(kClusterFile, config.plan.cluster_nodes);
  for (const ClusterEdge& edge : config.plan.edges) cluster_ = add_cluster_edge(cluster_.path, edge);
  if (config.scenario.has_clone())
    clone_cluster_ = write_cluster(kCloneClusterFile, make_clones(config.plan.cluster_nodes));
  if (config.coordination) {
    // These throw if their file is missing. A host must not create its own authority or token keys.
    load_terminal_credentials(cluster_);
    load_token_keys(cluster_);
    if (!cluster_.edges.empty()) load_resume_keys(cluster_);
    if (cluster_.runs_etcd_members() && !fs::exists(get_etcd_authority_path(cluster_))) {
      throw_invalid_input(
          "controller_count={} needs {}; create the credentials with \"hst init --hosts\" and at least three "
          "hosts",
          cluster_.controllers.size(), get_etcd_authority_path(cluster_).string());
    }
  }
  ClusterConfig local_cluster = cluster_;
  local_cluster.nodes.clear();
  for (const NodeIndex node : config.plan.local_nodes) local_cluster.nodes.push_back(cluster_.nodes[node]);
  if (config.plan.local_controllers.empty()) local_cluster.controllers.clear();
  create_missing_credentials(local_cluster);
  if (!is_resumed_ && !local_cluster.controllers.empty()) create_controller_store(cluster_);
}

void DataDirectory::sync_node_results() const {
  for (const fs::directory_entry& entry : fs::directory_iterator(path_ / kNodeResults)) {
    if (fdatasync(open_descriptor(entry, O_RDONLY).get()) != 0)
      throw_from_errno("cannot sync " + entry.path().string());
  }
}

fs::path DataDirectory::get_scenario_file() const { return path_ / kScenarioFile; }

fs::path DataDirectory::get_process_log(const std::string& process_name) const {
  return path_ / kProcessLogs / (process_name + ".log");
}

fs::path DataDirectory::get_node_results_file(const std::string& node_name) const {
  return path_ / kNodeResults / (node_name + ".jsonl");
}

fs::path DataDirectory::get_trace_file(const std::string& node_name) const {
  return path_ / kNodeResults / (node_name + ".trace");
}

fs::path DataDirectory::get_host_samples_file() const { return path_ / kNodeResults / "host.samples"; }

fs::path DataDirectory::get_sync_probe_file() const { return path_ / kNodeResults / "host.probe"; }

fs::path DataDirectory::get_retention_directory(const fs::path& log_directory) const {
  return path_ / kLogArchives / log_directory.filename() / "retention";
}

void DataDirectory::destroy_disk(const ClusterNode& node, std::size_t event_index) const {
  const fs::path archive =
      path_ / kLogArchives / node.name / fmt::format("{}{}", kArchivePrefix, event_index);
  for (const auto& [directory, name] :
       {std::pair{node.log_directory, "log"},
        std::pair{get_retention_directory(node.log_directory), "retention"}}) {
    if (is_replicated()) {
      fs::remove_all(directory);
    } else if (fs::exists(directory)) {
      fs::create_directories(archive);
      fs::rename(directory, archive / name);
    }
  }
}

std::vector<history::LogDisk> DataDirectory::list_disks(const ClusterNode& node) const {
  std::vector<history::LogDisk> disks{
      {node.name, node.log_directory, get_retention_directory(node.log_directory)}};
  const fs::path archive_root = path_ / kLogArchives / node.name;
  if (!fs::exists(archive_root)) return disks;
  for (const fs::directory_entry& entry : fs::directory_iterator(archive_root)) {
    const fs::path& archive = entry.path();
    if (archive.filename().string().starts_with(kArchivePrefix))
      disks.push_back({node.name, archive / "log", archive / "retention"});
  }
  return disks;
}

fs::path DataDirectory::get_log_snapshot(const std::string& node_name, std::size_t event_index) const {
  return path_ / kLogSnapshots / fmt::format("{}-event-{}", node_name, event_index);
}

}  // namespace hst::runner
