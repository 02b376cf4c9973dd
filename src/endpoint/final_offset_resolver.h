#pragma once

#include "base/timers.h"
#include "endpoint/status_query.h"

namespace hst::core {

// Fences every possible owner of a connection that has ended, and combines their answers.
class FinalOffsetResolver {
 public:
  // `in_doubt` runs from the saved to the sent offset. The first queries leave after `delay`.
  FinalOffsetResolver(EndpointContext& context, OffsetRange in_doubt, Duration delay);

  // `acknowledged_offset` is the highest ACK for bytes that the owner delivered itself, or zero.
  void add_owner(const PossibleOwner& owner, StreamOffset acknowledged_offset);
  void handle_reply(const StatusReplyPacket& reply);
  void handle_answer(Epoch epoch, const DeliveryAnswer& answer);

  // Sends the queries that are due. Returns the result after the last answer or final_offset_timeout.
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
