#pragma once

#include "connection/possible_owner.h"
#include "hst/endpoint.h"

namespace hst::core {

// The content of TakeoverTicket::bytes. It names an ownership whose activation is committed.
struct TakeoverTicketFields {
  Secret resume_secret{};
  Epoch ticket_epoch;  // Of the ownership, or of the takeover that has followed it.
  ConnectionEpoch ownership;
  SocketAddress address;
  OwnerTicket owner_ticket;
  LogGroup group;
  HST_WIRE_FIELDS(resume_secret, ticket_epoch, ownership, address, owner_ticket, group)
};

// Requires owner.has_group().
TakeoverTicket encode_takeover_ticket(const Secret& resume_secret, Epoch ticket_epoch,
                                      const PossibleOwner& owner);
// Throws Error.
TakeoverTicketFields decode_takeover_ticket(ByteView bytes);

}  // namespace hst::core
