#pragma once

#include "base/timers.h"
#include "connection/endpoint_context.h"
#include "stream/stream.h"

namespace hst::core {

// Chooses the ownership that one resume would create. It holds copies, so any thread can use it.
class ResumeOfferMaker {
 public:
  // Requires a replicated store.
  ResumeOfferMaker(const EndpointContext& context, const SocketAddress& client_address);
  std::optional<ResumeOffer> make_offer(const ResumePoint& point) const;

 private:
  std::uint64_t epoch_gap_;
  TicketIssuer ticket_issuer_;
  LogGroup group_;
  std::uint32_t window_size_;
};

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
    bool has_session_ended = false;
  };
  struct AwaitingProof {};
  using State = std::variant<AwaitingProof, ResumeRequest, ResumeGranted, Activation, Refusal>;

  ResumeAcceptor(EndpointContext& context, ConnectionHandle handle, const ResumePoint& point,
                 const ResumeOffer& offer);
  ~ResumeAcceptor();
  ResumeAcceptor(const ResumeAcceptor&) = delete;
  ResumeAcceptor& operator=(const ResumeAcceptor&) = delete;

  // For the first valid ResumeFrame, returns the stream's receive window.
  std::optional<OffsetRange> handle_resume_frame(const ResumeFrame& frame);
  // Asks the store for its decision and applies the timeout. Returns the application's event for a new grant.
  std::optional<HandoffOffered> poll_grant();
  void refuse(const Reason& reason) { state_ = Refusal{/*is_permanent=*/false, reason}; }
  // Requires the grant. Validates the state and, unless it refuses that, restores `output`.
  void accept(SendBuffer& output);
  std::optional<Activation> take_activation();

  bool has_proof() const { return !std::holds_alternative<AwaitingProof>(state_); }
  bool is_announced() const { return is_announced_; }
  const Refusal* get_refusal() const { return std::get_if<Refusal>(&state_); }
  TimePoint get_deadline() const { return timeout_.get_deadline(); }

 private:
  State verify_grant(ResumeGranted grant) const;

  EndpointContext& context_;
  const ConnectionHandle handle_;
  const ResumePoint point_;
  const Epoch epoch_;
  const std::uint32_t window_size_;
  StreamOffset final_offset_;
  TimePoint outage_start_time_;
  State state_;
  bool is_announced_ = false;
  Timeout timeout_;
};

}  // namespace hst::core
