#include "endpoint/status_query.h"

#include "endpoint/cleartext_mac.h"

namespace hst::core {

std::optional<Secret> authenticate_query(const Secret& status_secret, const StatusQueryPacket& query) {
  const StatusQuestion& question = query.question;
  const Secret key =
      derive_status_key(status_secret, {question.connection, question.epoch, question.incarnation});
  if (!has_valid_mac(key, query)) return std::nullopt;
  return key;
}

Bytes make_status_reply(const Secret& status_key, const StatusQuestion& question,
                        const DeliveryAnswer& answer) {
  return encode_with_mac(status_key, StatusReplyPacket{question, answer.state, answer.end_offset});
}

PossibleOwner::PossibleOwner(EndpointContext& context, Route client_route, ConnectionId connection,
                             Epoch epoch, const SocketAddress& address, const OwnerTicket& ticket)
    : address_(address),
      status_key_(ticket.status_key),
      question_{.client_route = client_route,
                .challenge = context.generate_random<Token>(),
                .connection = connection,
                .epoch = epoch,
                .incarnation = ticket.incarnation,
                .first_store_position = ticket.store_position,
                .last_store_position = ticket.store_position} {}

void PossibleOwner::record_store_position(std::uint64_t position, bool is_checkpoint) {
  if (is_checkpoint) question_.first_store_position = position;
  question_.last_store_position = std::max(question_.last_store_position, position);
}

void PossibleOwner::send_query(EndpointContext& context, bool is_fence) const {
  StatusQueryPacket query{question_};
  query.question.is_fence = is_fence;
  context.send_cleartext(address_, encode_with_mac(status_key_, query));
}

bool PossibleOwner::is_own_reply(const StatusReplyPacket& reply) const {
  return reply.question.challenge == question_.challenge && has_valid_mac(status_key_, reply);
}

}  // namespace hst::core
