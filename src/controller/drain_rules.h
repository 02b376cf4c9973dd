#pragma once

#include "controller/cluster_state.h"

namespace hst::controller {

// Returns why log groups could not do without the nodes that `changes` marks, or an empty string.
std::string find_drain_problem(const ClusterState::NodeMap& nodes, const RecordMap& changes);

// For a verified term: records that `state` has had every log's record since each present drain mark.
RecordMap plan_verified_marks(const ClusterState& state);
// Whether a term may be verified without the node `name`, which may have stopped for good. A mark alone
// proves nothing, because a rebuild restores it without the records of the node's logs.
bool is_drain_proven(const ClusterState& state, const std::string& name);

}  // namespace hst::controller
