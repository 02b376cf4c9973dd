#pragma once

#include "base/timers.h"
#include "connection/endpoint_context.h"
#include "wire/packet.h"

namespace hst::core {

// The end of a connection at one side (protocol.md, "Closing"). Delivery has stopped in every phase.
class CloseState {
 public:
  enum class Phase : std::uint8_t {
    kFlushing,         // After close(): the written bytes are still being sent.
    kAwaitingLastAck,  // The application has yet to acknowledge what it consumed.
    kClosing,          // CLOSE is repeated until the peer answers.
    kLingering,        // CLOSE answers late packets.
    kExpired,
  };

  CloseState(EndpointContext& context, const ConnectionProfile& profile, const Reason& reason);
  ~CloseState() { enter_phase(Phase::kExpired); }
  CloseState(const CloseState&) = delete;
  CloseState& operator=(const CloseState&) = delete;

  // Leaves kFlushing, or corrects the cause in kAwaitingLastAck.
  void await_last_ack(CloseCause cause, const Reason& reason);
  // Leaves kAwaitingLastAck.
  void handle_last_ack(bool can_send);
  void handle_packet(const Packet& packet);
  // Requires kLingering, which then lasts for at least the liveness timeout.
  void extend_lingering() {
    if (is_peer_informed()) timeout_.start(context_.config.liveness_timeout);
  }
  // Applies the timeout of kClosing or kLingering.
  void apply_timeout();
  void write_frames(const RepeatSchedule& schedule, StreamOffset saved_offset, Capabilities peer_capabilities,
                    Writer& frames);
  void write_close_frames(StreamOffset saved_offset, bool requests_reply, Capabilities peer_capabilities,
                          Writer& frames) const;

  Phase get_phase() const { return phase_; }
  CloseCause get_cause() const { return cause_; }
  const Reason& get_reason() const { return reason_; }
  bool has_phase_expired() const { return timeout_.has_expired(context_.now); }
  TimePoint get_deadline() const { return std::min(timeout_.get_deadline(), close_timer_.get_deadline()); }

 private:
  bool is_deliberate() const {
    return cause_ == CloseCause::kCompleted || cause_ == CloseCause::kClosedLocally;
  }
  bool is_peer_informed() const { return has_peer_closed_ || cause_ == CloseCause::kHandedOff; }
  void enter_phase(Phase phase);

  EndpointContext& context_;
  const bool resolves_final_offset_;
  Phase phase_ = Phase::kFlushing;
  CloseCause cause_ = CloseCause::kClosedLocally;
  bool has_peer_closed_ = false;
  bool is_reply_due_ = false;
  Reason reason_;
  Timeout timeout_;
  RepeatTimer close_timer_;
};

}  // namespace hst::core
