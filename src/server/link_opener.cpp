#include "server/link_opener.h"

#include <algorithm>

namespace hst::server {
namespace {

// At 30% loss a handshake takes about 30 ms, of which 1 ms is this node's CPU time. More would only queue.
constexpr std::size_t kMaxHandshakeWindow = 32;
// Random loss seldom delays a handshake by more, and it is far below the silence of a dead target.
constexpr Duration kMaxHandshakeDelay = std::chrono::milliseconds{100};

}  // namespace

LinkOpener::LinkOpener(const Context& context, const TargetSelector& targets)
    : context_(context), targets_(targets) {
  start_timer_.set_timeout({});
}

bool LinkOpener::try_open_link(const HandoffTarget& target) {
  if (context_.endpoint.get_peer_link_state(target) != PeerLinkState::kClosed) return true;
  if (!can_start_handshake()) return false;
  context_.endpoint.open_peer_link(target, /*sends_keepalives=*/false);
  handshakes_.push_back({target, context_.get_time()});
  return true;
}

bool LinkOpener::can_start_handshake() const {
  const auto is_in_window = [this](const PendingHandshake& handshake) {
    return !targets_.is_silent(handshake.target);
  };
  return std::cmp_less(std::ranges::count_if(handshakes_, is_in_window), window_);
}

void LinkOpener::collect_finished_handshakes() {
  const bool was_window_full = handshakes_.size() >= window_;
  for (auto handshake = handshakes_.begin(); handshake != handshakes_.end();)
    handshake = check_handshake(*handshake, was_window_full) ? handshakes_.erase(handshake) : handshake + 1;
}

bool LinkOpener::check_handshake(PendingHandshake& handshake, bool was_window_full) {
  const PeerLinkState state = context_.endpoint.get_peer_link_state(handshake.target);
  const Duration duration = context_.get_time() - handshake.start_time;
  if (state == PeerLinkState::kOpen)
    min_handshake_duration_ = std::min(min_handshake_duration_.value_or(duration), duration);
  if (duration > min_handshake_duration_.value_or(duration) + kMaxHandshakeDelay) {
    // If a later handshake was prompt, only this target is slow.
    if (!std::exchange(handshake.is_late, true) && handshake.start_time > last_prompt_start_time_)
      window_ = std::max<std::size_t>(window_ - 1, 1);
  } else if (state == PeerLinkState::kOpen) {
    last_prompt_start_time_ = std::max(last_prompt_start_time_, handshake.start_time);
    if (was_window_full) window_ = std::min(window_ + 1, kMaxHandshakeWindow);
  }
  return state != PeerLinkState::kOpening;
}

// In a cluster that one window covers, no handoff needs to wait for a handshake.
void LinkOpener::open_initial_links() {
  if (context_.directory.get_state().members.size() > kMaxHandshakeWindow) return;
  for (const ClusterNode& member : context_.directory.get_state().members) {
    if (member.role == NodeRole::kGateway && member.name != context_.self.name)
      context_.endpoint.open_peer_link(member.to_handoff_target(), /*sends_keepalives=*/false);
  }
}

}  // namespace hst::server
