#include "server/ended_sessions.h"

#include <algorithm>

#include "server/account_keeper.h"

namespace hst::server {
namespace {

constexpr Duration kResumeCheckInterval = std::chrono::milliseconds{250};

// Whether no node continues the session. For kTimedOut, that requires that its client cannot resume.
bool is_final_cause(CloseCause cause) {
  return cause == CloseCause::kCompleted || cause == CloseCause::kClosedLocally ||
         cause == CloseCause::kClosedByPeer || cause == CloseCause::kTimedOut;
}

bool can_resume(const SessionHost& host, CloseCause cause) {
  return cause == CloseCause::kTimedOut && host.flags.is_resumable;
}

}  // namespace

// A session that still has its logon was never activated on any node, so the application awaits no end.
bool EndedSessions::accepts_session(const SessionHost& host, CloseCause cause) {
  return host.session && !host.state.logon && is_final_cause(cause) &&
         (can_resume(host, cause) || host.flags.awaits_account || !host.is_activated());
}

void EndedSessions::add_session(std::unique_ptr<SessionHost> host, const SessionEnd& end) {
  context_.timers.cancel_timer(host->timer);
  const bool may_resume = can_resume(*host, end.cause);
  // The account can still leave with another session.
  if (AccountHost* account = std::exchange(host->account, nullptr); account != nullptr && may_resume)
    account->handle_session_end(host->connection_id, CloseCause::kTimedOut);
  const Key key{host->state.account, host->connection_id};
  entries_.emplace(key, Entry{std::move(host), end, may_resume});
  if (!may_resume) return advance_session(key);
  entries_.at(key).resume_deadline = context_.get_time() + context_.replicated_log->get_resume_timeout();
  ++resumable_count_;
  check_timer_.set_timeout(kResumeCheckInterval);
}

void EndedSessions::handle_activation(const SessionHost& host) {
  if (entries_.empty()) return;
  if (const Key key{host.state.account, host.connection_id}; entries_.contains(key)) end_session(key);
}

void EndedSessions::stop_awaiting_resumes() {
  stop_time_ = TimePoint::min();
  check_sessions();
}

void EndedSessions::end_sessions() {
  while (!entries_.empty()) end_session(Key{entries_.begin()->first});
}

void EndedSessions::handle_acquisition(const std::string& account) {
  for (const ConnectionId connection : list_connections(account)) advance_session({account, connection});
}

bool EndedSessions::needs_account(const std::string& account) const {
  return std::ranges::any_of(list_connections(account), [&](ConnectionId connection) {
    return !entries_.at({account, connection}).may_resume;
  });
}

std::vector<const SessionHost*> EndedSessions::list_resumable_hosts() const {
  std::vector<const SessionHost*> hosts;
  for (const auto& [key, entry] : entries_) {
    if (entry.may_resume) hosts.push_back(entry.host.get());
  }
  return hosts;
}

std::vector<ConnectionId> EndedSessions::list_connections(const std::string& account) const {
  std::vector<ConnectionId> connections;
  for (auto entry = entries_.lower_bound({account, {}});
       entry != entries_.end() && entry->first.first == account; ++entry)
    connections.push_back(entry->first.second);
  return connections;
}

void EndedSessions::update_resume_status(Entry& entry) {
  const ResumeStatus status =
      context_.replicated_log->get_resume_status(entry.host->connection_id, entry.host->epoch);
  entry.end.cause = status == ResumeStatus::kExpired ? CloseCause::kTimedOut : CloseCause::kFenced;
  if (status == ResumeStatus::kPossible && entry.resume_deadline <= stop_time_) return;
  entry.may_resume = false;
  --resumable_count_;
}

void EndedSessions::check_sessions() {
  for (auto next = entries_.begin(); next != entries_.end();) {
    auto& [key, entry] = *next++;
    if (!entry.may_resume) continue;
    update_resume_status(entry);
    advance_session(Key{key});
  }
  if (awaits_resume()) check_timer_.set_timeout(kResumeCheckInterval);
}

void EndedSessions::advance_session(const Key& key) {
  const Entry& entry = entries_.at(key);
  if (entry.may_resume) return;
  if (!is_final_cause(entry.end.cause) || !context_.accounts.is_absent(key.first)) return end_session(key);
  context_.accounts.update_demand(key.first);
}

void EndedSessions::end_session(const Key& key) {
  Entry& entry = entries_.at(key);
  if (entry.may_resume) update_resume_status(entry);
  if (entry.may_resume) --resumable_count_;
  SessionHost& host = *entry.host;
  host.account = context_.accounts.find_host(key.first);
  // Its previous node has reported only that it may continue here.
  const bool has_account = host.account != nullptr || !context_.application.get_protocol().has_accounts;
  if (!host.is_activated() && is_final_cause(entry.end.cause) && has_account && context_.can_commit())
    runner_.activate_ended_session(host);
  runner_.end_session(host, /*was_frozen=*/false, entry.end);
  entries_.erase(key);
  context_.accounts.update_demand(key.first);
}

}  // namespace hst::server
