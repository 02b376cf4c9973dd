// The requests that change a ClusterState. Each may be repeated.
#pragma once

#include <string>
#include <variant>
#include <vector>

#include "controller/records.h"
#include "hst/log_record.h"

namespace hst::controller {

// It ignores `change.members`.
struct ChangeDirectory {
  DirectoryChange change;
  bool clears_overrides = false;  // Deletes every override that `change` does not set.
  // Refuses drain marks that leave no valid log group. Those of a revoked node are set regardless.
  bool keeps_valid_groups = false;
};

// Replaces the list of members. Those that stay keep their states.
struct PublishNodes {
  std::vector<ClusterNode> nodes;
  std::vector<std::string> lost_nodes;  // They may be removed without a drain.
};

// Changes a node's state from kServing to kEjected, or back. It has no effect in any other state.
struct SetEjection {
  std::string name;
  bool is_ejected = false;
};

// It has an effect only in the state kServing.
struct SetWarmMark {
  std::string name;
  bool is_warm = false;
};

struct RegisterProcess {
  std::string name;
  // The latest ones on the node's disk, which has synced them. The last is that of this process.
  std::vector<std::uint64_t> incarnations;
  std::string program_version;
};

// Merges `record` into the log's record.
struct RecordLog {
  LogRecord record;
};

// Changes no record. It lets a term answer, and be verified, although `lost_nodes` have not subscribed.
struct RebuildStore {
  std::vector<std::string> lost_nodes;
  // One must be the controller's, because an old store cannot tell whether the operator is revoked.
  std::vector<Secret> status_secrets;
  bool trusts_views = false;  // The views of the nodes that wait now need no valid tags.
};

using Request = std::variant<ChangeDirectory, SetEjection, SetWarmMark, PublishNodes, RegisterProcess,
                             RebuildStore, RecordLog>;

// Whether a node may send `request` in SubmitRequest. An operator may send no such request.
inline bool is_node_request(const Request& request) { return std::holds_alternative<RecordLog>(request); }

}  // namespace hst::controller
