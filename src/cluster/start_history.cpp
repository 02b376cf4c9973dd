#include "cluster/start_history.h"

#include <fcntl.h>

#include "hst/certificate_age.h"
#include "support/files.h"
#include "support/logging.h"

namespace hst {
namespace {

constexpr const char* kStartMarkerExtension = ".started";
constexpr std::chrono::hours kMaxNewAuthorityAge{1};

}  // namespace

bool StartHistory::has_only_unlisted_nodes(const Directory& directory) const {
  const auto is_listed = [&](const std::string& name) { return directory.find_node(name) != nullptr; };
  return !node_names.empty() && std::ranges::none_of(node_names, is_listed);
}

StartHistory load_start_history(const ClusterConfig& cluster) {
  const std::string authority_pem = read_file(cluster.credentials_directory / "authority.pem");
  StartHistory history{.has_old_authority = compute_certificate_age(authority_pem) > kMaxNewAuthorityAge};
  std::error_code error;  // A node may be permitted to open its own files, but not to list the directory.
  for (const std::filesystem::path& path :
       std::filesystem::directory_iterator{cluster.credentials_directory / "nodes", error}) {
    if (path.extension() == kStartMarkerExtension) history.node_names.insert(path.stem().string());
  }
  return history;
}

void record_start(const ClusterConfig& cluster, const std::string& node_name) try {
  open_descriptor(cluster.credentials_directory / "nodes" / (node_name + kStartMarkerExtension),
                  O_RDONLY | O_CREAT);
} catch (const Error& error) {
  log_debug("cannot record the node's start", {{"error", error.what()}});
}

}  // namespace hst
