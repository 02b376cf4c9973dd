#include "endpoint/final_offset_resolver.h"

namespace hst::core {
namespace {

// Queries are repeated at a quarter of this time at first. It is long because the owner is usually down.
constexpr Duration kQueryRtt = 200ms;

}  // namespace

FinalOffsetResolver::FinalOffsetResolver(EndpointContext& context, OffsetRange in_doubt, Duration delay)
    : context_(context), final_offset_(in_doubt.begin), sent_offset_(in_doubt.end) {
  timeout_.start(context.config.final_offset_timeout);
  if (delay > 0s) {
    delay_.start(delay);
  } else {
    query_timer_.start();
  }
}

void FinalOffsetResolver::add_owner(const PossibleOwner& owner, StreamOffset acknowledged_offset) {
  pending_owners_.push_back({owner, acknowledged_offset});
}

void FinalOffsetResolver::handle_reply(const StatusReplyPacket& reply) {
  for (const PendingOwner& pending : pending_owners_) {
    if (reply.question.is_fence && pending.owner.is_own_reply(reply)) {
      return handle_answer(pending.owner.get_epoch(), {reply.state, reply.end_offset});
    }
  }
}

void FinalOffsetResolver::handle_answer(Epoch epoch, const DeliveryAnswer& answer) {
  const auto pending =
      std::find_if(pending_owners_.begin(), pending_owners_.end(),
                   [&](const PendingOwner& entry) { return entry.owner.get_epoch() == epoch; });
  if (pending == pending_owners_.end() || answer.state == DeliveryState::kPending) return;
  const StreamOffset end_offset =
      answer.state == DeliveryState::kDelivered ? answer.end_offset : StreamOffset{};
  // A store that lacks acknowledged bytes is stale, and may lack later bytes too.
  if (answer.state == DeliveryState::kUnknown || end_offset < pending->acknowledged_offset ||
      end_offset > sent_offset_) {
    final_offset_.reset();
  } else if (final_offset_) {
    final_offset_ = std::max(*final_offset_, end_offset);
  }
  pending_owners_.erase(pending);
}

std::optional<FinalOffsetResolved> FinalOffsetResolver::poll_result() {
  const TimePoint now = context_.now;
  if (pending_owners_.empty()) return FinalOffsetResolved{final_offset_};
  if (timeout_.has_expired(now)) return FinalOffsetResolved{};
  timeout_.anchor(now);
  delay_.anchor(now);
  if (delay_.has_expired(now)) {
    delay_.stop();
    query_timer_.start();
  }
  if (query_timer_.poll_due(now, kQueryRtt)) {
    for (const PendingOwner& pending : pending_owners_) pending.owner.send_query(context_, /*is_fence=*/true);
  }
  return std::nullopt;
}

}  // namespace hst::core
