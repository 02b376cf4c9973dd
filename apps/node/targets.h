#pragma once

#include <unordered_map>

#include "apps/node/context.h"

namespace hst::node {

// The close reason of a node that received SIGTERM, and its reason for refusing handoffs.
inline constexpr std::string_view kShutdownReason = "the node is shutting down";

// Where and until when to move a connection. The connections of one operation share it.
struct MovePlan {
  bool allows_target(std::string_view name) const { return targets.empty() || targets.contains(name); }

  NodeNames targets;            // Empty allows every gateway.
  std::string avoided_target;   // Chosen only if no other is available.
  bool allows_fallback = true;  // If false, only the account's placement is eligible.
  std::uint64_t hop_count = 1;
  TimePoint deadline;
  bool waits_while_frozen = false;  // At the deadline, report no result before the outcome of the vote.
  bool is_unpaced_drain = false;
  bool is_cancelled = false;
};

// This node's knowledge of the gateways: which ones can take a connection now.
class Targets {
 public:
  explicit Targets(const Context& context) : context_(context) {}

  // Both return the highest-ranked other gateway that `plan` allows, or null. An available gateway is one
  // that is not silent and has not refused recently.
  const ClusterNode* find_eligible(std::string_view account, const MovePlan& plan) const;
  const ClusterNode* find_available(std::string_view account, const MovePlan& plan) const;
  // Whether every eligible gateway's last refusal has kShutdownReason and arrived after `start_time`.
  bool are_all_shutting_down(TimePoint start_time) const;
  bool is_silent(const HandoffTarget& target) const;
  // Why `gateway` is not available.
  std::string describe_unavailability(const ClusterNode& gateway) const;
  void record_refusal(const std::string& name, const std::string& reason);

 private:
  struct Refusal {
    TimePoint expiry_time;
    std::string reason;
  };

  const ClusterNode* find_target(std::string_view account, const MovePlan& plan,
                                 const Directory::GatewayFilter& filter) const;
  const Refusal* find_refusal(const std::string& name) const;

  Context context_;
  std::unordered_map<std::string, Refusal> refusals_;
};

}  // namespace hst::node
