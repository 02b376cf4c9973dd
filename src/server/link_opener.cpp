#include "server/link_opener.h"

#include <algorithm>

namespace hst::server {
namespace {

// The nodes of one machine together open 200 links per second, which costs about 0.1 cores on each side.
constexpr Duration kMachineLinkInterval = std::chrono::milliseconds{5};
// Later passes open the links to new and restarted gateways.
constexpr Duration kLinkPassInterval = std::chrono::seconds{5};

}  // namespace

LinkOpener::LinkOpener(const Context& context)
    : context_(context), link_timer_(context.timers, [this] { open_next_link(); }) {
  link_timer_.set_timeout({});
}

// Each pass has a random order, so nodes that start together do not meet at the same gateway.
void LinkOpener::open_next_link() {
  if (unopened_links_.empty()) {
    link_interval_ = kMachineLinkInterval;
    for (const ClusterNode& member : context_.directory.get_state().members) {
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

}  // namespace hst::server
