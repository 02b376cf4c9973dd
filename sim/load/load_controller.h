#pragma once

#include "controller/ejection_policy.h"

namespace hst::sim {

// Applies the controller's ejection policy to load reports, without links or a store.
class LoadController {
 public:
  explicit LoadController(const DirectoryState& directory) {
    for (const ClusterNode& node : directory.members) nodes_[node.name].node = node;
  }

  // Returns the marks to set. A run is shorter than an ejection.
  DirectoryChange handle_report(const std::string& name, const NodeLoad& load, TimePoint now) {
    histories_[name].add_report(load, now);
    controller::follow_ejections(nodes_, now, histories_);
    DirectoryChange change;
    for (const auto& request : plan_ejections(nodes_, histories_, [](const auto&) { return true; }, now)) {
      nodes_.at(request.name).state = controller::MemberState::kEjected;
      for (const auto& mark :
           {request.name, make_keep_logs_mark(request.name), make_ejection_mark(request.name)})
        change.drain_marks[mark] = true;
    }
    return change;
  }

 private:
  controller::ClusterState::NodeMap nodes_;
  controller::GatewayHistories histories_;
};

}  // namespace hst::sim
