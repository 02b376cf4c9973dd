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
  std::size_t window_size_;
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
  };
  struct AwaitingProof {};
  using State = std::variant<AwaitingProof, ResumeRequest, ResumeGranted, Activation, Refusal>;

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
