#pragma once

#include <span>
#include <unordered_map>

#include "server/context.h"

namespace hst::server {

// How long a source or a client avoids a node that has refused it for a temporary reason.
inline constexpr Duration kRefusalLifetime = std::chrono::milliseconds{500};

using NodeNames = std::set<std::string, std::less<>>;

// Where and until when to move a connection. The connections of one operation share it.
struct MovePlan {
  bool allows_target(std::string_view name) const { return targets.empty() || targets.contains(name); }
  // If not, only the account's placement is eligible.
  bool allows_fallback() const { return cause != MoveCause::kRebalance && cause != MoveCause::kConvergence; }
  // Whether somebody chose the target, so that the session is to stay there.
  bool is_deliberate() const {
    return cause == MoveCause::kRequest || (cause == MoveCause::kDrain && !targets.empty());
  }
  // Nobody waits for a convergence, which the PlacementReconciler repeats at its own pace, as the
  // AccountKeeper does its moves.
  bool allows_retries() const { return cause != MoveCause::kConvergence && cause != MoveCause::kAccount; }

  MoveCause cause = MoveCause::kDrain;
  NodeNames targets;           // Empty allows every gateway.
  std::string avoided_target;  // Chosen only if no other is available.
  TimePoint deadline;
  bool waits_while_frozen = false;  // At the deadline, report no result before the outcome of the vote.
};

// This node's knowledge of the gateways: which ones can take a connection now.
class TargetSelector {
 public:
  explicit TargetSelector(const Context& context) : context_(context) {}

  // Both return the highest-ranked other gateway that `plan` allows, or null. An available gateway is one
  // that is not silent and has not refused recently. A warm one comes last, and gets no session back, unless
  // an override names it.
  const ClusterNode* find_eligible(std::string_view account, const MovePlan& plan) const;
  const ClusterNode* find_available(std::string_view account, const MovePlan& plan) const;
  // Instead of the plan's avoided_target, it avoids as many of the last `avoided_targets` as it can.
  const ClusterNode* find_available(std::string_view account, const MovePlan& plan,
                                    std::span<const std::string> avoided_targets) const;
  // Like find_available, among the gateways to which a link is open.
  const ClusterNode* find_linked(std::string_view account, const MovePlan& plan,
                                 std::string_view excluded_name) const;
  // Whether every eligible gateway's last refusal is kShuttingDown and arrived after `start_time`.
  bool are_all_shutting_down(TimePoint start_time) const;
  bool is_silent(const HandoffTarget& target) const;
  // Why `gateway` is not available.
  std::string describe_unavailability(const ClusterNode& gateway) const;
  void record_refusal(const std::string& name, const Reason& reason);

 private:
  struct Refusal {
    TimePoint time;
    Reason reason;
  };

  const ClusterNode* find_target(std::string_view account, const MovePlan& plan,
                                 const Directory::GatewayFilter& filter) const;
  bool is_available(const ClusterNode& gateway) const;
  const Refusal* find_refusal(const std::string& name) const;

  const Context& context_;
  std::unordered_map<std::string, Refusal> refusals_;
};

}  // namespace hst::server
