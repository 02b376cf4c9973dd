#include "server/target_selector.h"

namespace hst::server {
namespace {

constexpr Duration kMaxPeerSilence = std::chrono::milliseconds{400};
// Each receives an eighth of a gateway's load, which is within its reserve for a failover.
constexpr std::size_t kSubstituteCount = 8;
// The CPU time of a TLS handshake, in handoffs.
constexpr std::size_t kHandshakeCost = 4;

}  // namespace

bool are_links_sparse(const Context& context, std::size_t move_count) {
  const std::size_t member_count = context.directory.get_state().members.size();
  return member_count > kSubstituteCount && move_count < kHandshakeCost * member_count;
}

const ClusterNode* TargetSelector::find_eligible(std::string_view account, const MovePlan& plan) const {
  return find_target(account, plan, [](const ClusterNode&) { return true; });
}

const ClusterNode* TargetSelector::find_available(std::string_view account, const MovePlan& plan) const {
  if (!plan.avoided_target.empty()) {
    const auto is_preferred = [&](const ClusterNode& gateway) {
      return gateway.name != plan.avoided_target && is_available(plan, gateway);
    };
    if (const ClusterNode* gateway = find_target(account, plan, is_preferred)) return gateway;
  }
  return find_target(account, plan, std::bind_front(&TargetSelector::is_available, this, std::cref(plan)));
}

const ClusterNode* TargetSelector::find_substitute(std::string_view account, const MovePlan& plan) const {
  const std::size_t first_index = std::hash<std::string_view>{}(account) % kSubstituteCount;
  for (std::size_t offset = 0; offset < kSubstituteCount; ++offset) {
    const ClusterNode* gateway = find_eligible(
        fmt::format("{}/{}", context_.self.name, (first_index + offset) % kSubstituteCount), plan);
    if (gateway != nullptr && gateway->name != plan.avoided_target && is_available(plan, *gateway))
      return gateway;
  }
  return nullptr;
}

bool TargetSelector::is_available(const MovePlan& plan, const ClusterNode& gateway) const {
  if (plan.is_optional()) {
    const auto entry = room_times_.find(gateway.name);
    if (entry != room_times_.end() && context_.get_time() < entry->second) return false;
  }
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
  refusals_[name] = {context_.get_time(), reason};
}

const ClusterNode* TargetSelector::find_target(std::string_view account, const MovePlan& plan,
                                               const Directory::GatewayFilter& filter) const {
  const auto is_eligible = [&](const ClusterNode& gateway) {
    return gateway.name != context_.self.name && plan.allows_target(gateway.name) && filter(gateway);
  };
  const Directory& directory = context_.directory;
  if (plan.allows_fallback()) return directory.find_gateway(account, is_eligible);
  const ClusterNode* gateway = directory.find_gateway(account);
  return gateway != nullptr && is_eligible(*gateway) ? gateway : nullptr;
}

const TargetSelector::Refusal* TargetSelector::find_refusal(const std::string& name) const {
  const auto entry = refusals_.find(name);
  if (entry == refusals_.end()) return nullptr;
  const Refusal& refusal = entry->second;
  const Duration lifetime = std::max(kRefusalLifetime, refusal.reason.retry_delay);
  return context_.get_time() - refusal.time < lifetime ? &refusal : nullptr;
}

}  // namespace hst::server
