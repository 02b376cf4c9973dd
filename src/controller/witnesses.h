// When a term may answer, and what the first term of a cluster records.
#pragma once

#include "controller/cluster_state.h"
#include "controller/protocol.h"

namespace hst::controller {

// The subscriptions that the nodes have presented in a term, by node name.
using Witnesses = std::map<std::string, const Subscribe*>;

// Returns the members to wait for, or none if the term may answer: nodes of two failure domains, or of the
// only one, have presented a view, or every node has answered. A node without a view proves nothing, unless
// `is_new_cluster`.
std::vector<std::string> list_awaited_nodes(const std::vector<ClusterNode>& members,
                                            const Witnesses& witnesses,
                                            const std::vector<std::string>& lost_nodes, bool is_new_cluster);

// Returns the suspect members that keep a term from being verified, or none. A member is suspect unless its
// process in `subscriptions` has had an update from a verified term, and so has no old disk. Every private
// record that matters is on the disks of two failure domains, so the suspects of one may be absent. If there
// is only one domain, each node counts as a domain.
std::vector<std::string> list_unverified_nodes(const std::vector<ClusterNode>& members,
                                               const std::map<std::string, bool>& subscriptions,
                                               const std::vector<std::string>& lost_nodes);

// Merges what the nodes and the controller's machine (`store`) have from a release without a controller. It
// drops the drain marks and overrides that name none of `members`.
DirectoryChange merge_released_directories(const ImportedStore& store,
                                           const std::vector<ClusterNode>& members,
                                           const std::vector<const ImportedEntries*>& views);

}  // namespace hst::controller
