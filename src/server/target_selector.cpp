#include "server/target_selector.h"

namespace hst::server {
namespace {

constexpr Duration kMaxPeerSilence = std::chrono::milliseconds{400};

}  // namespace

const ClusterNode* TargetSelector::find_eligible(std::string_view account, const MovePlan& plan) const {
  return find_target(account, plan, [](const ClusterNode&) { return true; });
}

const ClusterNode* TargetSelector::find_available(std::string_view account, const MovePlan& plan) const {
  return find_available(account, plan,
                        std::span{&plan.avoided_target, plan.avoided_target.empty() ? 0U : 1U});
}

const ClusterNode* TargetSelector::find_available(std::string_view account, const MovePlan& plan,
                                                  std::span<const std::string> avoided_targets) const {
  for (;; avoided_targets = avoided_targets.subspan(1)) {
    const ClusterNode* target = find_target(account, plan, [&](const ClusterNode& gateway) {
      return std::ranges::find(avoided_targets, gateway.name) == avoided_targets.end() &&
             is_available(gateway);
    });
    if (target != nullptr || avoided_targets.empty()) return target;
  }
}

const ClusterNode* TargetSelector::find_linked(std::string_view account, const MovePlan& plan,
                                               std::string_view excluded_name) const {
  return find_target(account, plan, [&](const ClusterNode& gateway) {
    return gateway.name != excluded_name &&
           context_.endpoint.get_peer_link_state(gateway.to_handoff_target()) == PeerLinkState::kOpen &&
           is_available(gateway);
  });
}

bool TargetSelector::is_available(const ClusterNode& gateway) const {
  return find_refusal(gateway.name) == nullptr && !is_silent(gateway.to_handoff_target());
}

bool TargetSelector::are_all_shutting_down(TimePoint start_time) const {
  const auto may_accept = [&](const ClusterNode& gateway) {
    const auto entry = refusals_.find(gateway.name);
    return entry == refusals_.end() || entry->second.reason.code != ReasonCode::kShuttingDown ||
           entry->second.time < start_time;
  };
  return find_target({}, {}, may_accept) == nullptr;
}

bool TargetSelector::is_silent(const HandoffTarget& target) const {
  return context_.endpoint.get_peer_silence(target) >= kMaxPeerSilence;
}

std::string TargetSelector::describe_unavailability(const ClusterNode& gateway) const {
  const Refusal* refusal = find_refusal(gateway.name);
  return gateway.name + ": " + (refusal != nullptr ? refusal->reason.text : "the node does not answer");
}

void TargetSelector::record_refusal(const std::string& name, const Reason& reason) {
  Refusal& refusal = refusals_[name];
  // Once a stopping node has closed its log, its endpoint refuses offers for that reason.
  const bool is_still_stopping = reason.code == ReasonCode::kStorageUnavailable &&
                                 refusal.reason.code == ReasonCode::kShuttingDown &&
                                 context_.get_time() - refusal.time < 2 * kRefusalLifetime;
  refusal = {context_.get_time(), is_still_stopping ? refusal.reason : reason};
}

const ClusterNode* TargetSelector::find_target(std::string_view account, const MovePlan& plan,
                                               const Directory::GatewayFilter& filter) const {
  const auto is_eligible = [&](const ClusterNode& gateway) {
    return gateway.name != context_.self.name && plan.allows_target(gateway.name) && filter(gateway);
  };
  const Directory& directory = context_.directory;
  const auto is_preferred = [&](const ClusterNode& gateway) {
    return is_eligible(gateway) &&
           (!directory.is_warm(gateway.name) || directory.has_override(account, gateway.name));
  };
  if (plan.allows_fallback()) {
    const ClusterNode* gateway = directory.find_gateway(account, is_preferred);
    return gateway != nullptr ? gateway : directory.find_gateway(account, is_eligible);
  }
  const ClusterNode* gateway = directory.find_gateway(account);
  return gateway != nullptr && is_preferred(*gateway) ? gateway : nullptr;
}

const TargetSelector::Refusal* TargetSelector::find_refusal(const std::string& name) const {
  const auto entry = refusals_.find(name);
  if (entry == refusals_.end()) return nullptr;
  const Refusal& refusal = entry->second;
  const Duration lifetime = std::max(kRefusalLifetime, refusal.reason.retry_delay);
  return context_.get_time() - refusal.time < lifetime ? &refusal : nullptr;
}

}  // namespace hst::server
