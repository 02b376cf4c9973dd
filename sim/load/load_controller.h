#pragma once

#include "controller/ejection_policy.h"
#include "controller/move_planner.h"

namespace hst::sim {

// Applies the controller's policies to load reports, without links or a store.
class LoadController {
 public:
  struct Decision {
    DirectoryChange change;
    std::map<std::string, ShedLoad> shed_requests;
  };

  explicit LoadController(const DirectoryState& directory) {
    for (const ClusterNode& node : directory.members) nodes_[node.name].node = node;
  }

  static DirectoryChange make_ejection(const std::string& name) {
    return {
        .drain_marks = {{name, true}, {make_keep_logs_mark(name), true}, {make_ejection_mark(name), true}}};
  }

  void handle_drain(const std::string& name) { set_state(name, controller::MemberState::kDraining); }

  // A run is shorter than a mark, so none is removed.
  Decision handle_report(const std::string& name, const NodeLoad& load, TimePoint now) {
    histories_[name].add_report(load, now);
    if (load.order_delay < kMinWarmDelay) return {};
    const auto survey =
        controller::survey_gateways(nodes_, histories_, [](const auto&) { return true; }, now);
    const std::vector<controller::SetEjection> ejections = plan_ejections(survey);
    const controller::LoadMoves moves = plan_moves(survey);
    note_shed_requests(moves, now, histories_);
    Decision decision{.shed_requests = moves.shed_requests};
    for (const controller::SetWarmMark& request : moves.marks) {
      nodes_.at(request.name).is_warm = true;
      decision.change.drain_marks[make_warm_mark(request.name)] = true;
    }
    for (const controller::SetEjection& request : ejections) {
      set_state(request.name, controller::MemberState::kEjected);
      decision.change.drain_marks.merge(make_ejection(request.name).drain_marks);
    }
    return decision;
  }

 private:
  void set_state(const std::string& name, controller::MemberState state) {
    nodes_.at(name).state = state;
    nodes_.at(name).is_warm = false;
  }

  controller::ClusterState::NodeMap nodes_;
  controller::GatewayHistories histories_;
};

}  // namespace hst::sim
