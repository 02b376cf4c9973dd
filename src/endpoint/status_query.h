// Status queries and the final offset (protocol.md, "Final offset").
#pragma once

#include "base/timers.h"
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
  // At a checkpoint no byte is in doubt, so the answer no longer depends on earlier records, which may
  // expire.
  void record_store_position(std::uint64_t position, bool is_checkpoint);
  void send_query(EndpointContext& context, bool is_fence) const;
  bool is_own_reply(const StatusReplyPacket& reply) const;

 private:
  SocketAddress address_;
  Secret status_key_;
  StatusQuestion question_;
};

// Fences every possible owner of a connection that has ended, and combines their answers.
class FinalOffsetResolver {
 public:
  // `in_doubt` runs from the saved to the sent offset. The first queries leave after `delay`.
  FinalOffsetResolver(EndpointContext& context, OffsetRange in_doubt, Duration delay);

  // `acknowledged_offset` is the highest ACK for bytes that the owner delivered itself, or zero.
  void add_owner(const PossibleOwner& owner, StreamOffset acknowledged_offset);
  void handle_reply(const StatusReplyPacket& reply);
  void handle_answer(Epoch epoch, const DeliveryAnswer& answer);

  // Sends the queries that are due. Returns the result once every owner has answered or the time is up.
  std::optional<FinalOffsetResolved> poll_result();
  TimePoint get_deadline() const {
    return std::min({timeout_.get_deadline(), delay_.get_deadline(), query_timer_.get_deadline()});
  }

 private:
  struct PendingOwner {
    PossibleOwner owner;
    StreamOffset acknowledged_offset;
  };

  EndpointContext& context_;
  std::vector<PendingOwner> pending_owners_;
  std::optional<StreamOffset> final_offset_;  // The maximum so far; empty after an owner did not know.
  StreamOffset sent_offset_;
  Timeout timeout_;
  Timeout delay_;
  RepeatTimer query_timer_;
};

}  // namespace hst::core
