#pragma once

#include <map>
#include <set>

#include "hst/message_store.h"
#include "server/session_finalizer.h"

namespace hst::server {

// Repeats each unconfirmed end in this node's logs to the owner of its account, until that has applied it
// (docs/internals/session-ends.md).
class SessionEndRouter {
 public:
  SessionEndRouter(const Context& context, SessionFinalizer& finalizer);

  bool has_due_work() const { return log_ != nullptr && log_->has_session_ends(); }
  void run_due_work();
  void handle_location(const AccountLocated& located);
  void handle_message(const std::string& account, const SessionEndMessage& message);

 private:
  void deliver_end(const OwnershipId& ownership, Duration retry_interval);
  void schedule_delivery(const OwnershipId& ownership, Duration delay, Duration next_retry_interval);
  // Whether this node has yet to see the end of that ownership's connection.
  bool has_running_session(const std::string& account, const OwnershipId& ownership) const;

  const Context& context_;
  SessionFinalizer& finalizer_;
  ReplicatedLog* const log_ = context_.replicated_log;  // May be null.
  std::map<OwnershipId, TimerQueue::Key> retry_timers_;
  std::map<std::string, std::set<OwnershipId>> unlocated_ends_;  // By account.
};

}  // namespace hst::server
