#pragma once

#include <map>

#include "server/session_runner.h"

namespace hst::server {

// Keeps each session whose connection has ended, while its last handlers cannot run yet.
//
// - A resumable session that has timed out waits until the log tells whether its client can still resume.
// - A session that no node will continue waits until this node owns its account.
class EndedSessions {
 public:
  EndedSessions(const Context& context, SessionRunner& runner) : context_(context), runner_(runner) {}

  // Otherwise SessionRunner::end_session() needs no preparation.
  static bool accepts_session(const SessionHost& host, CloseCause cause);
  // `host` has left the SessionTable.
  void add_session(std::unique_ptr<SessionHost> host, const SessionEnd& end);
  // The connection's previous session on this node ends before its next one starts.
  void handle_activation(const SessionHost& host);
  // A session whose client can resume beyond `stop_time` ends without waiting for that.
  void set_stop_time(TimePoint stop_time) { stop_time_ = stop_time; }
  // Ends the sessions whose clients may still resume. The others keep waiting for their accounts.
  void stop_awaiting_resumes();
  // For a node that can wait no longer.
  void end_sessions();
  // Ends the sessions that wait for `account`, until an exception has cost this node the account again.
  void handle_acquisition(const std::string& account);

  bool is_empty() const { return entries_.empty(); }
  bool has_sessions(const std::string& account) const { return !list_connections(account).empty(); }
  bool needs_account(const std::string& account) const;
  // Whether a client may still resume.
  bool awaits_resume() const { return resumable_count_ > 0; }
  std::vector<const SessionHost*> list_resumable_hosts() const;

 private:
  using Key = std::pair<std::string, ConnectionId>;  // The string is the account.
  struct Entry {
    std::unique_ptr<SessionHost> host;
    SessionEnd end;
    bool may_resume = false;
    TimePoint resume_deadline = kNever;
  };

  std::vector<ConnectionId> list_connections(const std::string& account) const;
  void update_resume_status(Entry& entry);
  void check_sessions();
  void advance_session(const Key& key);
  void end_session(const Key& key);

  const Context& context_;
  SessionRunner& runner_;
  std::map<Key, Entry> entries_;
  std::size_t resumable_count_ = 0;
  TimePoint stop_time_ = kNever;
  Timer check_timer_{context_.timers, [this] { check_sessions(); }};
};

}  // namespace hst::server
