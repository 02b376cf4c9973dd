// Status queries and their replies (protocol.md, "Final offset").
#pragma once

#include "endpoint/endpoint_context.h"
#include "wire/cleartext_packets.h"

namespace hst::core {

// Server: the key of `query`, if the query is authentic.
std::optional<Secret> authenticate_query(const Secret& status_secret, const StatusQueryPacket& query);
Bytes make_status_reply(const Secret& status_key, const StatusQuestion& question,
                        const DeliveryAnswer& answer);

// A server that owns, or may come to own, an epoch of a client's connection.
class PossibleOwner {
 public:
  PossibleOwner(EndpointContext& context, Route client_route, ConnectionId connection, Epoch epoch,
                const SocketAddress& address, const OwnerTicket& ticket);

  Epoch get_epoch() const { return question_.epoch; }
  // At a checkpoint no byte is in doubt, so the store's earlier records may expire.
  void record_store_position(std::uint64_t position, bool is_checkpoint);
  void send_query(EndpointContext& context, bool is_fence) const;
  bool is_own_reply(const StatusReplyPacket& reply) const;

 private:
  SocketAddress address_;
  Secret status_key_;
  StatusQuestion question_;
};

}  // namespace hst::core
