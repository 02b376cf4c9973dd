#include "connection/final_offset_resolver.h"

namespace hst::core {
namespace {

bool has_state(const PossibleOwner& owner, DeliveryState state) { return owner.get_answer().state == state; }

}  // namespace

FinalOffsetResolver::FinalOffsetResolver(EndpointContext& context, OffsetRange in_doubt, Duration delay,
                                         std::span<const SocketAddress> lookup_addresses)
    : context_(context), in_doubt_(in_doubt), lookup_addresses_(lookup_addresses) {
  lookup_delay_.start(delay + kLookupDelay);
  timeout_.start(context.config.final_offset_timeout);
  if (delay > 0s) {
    // The delay counts against final_offset_timeout, so it must leave time for the queries.
    delay_.start(std::min(delay, context.config.final_offset_timeout / 2));
  } else {
    query_timer_.start();
  }
}

void FinalOffsetResolver::handle_last_ack(Epoch epoch, StreamOffset saved_offset) {
  if (saved_offset > in_doubt_.end) return;
  std::erase_if(owners_, [epoch](const Entry& entry) { return entry.owner.get_epoch() <= epoch; });
  in_doubt_.begin = std::max(in_doubt_.begin, saved_offset);
}

std::optional<FinalOffsetResolved> FinalOffsetResolver::poll_result(std::optional<ReasonCode> close_code) {
  const TimePoint now = context_.now;
  const auto is_pending = [](const Entry& entry) { return has_state(entry.owner, DeliveryState::kPending); };
  if (std::ranges::none_of(get_relevant_owners(), is_pending)) return FinalOffsetResolved{combine_answers()};
  if (timeout_.has_expired(now)) return FinalOffsetResolved{};
  timeout_.anchor(now);
  delay_.anchor(now);
  lookup_delay_.anchor(now);
  if (delay_.has_expired(now)) {
    delay_.stop();
    query_timer_.start();
  }
  if (query_timer_.poll_due(now, kQueryRtt)) {
    const bool is_lookup_due = lookup_delay_.has_expired(now);
    for (const Entry& entry : get_relevant_owners()) {
      if (!is_pending(entry)) continue;
      const bool reports_close = close_code && entry.owner.has_group();
      if (reports_close) entry.owner.send_close(context_, *close_code);
      // Only a fence makes a member ask for a log that it lacks.
      if (!reports_close || is_lookup_due) entry.owner.send_fence(context_);
      if (is_lookup_due)
        entry.owner.send_lookup(context_, lookup_addresses_[lookup_count_ % lookup_addresses_.size()]);
    }
    if (is_lookup_due) ++lookup_count_;
  }
  return std::nullopt;
}

const PossibleOwner* FinalOffsetResolver::find_last_active_owner() const {
  const std::span<const Entry> owners = get_relevant_owners();
  return !owners.empty() && has_state(owners.front().owner, DeliveryState::kDelivered) ? &owners.front().owner
                                                                                       : nullptr;
}

std::span<const FinalOffsetResolver::Entry> FinalOffsetResolver::get_relevant_owners() const {
  std::size_t first_index = 0;
  for (std::size_t index = 0; index < owners_.size(); ++index) {
    if (has_state(owners_[index].owner, DeliveryState::kDelivered)) first_index = index;
  }
  return std::span(owners_).subspan(first_index);
}

std::optional<StreamOffset> FinalOffsetResolver::combine_answers() const {
  StreamOffset final_offset = in_doubt_.begin;
  for (const auto& [owner, acknowledged_offset] : get_relevant_owners()) {
    const StreamOffset end_offset =
        has_state(owner, DeliveryState::kDelivered) ? owner.get_answer().end_offset : StreamOffset{};
    // A store that lacks acknowledged bytes is stale, and may lack later bytes too.
    if (has_state(owner, DeliveryState::kUnknown) || end_offset < acknowledged_offset ||
        end_offset > in_doubt_.end) {
      return std::nullopt;
    }
    final_offset = std::max(final_offset, end_offset);
  }
  return final_offset;
}

}  // namespace hst::core
