#pragma once

#include <functional>

#include "server/account_host.h"

namespace hst::server {

// Runs a session's last handlers (docs/internals/session-ends.md). With accounts, the final ones run only on
// the account's owner, and each advances the session's SessionStage in the record of its changes.
class SessionFinalizer {
 public:
  SessionFinalizer(const Context& context, SessionRunner& runner) : context_(context), runner_(runner) {}

  // For the session's object on this node. If a final end has to wait for its account's owner, the log gets
  // the session's state, and the result is the application's part of that.
  Bytes deactivate_session(SessionHost& host, ByteView undelivered_output, SessionEnd end);
  // For an end that a log has committed. With accounts, `callback` runs once this node has committed the last
  // handlers, or that none is due. It never runs if this node lacks the account or loses it.
  void apply_end(ConnectionId connection, const PendingSessionEnd& end, std::function<void()> callback);
  bool has_uncommitted_ends() const { return uncommitted_end_count_ > 0; }

 private:
  Bytes record_final_state(SessionHost& host);
  void run_final_handlers(SessionHost& host, const SessionEnd& end, std::function<void()> callback);
  // If `handler` throws, its changes to the account are discarded, the session skips to `failure_stage`, and
  // `host.account` is reset.
  void call_handler(SessionHost& host, std::optional<SessionStage> failure_stage,
                    const std::function<void()>& handler);

  const Context& context_;
  SessionRunner& runner_;
  std::size_t uncommitted_end_count_ = 0;
};

}  // namespace hst::server
