#include "apps/node/targets.h"

#include <algorithm>

namespace hst::node {
namespace {

constexpr Duration kMaxPeerSilence = std::chrono::milliseconds{400};
constexpr Duration kRefusalLifetime = std::chrono::milliseconds{500};
// The nodes of one machine together open 200 links per second, which costs about 0.1 cores on each side.
constexpr Duration kMachineLinkInterval = std::chrono::milliseconds{5};
// Later passes open the links to new and restarted gateways.
constexpr Duration kLinkPassInterval = std::chrono::seconds{5};

}  // namespace

Targets::Targets(const Context& context)
    : context_(context), link_timer_(context.loop, [this] { open_next_link(); }) {
  link_timer_.set_timeout({});
}

const ClusterNode* Targets::find_eligible(std::string_view account, const MovePlan& plan) const {
  return find_target(account, plan, [](const ClusterNode&) { return true; });
}

const ClusterNode* Targets::find_available(std::string_view account, const MovePlan& plan) const {
  const auto is_available = [this](const ClusterNode& gateway) {
    return find_refusal(gateway.name) == nullptr && !is_silent(gateway.to_handoff_target());
  };
  if (!plan.avoided_target.empty()) {
    const auto is_preferred = [&](const ClusterNode& gateway) {
      return gateway.name != plan.avoided_target && is_available(gateway);
    };
    if (const ClusterNode* gateway = find_target(account, plan, is_preferred)) return gateway;
  }
  return find_target(account, plan, is_available);
}

bool Targets::is_silent(const HandoffTarget& target) const {
  return context_.endpoint.get_peer_silence(target) >= kMaxPeerSilence;
}

std::string Targets::describe_unavailability(const ClusterNode& gateway) const {
  const Refusal* refusal = find_refusal(gateway.name);
  return gateway.name + ": " + (refusal != nullptr ? refusal->reason : "the node does not answer");
}

void Targets::record_refusal(const std::string& name, const std::string& reason) {
  refusals_[name] = {context_.loop.get_time() + kRefusalLifetime, reason};
}

const ClusterNode* Targets::find_target(std::string_view account, const MovePlan& plan,
                                        const Placement::GatewayFilter& filter) const {
  const auto is_eligible = [&](const ClusterNode& gateway) {
    return gateway.name != context_.self.name && plan.allows_target(gateway.name) && filter(gateway);
  };
  const Placement& placement = context_.directory.get_placement();
  if (plan.allows_fallback) return placement.find_gateway(account, is_eligible);
  const ClusterNode* gateway = placement.find_gateway(account);
  return gateway != nullptr && is_eligible(*gateway) ? gateway : nullptr;
}

const Targets::Refusal* Targets::find_refusal(const std::string& name) const {
  const auto entry = refusals_.find(name);
  return entry != refusals_.end() && context_.loop.get_time() < entry->second.expiry_time ? &entry->second
                                                                                          : nullptr;
}

// Each pass has a random order, so nodes that start together do not meet at the same gateway.
void Targets::open_next_link() {
  if (unopened_links_.empty()) {
    link_interval_ = kMachineLinkInterval;
    for (const ClusterNode& member : context_.directory.get_placement().get_state().members) {
      if (member.name == context_.self.name) continue;
      if (member.peer_address.ip == context_.self.peer_address.ip) link_interval_ += kMachineLinkInterval;
      if (member.role == NodeRole::kGateway) unopened_links_.push_back(member.to_handoff_target());
    }
    std::ranges::shuffle(unopened_links_, context_.random_generator);
  } else {
    context_.endpoint.open_peer_link(unopened_links_.back());
    unopened_links_.pop_back();
  }
  link_timer_.set_timeout(unopened_links_.empty() ? kLinkPassInterval : link_interval_);
}

}  // namespace hst::node
