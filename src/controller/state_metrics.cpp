#include "controller/state_metrics.h"

namespace hst::controller {

void collect_state_metrics(MetricWriter& writer, const ClusterState& state, const Publisher& publisher) {
  std::map<std::string_view, std::uint64_t> node_counts;
  for (const std::string_view name : kMemberStateNames) node_counts[name] = 0;
  std::map<std::string, std::uint64_t> version_counts;
  std::uint64_t absent_count = 0;
  for (const auto& [name, record] : state.get_nodes()) {
    ++node_counts[get_state_name(record)];
    if (const ClientLink* link = publisher.find_node_link(name)) {
      ++version_counts[link->subscription.process.program_version];
    } else if (record.state == MemberState::kServing || record.state == MemberState::kEjected) {
      ++absent_count;
    }
  }
  writer.write_values("hst_controller_nodes", "Nodes by their recorded state.", "state", node_counts);
  writer.write_values("hst_controller_connected_nodes", "Connected nodes by their version of HST.", "version",
                      {version_counts.begin(), version_counts.end()});
  writer.write_value("hst_controller_absent_nodes", "Nodes without a link that no operator has drained.",
                     absent_count);
  writer.write_value("hst_controller_records", "Records, including deleted ones.",
                     state.get_view().records.size());
  writer.write_value("hst_controller_overrides", "Accounts with an override.", state.get_override_count());
  writer.write_value("hst_controller_revocations", "Revoked accounts and keys.",
                     state.get_revocation_count());
}

}  // namespace hst::controller
