#pragma once

#include "base/timers.h"
#include "connection/possible_owner.h"

namespace hst::core {

// Fences every possible owner of a connection that has ended, and combines their answers.
class FinalOffsetResolver {
 public:
  // Queries are repeated at a quarter of this time at first. It is long because the owner is usually down.
  static constexpr Duration kQueryRtt = 40ms;
  // A working log group answers sooner, so its clients add no load to other servers.
  static constexpr Duration kLookupDelay = 1s;

  // `in_doubt` runs from the saved to the sent offset. The first queries leave after `delay`.
  // `lookup_addresses` is not empty, and outlives the resolver.
  FinalOffsetResolver(EndpointContext& context, OffsetRange in_doubt, Duration delay,
                      std::span<const SocketAddress> lookup_addresses);

  // In ascending order of epochs. `acknowledged_offset` is the highest ACK for bytes that the owner delivered
  // itself, or zero.
  void add_owner(const PossibleOwner& owner, StreamOffset acknowledged_offset = {}) {
    owners_.push_back({owner, acknowledged_offset});
  }
  void handle_reply(const auto& reply) {
    for (Entry& entry : owners_) entry.owner.handle_reply(reply);
  }
  // The owner of `epoch` has closed, so it needs no query.
  void handle_last_ack(Epoch epoch, StreamOffset saved_offset);

  // Sends the queries that are due. Returns the result after the last answer or final_offset_timeout.
  // `close_code` is set if the client has closed the connection.
  std::optional<FinalOffsetResolved> poll_result(std::optional<ReasonCode> close_code);
  // The owner of the highest epoch that is known to have been active, or null.
  const PossibleOwner* find_last_active_owner() const;
  TimePoint get_deadline() const {
    return std::min({timeout_.get_deadline(), delay_.get_deadline(), query_timer_.get_deadline()});
  }

 private:
  struct Entry {
    PossibleOwner owner;
    StreamOffset acknowledged_offset;
  };

  // The owners whose answers matter: an active ownership starts where all earlier ones have ended.
  std::span<const Entry> get_relevant_owners() const;
  std::optional<StreamOffset> combine_answers() const;

  EndpointContext& context_;
  std::vector<Entry> owners_;
  OffsetRange in_doubt_;
  Timeout timeout_;
  Timeout delay_;
  RepeatTimer query_timer_;
  Timeout lookup_delay_;
  std::span<const SocketAddress> lookup_addresses_;
  std::size_t lookup_count_ = 0;
};

}  // namespace hst::core
