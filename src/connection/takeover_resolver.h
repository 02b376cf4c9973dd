#pragma once

#include "base/timers.h"
#include "connection/takeover_ticket.h"

namespace hst::core {

// Follows a connection from a ticket's ownership to its last one, and takes that over (protocol.md,
// "Takeovers").
class TakeoverResolver {
 public:
  struct Result {
    CloseCause cause;
    Reason reason;
    FinalOffsetResolved resolved;
  };

  TakeoverResolver(EndpointContext& context, Route client_route, const TakeoverTicketFields& ticket,
                   const TakeoverOptions& options);

  void handle_reply(const GroupReplyPacket& reply);
  void handle_reply(const TakeoverReplyPacket& reply);
  // Sends the queries that are due. Returns the result after the last answer or final_offset_timeout.
  std::optional<Result> poll_result();
  TimePoint get_deadline() const { return std::min(timeout_.get_deadline(), query_timer_.get_deadline()); }

 private:
  void query_ownership(const ConnectionEpoch& ownership, const SocketAddress& address,
                       const OwnerTicket& ticket, const LogGroup& group);
  Result make_final_result(const TakeoverReplyPacket& reply);

  EndpointContext& context_;
  const Route client_route_;
  const Secret resume_secret_;
  const Epoch ticket_epoch_;
  TakeoverOptions options_;
  const TimePoint start_time_;
  std::optional<PossibleOwner> owner_;  // The last ownership that is known to have been activated.
  std::optional<Result> result_;
  Timeout timeout_;
  Timeout lookup_delay_;
  RepeatTimer query_timer_;
  std::size_t lookup_count_ = 0;
};

}  // namespace hst::core
