#pragma once

#include "server/drainer.h"

namespace hst::server {

// Returns sessions to their account's gateway, once that has been available for convergence_delay. The delay
// lets a directory change reach every node, and an operator's paced rebalance claim the sessions first.
//
// On an admission node, it moves resumed sessions to any gateway at once.
class PlacementReconciler {
 public:
  PlacementReconciler(const Context& context, const TargetSelector& targets, HandoffScheduler& scheduler,
                      const Drainer& drainer, MoveOperations& operations)
      : context_(context),
        targets_(targets),
        scheduler_(scheduler),
        drainer_(drainer),
        operations_(operations) {}

  // Call it when `host` arrives, and for each owned host when the directory changes.
  void check_placement(SessionHost& host);

 private:
  bool is_gateway() const { return context_.self.role == NodeRole::kGateway; }
  bool probe_gateway(const ClusterNode& gateway);
  void move_due_sessions();

  const Context& context_;
  const TargetSelector& targets_;
  HandoffScheduler& scheduler_;
  const Drainer& drainer_;
  MoveOperations& operations_;
  // The accounts that belong elsewhere, and since when their sessions could have moved.
  absl::btree_map<std::string, TimePoint> misplaced_accounts_;
  // Of the misplaced sessions. The first is the earliest since the last check.
  TimePoint first_arrival_time_ = kNever;
  TimePoint last_arrival_time_;
  TimePoint overload_time_ = TimePoint::min();        // When this node last had a queue delay.
  absl::btree_map<std::string, bool> probe_results_;  // Of the current check, by gateway name.
  Timer timer_{context_.timers, [this] { move_due_sessions(); }};
};

}  // namespace hst::server
