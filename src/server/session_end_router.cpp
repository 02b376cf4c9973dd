#include "server/session_end_router.h"

#include "hst/state_codec.h"
#include "server/account_keeper.h"
#include "support/logging.h"

namespace hst::server {
namespace {

constexpr Duration kFinalStatePollInterval = std::chrono::milliseconds{10};
// A retry restarts the search for the account, and a sweep of 1,000 nodes takes about 30 s.
constexpr Duration kMinEndRetryInterval = std::chrono::seconds{1};
constexpr Duration kMaxEndRetryInterval = std::chrono::seconds{64};

// A message is this confirmation, which a notice extends by the fields of the end.
Bytes encode_confirmation(const OwnershipId& ownership) {
  return encode_state(ownership.connection, ownership.epoch, ownership.incarnation);
}

Bytes encode_notice(const OwnershipId& ownership, const PendingSessionEnd& end) {
  Bytes notice = encode_confirmation(ownership);
  StateWriter(notice).write_fields(end.cause, end.reason_code, end.state.state_version,
                                   end.state.application_state, end.state.state_changes);
  return notice;
}

}  // namespace

SessionEndRouter::SessionEndRouter(const Context& context, SessionFinalizer& finalizer)
    : context_(context), finalizer_(finalizer) {
  if (log_ != nullptr) log_->enable_session_end_delivery();
}

void SessionEndRouter::run_due_work() {
  if (!has_due_work()) return;
  for (const OwnershipId& ownership : log_->take_session_ends()) deliver_end(ownership, kMinEndRetryInterval);
}

void SessionEndRouter::deliver_end(const OwnershipId& ownership, Duration retry_interval) {
  retry_timers_.erase(ownership);
  const std::optional<PendingSessionEnd> end = log_->find_session_end(ownership);
  if (!end || context_.accounts.is_stopped()) return;
  const auto confirm_end = [this, ownership] { log_->confirm_session_end(ownership); };
  if (!context_.accounts.serves_accounts()) {
    // Nothing records that the handler has run, so only the node that has committed the end runs it. After
    // another cause, the session's own object may have had the final call.
    if (end->cause == CloseCause::kTimedOut && ownership.incarnation == log_->get_incarnation())
      finalizer_.apply_end(ownership.connection, *end, {});
    return confirm_end();
  }
  if (end->awaits_state || has_running_session(end->account, ownership))
    return schedule_delivery(ownership, kFinalStatePollInterval, retry_interval);
  schedule_delivery(ownership, retry_interval, std::min(2 * retry_interval, kMaxEndRetryInterval));
  if (context_.accounts.is_owner(end->account))
    return finalizer_.apply_end(ownership.connection, *end, confirm_end);
  unlocated_ends_[end->account].insert(ownership);
  log_->get_account_store().get_message_store().locate_account(
      end->account, context_.accounts.make_search_options(end->account, {}), /*creates_account=*/false);
}

void SessionEndRouter::schedule_delivery(const OwnershipId& ownership, Duration delay,
                                         Duration next_retry_interval) {
  TimerQueue::Key& timer = retry_timers_[ownership];
  context_.timers.cancel_timer(timer);
  timer = context_.timers.add_timer(context_.get_time() + delay,
                                    [=, this] { deliver_end(ownership, next_retry_interval); });
}

bool SessionEndRouter::has_running_session(const std::string& account, const OwnershipId& ownership) const {
  return std::ranges::any_of(context_.sessions.find_hosts(account), [&](const SessionHost* host) {
    return host->connection_id == ownership.connection && host->epoch == ownership.epoch &&
           host->has_live_session();
  });
}

// The search began after each of these ends had committed, so an account that did not exist had no such
// session.
void SessionEndRouter::handle_location(const AccountLocated& located) {
  const auto entry = unlocated_ends_.extract(located.account);
  if (!entry) return;
  for (const OwnershipId& ownership : entry.mapped()) {
    const std::optional<PendingSessionEnd> end = log_->find_session_end(ownership);
    if (!end) continue;
    if (located.node_name.empty()) {
      log_->confirm_session_end(ownership);
    } else {
      log_->get_account_store().send_session_end_message(located.account,
                                                         {located.node_name, encode_notice(ownership, *end)});
    }
    schedule_delivery(ownership, kMinEndRetryInterval, kMinEndRetryInterval);
  }
}

void SessionEndRouter::handle_message(const std::string& account, const SessionEndMessage& message) try {
  StateReader reader(message.data);
  OwnershipId ownership;
  reader.read_fields(ownership.connection, ownership.epoch, ownership.incarnation);
  if (reader.is_at_end()) return log_->confirm_session_end(ownership);
  PendingSessionEnd end{account};
  reader.read_fields(end.cause, end.reason_code, end.state.state_version, end.state.application_state,
                     end.state.state_changes);
  if (!context_.accounts.serves_accounts()) return;
  finalizer_.apply_end(ownership.connection, end, [this, account, ownership, node_name = message.node_name] {
    log_->get_account_store().send_session_end_message(account, {node_name, encode_confirmation(ownership)});
  });
} catch (const Error& error) {
  log_warning("malformed end of a session", {{"node", message.node_name}, {"reason", error.what()}});
}

}  // namespace hst::server
