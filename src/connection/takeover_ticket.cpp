#include "connection/takeover_ticket.h"

#include "connection/failover.h"
#include "wire/message_buffer.h"

namespace hst {

TakeoverTicket make_takeover_ticket(const ResumeState& state) {
  return core::encode_takeover_ticket(state.secret, state.point.last_epoch, state.predecessor);
}

namespace core {

TakeoverTicket encode_takeover_ticket(const Secret& resume_secret, Epoch ticket_epoch,
                                      const PossibleOwner& owner) {
  TakeoverTicket ticket{owner.get_connection(), owner.get_address(), owner.get_epoch(), ticket_epoch,
                        owner.get_group().version};
  append_values(ticket.bytes, TakeoverTicketFields{resume_secret,
                                                   ticket_epoch,
                                                   {owner.get_connection(), owner.get_epoch()},
                                                   owner.get_address(),
                                                   owner.get_ticket(),
                                                   owner.get_group()});
  return ticket;
}

TakeoverTicketFields decode_takeover_ticket(ByteView bytes) {
  TakeoverTicketFields fields;
  Reader reader(bytes);
  reader.read(fields);
  if (!reader.is_valid() || fields.group.members.empty())
    throw Error(ErrorKind::kInvalidArgument, "the takeover ticket is malformed");
  return fields;
}

}  // namespace core
}  // namespace hst
