#include "controller/drain_rules.h"

#include <fmt/format.h>

#include <set>

#include "controller/witnesses.h"

namespace hst::controller {
namespace {

using NodeList = std::vector<const NodeRecord*>;

std::set<std::string> list_domains(const NodeList& nodes) {
  std::set<std::string> domains;
  for (const NodeRecord* record : nodes) domains.insert(record->node.get_failure_domain());
  return domains;
}

// Every quorum needs a node of a second failure domain, even a drained one.
bool lacks_second_domain(const NodeList& remaining_nodes, const NodeList& marked_nodes) {
  const std::set<std::string> domains = list_domains(remaining_nodes);
  return domains.size() == 1 && list_domains(marked_nodes) != domains;
}

std::string find_group_problem(const NodeList& remaining_nodes, const NodeList& marked_nodes) {
  if (lacks_second_domain(remaining_nodes, marked_nodes)) {
    return fmt::format(
        "only failure_domain={:?} would remain, which cannot commit without the drained nodes; use "
        "--keep-logs if they will return, or first give all nodes that failure_domain",
        remaining_nodes.front()->node.get_failure_domain());
  }
  if (remaining_nodes.size() > 1) return {};
  return fmt::format(
      "only {} of the members of each log group would remain, which cannot commit without the drained nodes; "
      "use --keep-logs if they will return, or first add nodes",
      remaining_nodes.size());
}

// The value of that node's kVerifiedMarkPrefix record.
std::string encode_mark_origin(const ClusterState& state, const std::string& name) {
  const Version& origin = state.get_view().records.at(make_key(kNodePrefix, name)).origin;
  return fmt::format("{} {} ", origin.term_id, origin.number);
}

bool is_mark_verified(const ClusterState& state, const std::string& name) {
  return state.get_view().get_value(make_key(kVerifiedMarkPrefix, name)) == encode_mark_origin(state, name);
}

}  // namespace

std::string find_drain_problem(const ClusterState::NodeMap& nodes, const RecordMap& changes) {
  NodeList serving_nodes;
  NodeList permanent_nodes;  // Also those that will return.
  NodeList removable_nodes;
  NodeList marked_nodes;
  bool keeps_logs = true;
  for (const auto& [name, record] : nodes) {
    const auto change = changes.find(make_key(kNodePrefix, name));
    const MemberState state =
        change == changes.end() ? record.state : decode_node(name, change->second.value).state;
    if (state == MemberState::kRemoved) continue;
    if (state == MemberState::kServing) serving_nodes.push_back(&record);
    if (state != record.state && state != MemberState::kServing) {
      marked_nodes.push_back(&record);
      keeps_logs &= state != MemberState::kDraining;
    } else {
      (state == MemberState::kDraining ? removable_nodes : permanent_nodes).push_back(&record);
    }
  }
  // Without any remaining node, the drain fails for lack of a holder.
  if (marked_nodes.empty() || permanent_nodes.empty()) return {};
  if (!keeps_logs) {
    if (std::string problem = find_group_problem(permanent_nodes, marked_nodes); !problem.empty())
      return problem;
    // Until it returns, a node replaces no other in a log group.
    const std::string problem = find_group_problem(serving_nodes, marked_nodes);
    return problem.empty() ? "" : problem + ", or first undrain the nodes that were drained with --keep-logs";
  }
  if (!lacks_second_domain(permanent_nodes, marked_nodes)) return {};
  for (const NodeRecord* record : removable_nodes) {
    if (record->node.get_failure_domain() == permanent_nodes.front()->node.get_failure_domain()) continue;
    return fmt::format(
        "only {0} could be the second failure domain, but it is drained; first undrain {0}, drain it with "
        "--keep-logs, or remove it",
        record->node.name);
  }
  return {};
}

RecordMap plan_verified_marks(const ClusterState& state) {
  RecordMap changes;
  for (const auto& [name, record] : state.get_nodes()) {
    if (record.state == MemberState::kDraining && !is_mark_verified(state, name))
      changes[make_key(kVerifiedMarkPrefix, name)].value = encode_mark_origin(state, name);
  }
  return changes;
}

bool is_drain_proven(const ClusterState& state, const std::string& name) {
  return is_mark_verified(state, name) && state.find_duty(name).empty();
}

}  // namespace hst::controller
