#include "replication/takeover_coordinator.h"

#include "crypto/key_schedule.h"
#include "replication/possible_successor.h"
#include "replication/session_closer.h"

namespace hst::replication {

TakeoverResult TakeoverCoordinator::request_takeover(const TakeoverRequest& request) {
  using Kind = TakeoverResult::Kind;
  const OwnershipId& ownership = request.ownership;
  const DeliveryState state = registry_.answer_query(ownership, {}, QueryKind::kFence, 0s).state;
  if (state == DeliveryState::kPending) return {};
  // A ticket names an activated ownership, so its row has expired, and the successor with it.
  if (state != DeliveryState::kDelivered) return {Kind::kUnknown};
  HeldLog* log = registry_.find_log(ownership.incarnation);
  if (!log || !log->get_group().get_local_slot()) return {};
  if (log->get_consensus().may_lack_entries()) return {Kind::kUnknown};

  const OwnershipRow& row = *log->get_table().find_row(to_key(ownership));
  const std::optional<Successor> successor = find_possible_successor(row);
  if (successor && successor->epoch >= SessionCloser::kFirstEpoch) return {Kind::kEnded};
  if (successor && successor->is_takeover()) {
    if (successor->first_position == request.requester) return {Kind::kTakenOver, successor->epoch};
  } else if (successor) {
    if (core::get_takeover_number(successor->epoch) > core::get_takeover_number(request.ticket_epoch))
      return {Kind::kSuperseded};
    if (std::optional<TakeoverResult> result = fence_successor(ownership, *successor)) return *result;
  }
  const Epoch replaced_epoch = row.successor ? row.successor->epoch : Epoch{};
  const Epoch last_epoch = std::max({ownership.epoch, replaced_epoch, request.ticket_epoch});
  // No member makes an offer for a higher epoch.
  if (!row.has_resumable_state() || !row.state->is_current() ||
      last_epoch.get_value() > core::kMaxStreamOffset)
    return {Kind::kEnded};
  log->propose_command(ResumeCommand{
      to_key(ownership), replaced_epoch, {core::get_next_takeover_epoch(last_epoch), {}, request.requester}});
  return {};
}

std::optional<TakeoverResult> TakeoverCoordinator::fence_successor(const OwnershipId& predecessor,
                                                                   const Successor& successor) {
  TakeoverReply& known = replies_[predecessor];
  if (known.reply.query.successor.epoch != successor.epoch)
    known = {{{predecessor.incarnation, to_key(predecessor), successor}}};
  if (!known.reply.is_replaceable) {
    const std::vector<std::string> names = registry_.locate_members(known.reply.query.successor);
    const TakeoverQuery query{known.reply.query};
    for (const std::string& name : query.query.successor.member_names)
      context_.peers.send_message(context_.peers.get_peer(name), query);
    // With one copy, a node that lacks the log answers that the ownership is unknown.
    if (context_.config.replica_count > 1 || std::ranges::count(names, context_.config.node_name) > 0)
      known = make_reply(query.query);
  }
  if (!known.reply.is_replaceable) return TakeoverResult{};
  if (*known.reply.is_replaceable) return std::nullopt;
  if (known.group.members.empty()) return TakeoverResult{TakeoverResult::Kind::kUnknown};
  return TakeoverResult{TakeoverResult::Kind::kContinued, successor.epoch,  successor.log,
                        successor.first_position,         known.status_key, known.group};
}

TakeoverReply TakeoverCoordinator::make_reply(const SuccessorQuery& query) {
  TakeoverReply reply{resumes_.make_reply(query)};
  const OwnershipId successor{query.predecessor.connection, query.successor.epoch, query.successor.log};
  const Secret* log_secret = registry_.find_log_secret(successor.incarnation);
  const LogGroup* group = registry_.find_group(successor.incarnation);
  if (log_secret && group) {
    reply.status_key = derive_status_key(*log_secret, successor);
    reply.group = *group;
  }
  return reply;
}

void TakeoverCoordinator::handle_query(Peer& sender, const TakeoverQuery& query) {
  context_.peers.send_message(sender, make_reply(query.query));
}

void TakeoverCoordinator::handle_reply(const TakeoverReply& reply) {
  const SuccessorQuery& query = reply.reply.query;
  const OwnershipId predecessor{query.predecessor.connection, query.predecessor.epoch, query.predecessor_log};
  const auto entry = replies_.find(predecessor);
  if (entry == replies_.end()) return;
  const SuccessorReply& known = entry->second.reply;
  if (known.is_replaceable || known.query.successor.epoch != query.successor.epoch) return;
  if (reply.reply.is_replaceable) {
    context_.notices.push_back({predecessor, std::nullopt});
  } else if (query.successor.group_version <= known.query.successor.group_version) {
    return;
  }
  entry->second = reply;
}

// A takeover that is still in progress asks again.
void TakeoverCoordinator::run_tick() {
  constexpr Duration kReplyLifetime = 10s;
  if (context_.schedule.get_time() < expiry_time_) return;
  replies_.clear();
  expiry_time_ = context_.schedule.get_time() + kReplyLifetime;
}

}  // namespace hst::replication
