#pragma once

#include "server/admission.h"
#include "server/control_service.h"
#include "server/placement_reconciler.h"
#include "server/session_runner.h"

namespace hst::server {

// Decides which connections the node takes, and passes their events to the components.
struct EventRouter {
  void handle_event(const Event& event) const;
  // The EndpointConfig::state_validator. It creates or restores the session, and does not call the Endpoint.
  std::optional<Reason> validate_state(ConnectionHandle handle, const HandoffActivated& activated) const;

  const Context& context;
  SessionRunner& runner;
  TargetSelector& targets;
  HandoffScheduler& scheduler;
  Admission& admission;
  Drainer& drainer;
  PlacementReconciler& reconciler;
  ControlService& control;
  const Disconnector& disconnector;

 private:
  SessionHost& add_host(ConnectionHandle handle, SessionPhase phase) const;
  // Why the node takes no new logon or handoff.
  std::optional<Reason> get_refusal(bool is_logon) const;
  std::optional<Reason> check_offer(const HandoffOffered& offer) const;
  void handle_accept(ConnectionHandle handle, const PeerIdentity& peer) const;
  void handle_offer(ConnectionHandle handle, const HandoffOffered& offer) const;
  void record_resume(const SessionHost& host, const HandoffOffered& offer) const;
  void serve_host(SessionHost& host) const;
  void handle_activation(SessionHost& host) const;
  void handle_freeze_request(SessionHost& host, Epoch epoch) const;
  void handle_outcome(SessionHost& host, const HandoffFinished& finished) const;
  void handle_close(SessionHost& host, const Closed& closed) const;
};

}  // namespace hst::server
