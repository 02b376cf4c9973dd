#pragma once

#include <map>

#include "server/session_runner.h"

namespace hst::server {

// Keeps each resumable session whose connection has timed out, until the log tells whether its client can
// still resume. Only Session::handle_deactivation() and the return of its queued output are outstanding.
class TimedOutSessions {
 public:
  TimedOutSessions(const Context& context, SessionRunner& runner) : context_(context), runner_(runner) {}

  // `host` has left the SessionTable.
  void add_session(std::unique_ptr<SessionHost> host);
  // The connection's previous session on this node ends before its next one starts.
  void handle_activation(ConnectionId connection);
  // For a node that can wait no longer.
  void end_sessions();

 private:
  using Hosts = std::map<ConnectionId, std::unique_ptr<SessionHost>>;

  ResumeStatus get_resume_status(const SessionHost& host) const;
  void check_sessions();
  Hosts::iterator end_session(Hosts::iterator entry);

  const Context& context_;
  SessionRunner& runner_;
  Hosts hosts_;
  Timer check_timer_{context_.timers, [this] { check_sessions(); }};
};

}  // namespace hst::server
