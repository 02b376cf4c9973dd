#include "server/standby_links.h"

#include <algorithm>

namespace hst::server {
namespace {

// With this many sessions for each member, a drain needs 1 - e^-3 = 95% of the links. Opening them in advance
// then costs at most a third of a handshake for each session.
constexpr std::size_t kMinSessionsPerMember = 3;
// The handshakes take 2% of a core.
constexpr Duration kStandbyLinkInterval = std::chrono::milliseconds{50};
// A later pass replaces the links that have closed, and adds those to new members.
constexpr Duration kMinPassInterval = std::chrono::minutes{10};

}  // namespace

void StandbyLinks::handle_arrival() {
  if (context_.get_time() < next_pass_time_ || opener_.is_cluster_small() || !has_enough_sessions()) return;
  next_pass_time_ = kNever;
  member_offset_ = 1;
  timer_.set_timeout(kStandbyLinkInterval);
}

bool StandbyLinks::has_enough_sessions() const {
  return context_.sessions.get_count() >=
         kMinSessionsPerMember * context_.directory.get_state().members.size();
}

void StandbyLinks::open_next_link() {
  const std::vector<ClusterNode>& members = context_.directory.get_state().members;
  if (member_offset_ >= members.size()) {
    next_pass_time_ = context_.get_time() + kMinPassInterval;
    return;
  }
  timer_.set_timeout(kStandbyLinkInterval);
  if (context_.endpoint.get_queue_delay() > Duration{}) return;
  // Each node starts behind itself, which spreads the handshakes over the targets.
  const auto self_index = static_cast<std::size_t>(
      std::ranges::find(members, context_.self.name, &ClusterNode::name) - members.begin());
  const ClusterNode& member = members[(self_index + member_offset_) % members.size()];
  if (member.role != NodeRole::kGateway || opener_.try_open_link(member.to_handoff_target()))
    ++member_offset_;
}

}  // namespace hst::server
