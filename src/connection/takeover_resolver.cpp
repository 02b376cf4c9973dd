#include "connection/takeover_resolver.h"

#include "connection/failover.h"
#include "connection/final_offset_resolver.h"
#include "crypto/key_schedule.h"

namespace hst::core {
namespace {

TakeoverResolver::Result make_unknown_result() {
  return {CloseCause::kClosedByPeer,
          {ReasonCode::kNotResumable, "the logs no longer know how the connection has continued"}};
}

}  // namespace

TakeoverResolver::TakeoverResolver(EndpointContext& context, Route client_route,
                                   const TakeoverTicketFields& ticket, const TakeoverOptions& options)
    : context_(context),
      client_route_(client_route),
      resume_secret_(ticket.resume_secret),
      ticket_epoch_(ticket.ticket_epoch),
      options_(options),
      start_time_(context.now) {
  options_.ticket = {};
  timeout_.start(context.config.final_offset_timeout);
  query_ownership(ticket.ownership, ticket.address, ticket.owner_ticket, ticket.group);
}

void TakeoverResolver::query_ownership(const ConnectionEpoch& ownership, const SocketAddress& address,
                                       const OwnerTicket& ticket, const LogGroup& group) {
  owner_.emplace(context_, client_route_, ownership, address, ticket);
  owner_->update_group(group);
  lookup_delay_.start(FinalOffsetResolver::kLookupDelay);
  query_timer_.start();
}

void TakeoverResolver::handle_reply(const GroupReplyPacket& reply) {
  const bool was_pending = owner_->get_answer().state == DeliveryState::kPending;
  owner_->handle_reply(reply);
  const DeliveryState state = owner_->get_answer().state;
  if (!was_pending || state == DeliveryState::kPending) return;
  if (state == DeliveryState::kDelivered) return query_timer_.start();
  result_ = make_unknown_result();
}

void TakeoverResolver::handle_reply(const TakeoverReplyPacket& reply) {
  if (result_ || owner_->get_answer().state != DeliveryState::kDelivered || !owner_->is_takeover_reply(reply))
    return;
  switch (reply.kind) {
    case TakeoverResult::Kind::kPending:
      return;
    case TakeoverResult::Kind::kUnknown:
      result_ = make_unknown_result();
      return;
    case TakeoverResult::Kind::kSuperseded:
      result_ = {CloseCause::kClosedByPeer,
                 {ReasonCode::kSuperseded, "the connection has been resumed after a later takeover"}};
      return;
    case TakeoverResult::Kind::kContinued: {
      if (reply.group.members.empty()) return;
      const ConnectionId connection = owner_->get_connection();
      const Secret status_key = mask_status_key(reply.masked_status_key, owner_->get_ticket().status_key,
                                                {connection, reply.epoch, reply.log});
      return query_ownership({connection, reply.epoch}, reply.group.members.front().public_address,
                             {reply.log, status_key, reply.first_position}, reply.group);
    }
    case TakeoverResult::Kind::kEnded:
    case TakeoverResult::Kind::kTakenOver:
      result_ = make_final_result(reply);
  }
}

TakeoverResolver::Result TakeoverResolver::make_final_result(const TakeoverReplyPacket& reply) {
  const StreamOffset final_offset = owner_->get_answer().end_offset;
  // A store that lacks acknowledged bytes is stale, and may lack later bytes too.
  if (final_offset < options_.saved_offset) return make_unknown_result();
  if (reply.kind == TakeoverResult::Kind::kEnded)
    return {CloseCause::kClosedByPeer, {ReasonCode::kNotResumable, "the session has ended"}, {final_offset}};
  if (reply.is_owner_active) owner_->prefer_owner();
  ResumeState state{.failover_timeout = options_.failover_timeout,
                    .secret = resume_secret_,
                    .predecessor = *owner_,
                    .point = {owner_->get_connection(), reply.epoch, final_offset, options_.consumed_offset},
                    .expiry_time = context_.now + context_.config.final_offset_timeout,
                    .outage_start_time = start_time_,
                    .lookup_addresses = options_.lookup_addresses,
                    .allows_takeover = true};
  return {CloseCause::kOwnerLost,
          "the connection is taken over",
          {final_offset, std::make_shared<const ResumeState>(std::move(state))}};
}

std::optional<TakeoverResolver::Result> TakeoverResolver::poll_result() {
  const TimePoint now = context_.now;
  if (result_) return result_;
  if (timeout_.has_expired(now))
    return Result{CloseCause::kTimedOut,
                  {ReasonCode::kTimeout, "no log group answered the takeover in time"}};
  timeout_.anchor(now);
  lookup_delay_.anchor(now);
  if (!query_timer_.poll_due(now, FinalOffsetResolver::kQueryRtt)) return std::nullopt;
  const bool is_fenced = owner_->get_answer().state == DeliveryState::kDelivered;
  const bool is_lookup_due = lookup_delay_.has_expired(now);
  if (is_fenced) owner_->send_takeover(context_, ticket_epoch_);
  // Only the replies to these two name later members.
  if (!is_fenced || is_lookup_due) owner_->send_fence(context_);
  const std::vector<SocketAddress>& addresses = options_.lookup_addresses;
  if (is_lookup_due) owner_->send_lookup(context_, addresses[lookup_count_++ % addresses.size()]);
  return std::nullopt;
}

}  // namespace hst::core
