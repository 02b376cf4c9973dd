#include "connection/possible_owner.h"

#include <algorithm>
#include <numeric>

#include "connection/cleartext_mac.h"

namespace hst::core {

PossibleOwner::PossibleOwner(EndpointContext& context, Route client_route, const ConnectionEpoch& ownership,
                             const SocketAddress& address, const OwnerTicket& ticket)
    : address_(address),
      status_key_(ticket.status_key),
      question_{.client_route = client_route,
                .challenge = context.generate_random<Token>(),
                .connection = ownership.connection,
                .epoch = ownership.epoch,
                .incarnation = ticket.incarnation,
                .first_store_position = ticket.store_position,
                .last_store_position = ticket.store_position} {}

void PossibleOwner::record_store_position(std::uint64_t position, bool is_checkpoint) {
  if (is_checkpoint) question_.first_store_position = position;
  question_.last_store_position = std::max(question_.last_store_position, position);
}

void PossibleOwner::update_group(const LogGroup& group) {
  if (group.members.empty() || (has_group() && group.version <= group_.version)) return;
  group_ = group;
  responsive_members_.reset();
}

std::vector<std::size_t> PossibleOwner::rank_member_indexes() const {
  std::vector<std::size_t> indexes(group_.members.size());
  std::iota(indexes.rbegin(), indexes.rend(), 0);
  // The owner's node stays last. The connection ID spreads a lost owner's clients over the other members.
  const std::size_t rotation =
      question_.connection.get_value() % std::max<std::size_t>(indexes.size() - 1, 1);
  std::rotate(indexes.begin(), indexes.begin() + static_cast<std::ptrdiff_t>(rotation), indexes.end() - 1);
  if (is_owner_preferred_) std::rotate(indexes.begin(), indexes.end() - 1, indexes.end());
  std::vector<std::size_t> ranking;
  for (const bool is_responsive : {true, false}) {
    std::ranges::copy_if(indexes, std::back_inserter(ranking), [&](std::size_t index) {
      return (index == 0 ? is_node_running() : responsive_members_[index]) == is_responsive;
    });
  }
  return ranking;
}

std::vector<LogMember> PossibleOwner::rank_members() const {
  std::vector<LogMember> members;
  for (const std::size_t index : rank_member_indexes()) members.push_back(group_.members[index]);
  return members;
}

void PossibleOwner::set_resume_keys(const ResumeKeysFrame& frame) {
  if (frame.group_version != group_.version) return;
  resume_keys_.clear();
  for (const ResumeKey& key : frame.keys) {
    if (key.member_index < group_.members.size())
      resume_keys_.emplace_back(group_.members[key.member_index].name, key);
  }
}

std::optional<PreSharedKey> PossibleOwner::find_resume_key(const std::string& member_name) const {
  for (const auto& [name, key] : resume_keys_) {
    if (name == member_name) return make_resume_key(key, {question_.connection, question_.epoch}, name);
  }
  return std::nullopt;
}

void PossibleOwner::query_owner(EndpointContext& context, bool is_fence) const {
  StatusQueryPacket query{question_};
  query.question.is_fence = is_fence;
  context.send_cleartext(address_, encode_with_mac(status_key_, query));
}

void PossibleOwner::send_group_query(EndpointContext& context, std::size_t member_index, QueryKind kind,
                                     Duration failover_timeout) const {
  const GroupQueryPacket query{question_, kind, failover_timeout, group_.version,
                               static_cast<std::uint8_t>(member_index)};
  context.send_cleartext(member_index == 0 ? address_ : group_.members[member_index].public_address,
                         encode_with_mac(status_key_, query));
}

void PossibleOwner::query_group(EndpointContext& context, QueryKind kind, Duration failover_timeout) const {
  // The owner's node cannot confirm the owner's silence.
  for (std::size_t index = kind == QueryKind::kFence ? 0 : 1; index < group_.members.size(); ++index)
    send_group_query(context, index, kind, failover_timeout);
}

void PossibleOwner::query_member(EndpointContext& context, std::size_t rotation, QueryKind kind,
                                 Duration failover_timeout) const {
  const std::size_t other_count = group_.members.size() - 1;
  if (other_count == 0) return;
  send_group_query(context, 1 + (question_.connection.get_value() + rotation) % other_count, kind,
                   failover_timeout);
}

void PossibleOwner::query_best_member(EndpointContext& context, QueryKind kind,
                                      Duration failover_timeout) const {
  send_group_query(context, rank_member_indexes().front(), kind, failover_timeout);
}

void PossibleOwner::send_fence(EndpointContext& context) const {
  if (has_group()) return query_group(context, QueryKind::kFence);
  query_owner(context, /*is_fence=*/true);
}

void PossibleOwner::send_close(EndpointContext& context, ReasonCode reason_code) const {
  for (std::size_t index = 0; index < group_.members.size(); ++index) {
    const CloseQueryPacket query{question_, reason_code, group_.version, static_cast<std::uint8_t>(index)};
    context.send_cleartext(index == 0 ? address_ : group_.members[index].public_address,
                           encode_with_mac(status_key_, query));
  }
}

void PossibleOwner::send_lookup(EndpointContext& context, const SocketAddress& address) const {
  if (!has_group()) return;
  const GroupQueryPacket query{question_, QueryKind::kFence, {}, group_.version, /*member_index=*/UINT8_MAX};
  context.send_cleartext(address, encode_with_mac(status_key_, query));
}

bool PossibleOwner::is_own_reply(const auto& reply) const {
  return reply.question.challenge == question_.challenge && has_valid_mac(status_key_, reply);
}

void PossibleOwner::send_takeover(EndpointContext& context, Epoch ticket_epoch) const {
  const Bytes query = encode_with_mac(status_key_, TakeoverQueryPacket{question_, ticket_epoch});
  for (std::size_t index = 0; index < group_.members.size(); ++index)
    context.send_cleartext(index == 0 ? address_ : group_.members[index].public_address, query);
}

bool PossibleOwner::is_takeover_reply(const TakeoverReplyPacket& reply) const { return is_own_reply(reply); }

bool PossibleOwner::handle_reply(const StatusReplyPacket& reply) {
  if (!is_own_reply(reply)) return false;
  has_ended_ = true;
  if (reply.question.is_fence) record_answer({reply.state, reply.end_offset});
  return true;
}

bool PossibleOwner::handle_reply(const GroupReplyPacket& reply) {
  if (!is_own_reply(reply)) return false;
  update_group(reply.newer_group);
  if (reply.group_version == group_.version && reply.member_index < group_.members.size())
    responsive_members_.set(reply.member_index);
  record_answer({reply.state, reply.end_offset});
  return true;
}

void PossibleOwner::record_answer(const DeliveryAnswer& answer) {
  if (answer.state == DeliveryState::kPending || answer_.state != DeliveryState::kPending) return;
  answer_ = answer;
  has_ended_ = true;
}

}  // namespace hst::core
