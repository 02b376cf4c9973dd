#include "server/timed_out_sessions.h"

#include "server/account_keeper.h"

namespace hst::server {
namespace {

constexpr Duration kResumeCheckInterval = std::chrono::milliseconds{250};

}  // namespace

void TimedOutSessions::add_session(std::unique_ptr<SessionHost> host) {
  context_.timers.cancel_timer(host->timer);
  context_.accounts.retain_account(host->state.account);
  // The account can still leave with another session.
  if (AccountHost* account = std::exchange(host->account, nullptr))
    account->handle_session_end(host->connection_id, CloseCause::kTimedOut);
  const ConnectionId connection = host->connection_id;
  hosts_.emplace(connection, std::move(host));
  check_timer_.set_timeout(kResumeCheckInterval);
}

void TimedOutSessions::handle_activation(ConnectionId connection) {
  if (const auto entry = hosts_.find(connection); entry != hosts_.end()) end_session(entry);
}

void TimedOutSessions::end_sessions() {
  while (!hosts_.empty()) end_session(hosts_.begin());
}

ResumeStatus TimedOutSessions::get_resume_status(const SessionHost& host) const {
  return context_.replicated_log->get_resume_status(host.connection_id, host.epoch);
}

void TimedOutSessions::check_sessions() {
  for (auto entry = hosts_.begin(); entry != hosts_.end();)
    entry =
        get_resume_status(*entry->second) == ResumeStatus::kPossible ? std::next(entry) : end_session(entry);
  if (!hosts_.empty()) check_timer_.set_timeout(kResumeCheckInterval);
}

TimedOutSessions::Hosts::iterator TimedOutSessions::end_session(Hosts::iterator entry) {
  SessionHost& host = *entry->second;
  context_.accounts.stop_retaining_account(host.state.account);
  host.account = context_.accounts.find_host(host.state.account);
  const bool has_expired = get_resume_status(host) == ResumeStatus::kExpired;
  runner_.end_session(host, /*was_frozen=*/false,
                      {has_expired ? CloseCause::kTimedOut : CloseCause::kFenced});
  return hosts_.erase(entry);
}

}  // namespace hst::server
