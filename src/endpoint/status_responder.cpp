#include "endpoint/status_responder.h"

#include "connection/cleartext_mac.h"
#include "handoff/public_address.h"

namespace hst::core {
namespace {

// Clients repeat their queries, so the pending ones can all be forgotten at either bound.
constexpr std::size_t kMaxPendingQueryCount = 1 << 16;
constexpr Duration kPendingQueryLifetime = 5s;

OwnershipId get_ownership(const StatusQuestion& question) {
  return {question.connection, question.epoch, question.incarnation};
}

}  // namespace

std::optional<Secret> StatusResponder::authenticate_query(const auto& query) {
  const OwnershipId ownership = get_ownership(query.question);
  std::optional<Secret> key;
  const auto try_secret = [&](const Secret& secret) {
    return has_valid_mac(key.emplace(derive_status_key(secret, ownership)), query);
  };
  const ReplicatedStore* store = context_.recorder.get_replicated_store();
  const Secret* log_secret = store == nullptr ? nullptr : store->find_log_secret(ownership.incarnation);
  // The last one lets an owner that has lost its disk tell its clients that it has restarted.
  if ((log_secret != nullptr && try_secret(*log_secret)) || try_secret(*context_.status_secret) ||
      try_secret(derive_log_secret(*context_.status_secret, ownership.incarnation))) {
    return key;
  }
  context_.count_drop(DropReason::kAuthenticationFailed);
  return std::nullopt;
}

void StatusResponder::handle_query(const SocketAddress& source, const StatusQueryPacket& query) {
  const std::optional<Secret> key = authenticate_query(query);
  const StatusQuestion& question = query.question;
  // At the owner, the ping that came with the query gets the answer: CLOSE, if the epoch has ended.
  if (!key || (!question.is_fence && find_owner(question) != nullptr)) return;
  const DeliveryAnswer answer =
      find_answer(question, question.is_fence ? QueryKind::kFence : QueryKind::kProbe);
  context_.send_cleartext(
      source, encode_with_mac(*key, StatusReplyPacket{question, answer.state, answer.end_offset}));
  ++context_.statistics.status_queries_answered;
}

void StatusResponder::handle_query(const SocketAddress& source, const GroupQueryPacket& query,
                                   bool has_handshake_backlog) {
  if (context_.recorder.get_replicated_store() == nullptr)
    return context_.count_drop(DropReason::kUnknownRoute);
  if (query.kind == QueryKind::kFence)
    context_.use_replicated_store().locate_log(query.question.incarnation, query.group_version);
  if (const std::optional<Secret> key = authenticate_query(query))
    answer_query({source, query, *key}, has_handshake_backlog);
}

void StatusResponder::answer_query(const PendingQuery& pending, bool has_handshake_backlog) {
  const GroupQueryPacket& query = pending.query;
  const DeliveryAnswer answer = find_answer(query.question, select_query_kind(query), query.failover_timeout);
  if (answer.state != DeliveryState::kPending || query.kind == QueryKind::kProbe)
    return send_reply(pending, answer, /*may_report_loss=*/!has_handshake_backlog);
  expire_pending_queries();
  const bool is_first = pending_queries_.insert_or_assign(get_ownership(query.question), pending).second;
  // The fence is one commit away, and a datagram is the largest cost of a query.
  const bool is_answer_imminent = is_first && query.kind == QueryKind::kFenceIfSilent &&
                                  context_.recorder.get_replicated_store()->get_owner_silence(
                                      query.question.incarnation) >= query.failover_timeout / 2;
  if (!is_answer_imminent) send_reply(pending, answer);
}

void StatusResponder::handle_query(const SocketAddress& source, const TakeoverQueryPacket& query) {
  if (context_.recorder.get_replicated_store() == nullptr)
    return context_.count_drop(DropReason::kUnknownRoute);
  const std::optional<Secret> key = authenticate_query(query);
  if (!key) return;
  const PendingTakeover pending{source, query, *key};
  pending_takeovers_.erase(get_ownership(query.question));
  if (try_answer_takeover(pending)) return;
  expire_pending_queries();
  pending_takeovers_[get_ownership(query.question)] = pending;
}

void StatusResponder::handle_query(const SocketAddress& source, const CloseQueryPacket& query) {
  if (context_.recorder.get_replicated_store() == nullptr)
    return context_.count_drop(DropReason::kUnknownRoute);
  const std::optional<Secret> key = authenticate_query(query);
  if (!key) return;
  context_.use_replicated_store().handle_fenced_close(get_ownership(query.question), query.reason_code);
  answer_query(
      {source, {query.question, QueryKind::kFence, {}, query.group_version, query.member_index}, *key});
}

bool StatusResponder::try_answer_takeover(const PendingTakeover& pending) {
  // An owner that runs has just committed the fence.
  constexpr Duration kMaxOwnerSilence = 250ms;
  const StatusQuestion& question = pending.query.question;
  ReplicatedStore& store = context_.use_replicated_store();
  const TakeoverResult result = store.request_takeover({get_ownership(question), pending.query.ticket_epoch,
                                                        std::bit_cast<std::uint64_t>(question.challenge)});
  if (result.kind == TakeoverResult::Kind::kPending) return false;
  TakeoverReplyPacket reply{question,
                            result.kind,
                            question.incarnation == store.get_incarnation() ||
                                store.is_owner_active(question.incarnation, kMaxOwnerSilence),
                            result.epoch,
                            result.log,
                            result.first_position};
  if (result.kind == TakeoverResult::Kind::kContinued) {
    reply.masked_status_key =
        mask_status_key(result.status_key, pending.key, {question.connection, result.epoch, result.log});
    reply.group = select_member_addresses(context_.config, result.group, pending.source);
  }
  context_.send_cleartext(pending.source, encode_with_mac(pending.key, reply));
  ++context_.statistics.status_queries_answered;
  return true;
}

void StatusResponder::expire_pending_queries() {
  if (context_.now < pending_expiry_time_ &&
      pending_queries_.size() + pending_takeovers_.size() < kMaxPendingQueryCount)
    return;
  pending_queries_.clear();
  pending_takeovers_.clear();
  pending_expiry_time_ = context_.now + kPendingQueryLifetime;
}

// A client whose own machine or path is slow asks for a fence at any time, so its timeout proves nothing.
// This node must have missed the owner for nearly as long. The last eighth covers the delay of the owner's
// messages.
QueryKind StatusResponder::select_query_kind(const GroupQueryPacket& query) const {
  const bool is_premature = query.kind == QueryKind::kFenceIfSilent &&
                            context_.recorder.get_replicated_store()->is_owner_active(
                                query.question.incarnation, query.failover_timeout / 8 * 7);
  return is_premature ? QueryKind::kProbe : query.kind;
}

void StatusResponder::handle_decision(const OwnershipId& ownership) {
  if (const auto takeover = pending_takeovers_.find(ownership);
      takeover != pending_takeovers_.end() && try_answer_takeover(takeover->second))
    pending_takeovers_.erase(takeover);
  const auto entry = pending_queries_.find(ownership);
  if (entry == pending_queries_.end()) return;
  const DeliveryAnswer answer = find_answer(entry->second.query.question, QueryKind::kProbe);
  if (answer.state == DeliveryState::kPending) return;
  send_reply(entry->second, answer);
  pending_queries_.erase(entry);
}

ServerConnection* StatusResponder::find_owner(const StatusQuestion& question) const {
  ServerConnection* owner = table_.find(ConnectionEpoch{question.connection, question.epoch});
  const bool is_match =
      owner != nullptr && question.incarnation == context_.get_incarnation(owner->is_recorded());
  return is_match ? owner : nullptr;
}

DeliveryAnswer StatusResponder::find_answer(const StatusQuestion& question, QueryKind kind,
                                            Duration failover_timeout) {
  const bool is_replicated = context_.recorder.get_replicated_store() != nullptr;
  if (ServerConnection* owner = kind == QueryKind::kFence ? find_owner(question) : nullptr) {
    context_.schedule(owner->get_handle());
    const DeliveryAnswer answer = owner->handle_client_fence();
    // In a log group, only a committed fence yields an answer.
    if (!is_replicated || !owner->is_recorded()) return answer;
  }
  const DeliveryStore::ObservedPositions positions{question.first_store_position,
                                                   question.last_store_position};
  if (is_replicated)
    return context_.use_replicated_store().answer_query(get_ownership(question), positions, kind,
                                                        failover_timeout);
  DeliveryStore* store = context_.config.delivery_store;
  return store == nullptr ? DeliveryAnswer{} : store->find_delivery(get_ownership(question), positions);
}

void StatusResponder::send_reply(const PendingQuery& pending, const DeliveryAnswer& answer,
                                 bool may_report_loss) {
  const GroupQueryPacket& query = pending.query;
  GroupReplyPacket reply{query.question, query.group_version, query.member_index, answer.state,
                         answer.end_offset};
  const ReplicatedStore& store = *context_.recorder.get_replicated_store();
  if (answer.state == DeliveryState::kPending && query.failover_timeout > 0s) {
    if (store.is_owner_active(query.question.incarnation, query.failover_timeout / 3)) {
      reply.end_offset = GroupReplyPacket::kOwnerIsActive;
    } else if (may_report_loss &&
               store.get_owner_silence(query.question.incarnation) >= query.failover_timeout) {
      reply.end_offset = GroupReplyPacket::kOwnerIsLost;
    }
  }
  const LogGroup* group = store.find_group(query.question.incarnation);
  if (group != nullptr && group->version > query.group_version) {
    reply.newer_group = select_member_addresses(context_.config, *group, pending.source);
    reply.group_version = group->version;
    // A node that is no member gets the index after the last.
    const std::string& name = context_.find_local_group()->members.front().name;
    reply.member_index = static_cast<std::uint8_t>(std::ranges::find(group->members, name, &LogMember::name) -
                                                   group->members.begin());
  }
  context_.send_cleartext(pending.source, encode_with_mac(pending.key, reply));
  ++context_.statistics.status_queries_answered;
}

}  // namespace hst::core
