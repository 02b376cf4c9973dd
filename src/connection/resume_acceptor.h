#pragma once

#include "base/timers.h"
#include "connection/endpoint_context.h"
#include "stream/stream.h"

namespace hst::core {

// The server's side of a resume, from the end of the handshake to the activation (protocol.md, "Resume").
class ResumeAcceptor {
 public:
  struct Refusal {
    bool is_permanent = false;  // No other member will accept the resume either.
    Reason reason;
  };
  struct Activation {
    LogPosition predecessor;
    HandoffActivated state;
  };
  struct AwaitingProof {};
  using State = std::variant<AwaitingProof, ResumeRequest, ResumeGranted, Activation, Refusal>;

  // Chooses the ownership that a resume at `point` would create. Requires a replicated store.
  static ResumeOffer make_offer(EndpointContext& context, const ResumePoint& point);

  ResumeAcceptor(EndpointContext& context, ConnectionHandle handle, const ResumePoint& point, Epoch epoch);
  ~ResumeAcceptor();
  ResumeAcceptor(const ResumeAcceptor&) = delete;
  ResumeAcceptor& operator=(const ResumeAcceptor&) = delete;

  void handle_client_frames(const Packet& packet);
  // Asks the store for its decision and applies the timeout. Returns the application's event for a new grant.
  std::optional<HandoffOffered> poll_grant();
  void refuse(const Reason& reason) { state_ = Refusal{/*is_permanent=*/false, reason}; }
  // Requires the grant. Validates the state and, unless it refuses that, restores `output`.
  void accept(SendBuffer& output);
  std::optional<Activation> take_activation();

  bool is_announced() const { return is_announced_; }
  const Refusal* get_refusal() const { return std::get_if<Refusal>(&state_); }
  TimePoint get_deadline() const { return timeout_.get_deadline(); }

 private:
  State verify_grant(ResumeGranted grant) const;

  EndpointContext& context_;
  const ConnectionHandle handle_;
  const ResumePoint point_;
  const Epoch epoch_;
  State state_;
  bool is_announced_ = false;
  Timeout timeout_;
};

}  // namespace hst::core
