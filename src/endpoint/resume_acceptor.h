#pragma once

#include "base/timers.h"
#include "endpoint/endpoint_context.h"
#include "stream/stream.h"

namespace hst::core {

// The server's side of a resume, from the end of the handshake to the activation (protocol.md, "Resume").
class ResumeAcceptor {
 public:
  struct Refusal {
    bool is_permanent = false;  // No other member will accept the resume either.
    Reason reason;
  };
  struct AwaitingProof {};
  using State = std::variant<AwaitingProof, ResumeRequest, ResumeGranted, Refusal>;

  // Chooses the ownership that a resume at `point` would create. Requires a replicated store.
  static ResumeOffer make_offer(EndpointContext& context, const ResumePoint& point);

  ResumeAcceptor(EndpointContext& context, ConnectionHandle handle, const ResumePoint& point, Epoch epoch);
  ~ResumeAcceptor();
  ResumeAcceptor(const ResumeAcceptor&) = delete;
  ResumeAcceptor& operator=(const ResumeAcceptor&) = delete;

  void handle_proof(const ResumeFrame& frame);
  // Asks the store for its decision and applies the timeout. Returns whether this call obtained the grant.
  bool poll_grant();
  // These require the grant. accept() validates the state and, unless it refuses that, restores the output.
  void refuse(const Reason& reason) { state_ = Refusal{/*is_permanent=*/false, reason}; }
  std::optional<HandoffActivated> accept(SendBuffer& output);

  const ResumeGranted* get_grant() const { return std::get_if<ResumeGranted>(&state_); }
  const Refusal* get_refusal() const { return std::get_if<Refusal>(&state_); }
  TimePoint get_deadline() const { return timeout_.get_deadline(); }

 private:
  State verify_grant(ResumeGranted grant) const;

  EndpointContext& context_;
  const ConnectionHandle handle_;
  const ResumePoint point_;
  const Epoch epoch_;
  State state_;
  Timeout timeout_;
};

}  // namespace hst::core
