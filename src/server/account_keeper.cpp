#include "server/account_keeper.h"

#include <algorithm>
#include <ranges>

#include "server/drainer.h"
#include "server/session_end_router.h"
#include "server/session_runner.h"
#include "support/errors.h"
#include "support/exceptions.h"
#include "support/logging.h"

namespace hst::server {
namespace {

// No event reports that a gateway is available again, or that it has ignored an offer.
constexpr Duration kAccountCheckInterval = std::chrono::milliseconds{500};
// A release costs less than a handoff.
constexpr int kMaxAccountChecksPerIteration = 256;
// A terminal's `failover_timeout` is not known at a logon or a handoff, so these fence only an owner that has
// been silent for the longest time that any timeout requires.
constexpr Duration kDefaultFailoverTimeout = std::chrono::seconds{3};
// A session asks for its account this long after a failed move, by when a temporary refusal has ended.
constexpr Duration kReleaseRequestDelay = std::chrono::seconds{2};
// An owner keeps an account this long against such requests. The rest of the delay above exceeds the interval
// between claims, so a third node is served before the previous owner asks again.
constexpr Duration kMinOwnershipDuration = std::chrono::milliseconds{500};
// After its account has come to a session that could not move. It doubles from the third time on.
constexpr Duration kConvergenceBackoff = std::chrono::seconds{8};
constexpr int kMaxBackoffExponent = 7;

bool has_unhandled_input(const SessionHost& session, Endpoint& endpoint) {
  return !session.is_activated() || endpoint.peek(session.handle).size() > session.incomplete_input_size ||
         (endpoint.is_peer_finished(session.handle) && !session.flags.is_input_ended);
}

bool has_due_output(const SessionHost& session, TimePoint now) {
  const SessionState& state = session.state;
  return state.timers.get_next_deadline() <= now || state.needs_writable || !state.output.is_empty();
}

bool needs_account(const SessionHost& session) {
  return session.is_owned() && session.has_live_session() &&
         (!session.state.close_reason || (session.state.has_pending_replies && session.state.needs_writable));
}

}  // namespace

AccountKeeper::AccountKeeper(const Context& context, SessionRunner& runner, HandoffScheduler& scheduler,
                             const Drainer& drainer)
    : context_(context),
      runner_(runner),
      scheduler_(scheduler),
      drainer_(drainer),
      store_(context.replicated_log == nullptr ? nullptr : &context.replicated_log->get_account_store()),
      has_accounts_(context.application.get_protocol().has_accounts) {
  if (!has_accounts_) return;
  if (store_ == nullptr)
    throw_invalid_input(
        "ApplicationProtocol::has_accounts needs a replicated log: the setting log must be true");
  store_->start_bootstrap();
}

Account* AccountKeeper::find_account(std::string_view account) {
  const auto entry = accounts_.find(account);
  if (entry == accounts_.end()) return nullptr;
  if (context_.can_commit()) return entry->second.host->find_account();
  hidden_accounts_.insert(entry->first);
  return nullptr;
}

AccountHost* AccountKeeper::find_host(std::string_view account) const {
  const auto entry = accounts_.find(account);
  return entry == accounts_.end() || entry->second.host->find_account() == nullptr ? nullptr
                                                                                   : entry->second.host.get();
}

// The application may have dropped a message, which it requests again only at an activation. The
// ownership continues, so the sessions keep their account.
void AccountKeeper::replace_hidden_accounts() {
  for (const std::string& account : std::exchange(hidden_accounts_, {})) {
    const auto entry = accounts_.find(account);
    if (entry == accounts_.end() || !try_record_changes(entry)) continue;
    try {
      if (entry->second.host->find_account() != nullptr) entry->second.host->replace_account();
    } catch (...) {
      log_error("cannot restore the account",
                {{"account", account}, {"reason", describe_current_exception()}});
      reload_account(account);
    }
  }
}

std::size_t AccountKeeper::get_count() const {
  const auto first_account =
      std::ranges::find_if_not(std::views::keys(accounts_), AccountStore::is_partition_name);
  return accounts_.size() - static_cast<std::size_t>(std::distance(accounts_.begin(), first_account.base()));
}

bool AccountKeeper::can_move_accounts() const {
  return !accounts_.empty() && context_.can_commit() && find_target({}) != nullptr;
}

bool AccountKeeper::defers_convergence(std::string_view account) const {
  const auto entry = accounts_.find(account);
  return entry != accounts_.end() && context_.get_time() < entry->second.convergence_time;
}

bool AccountKeeper::has_due_work() const {
  return store_ != nullptr &&
         (store_->has_events() || !changed_accounts_.empty() || change_watcher_.has_due_work());
}

bool AccountKeeper::keeps_sessions() const {
  return context_.self.role == NodeRole::kGateway && !drainer_.is_draining();
}

bool AccountKeeper::has_sessions(const std::string& account) const {
  if (!has_accounts_) return false;
  const auto arrival = arrivals_.lower_bound({account, {}});
  return (arrival != arrivals_.end() && arrival->first == account) ||
         std::ranges::any_of(context_.sessions.find_hosts(account),
                             [](const SessionHost* session) { return needs_account(*session); });
}

void AccountKeeper::run_due_work() {
  if (store_ == nullptr) return;
  apply_store_events();
  if (!hidden_accounts_.empty() && context_.can_commit()) replace_hidden_accounts();
  record_changed_accounts();
  change_watcher_.run_due_work();
  if (std::exchange(was_keeping_sessions_, keeps_sessions()) != keeps_sessions()) handle_directory_change();
}

void AccountKeeper::record_changed_accounts() {
  for (const std::string& account : std::exchange(changed_accounts_, {})) {
    if (const auto entry = accounts_.find(account); entry != accounts_.end()) try_record_changes(entry);
  }
}

void AccountKeeper::handle_directory_change() {
  unmarked_directory_.reset();
  checks_.clear();
  for (auto entry = accounts_.begin(); entry != accounts_.end(); ++entry) {
    entry->second.check_time = kNever;
    queue_check(entry, {});
  }
}

void AccountKeeper::handle_override_change(const std::string& account) {
  const auto entry = accounts_.find(account);
  if (entry == accounts_.end()) return;
  checks_.erase({std::exchange(entry->second.check_time, kNever), account});
  queue_check(entry, {});
}

void AccountKeeper::destroy_accounts() {
  is_stopped_ = true;
  for (auto& [account, entry] : accounts_) {
    detach_sessions(account);
    entry.host->prepare_release();
    entry.host->destroy_account();
  }
  change_watcher_.abandon_changes();
}

// --- The sessions ---

void AccountKeeper::handle_offer(const SessionHost& session, const HandoffOffered& offer) {
  if (has_accounts_) origins_[session.handle] = {offer.source_name, offer.outage_duration};
}

void AccountKeeper::handle_validation(const SessionHost& session) {
  if (has_accounts_ && session.has_live_session()) arrivals_.emplace(session.state.account, session.handle);
}

void AccountKeeper::handle_activation(SessionHost& session) {
  if (!has_accounts_) return;
  const auto origin = origins_.extract(session.handle);
  arrivals_.erase({session.state.account, session.handle});
  if (!session.has_live_session()) return;
  session.flags.awaits_account = true;
  const auto entry = accounts_.find(session.state.account);
  if (entry == accounts_.end())
    return update_claim(session.state.account, origin ? origin.mapped() : Origin{});
  // The application's failure to restore it may have been temporary.
  if (entry->second.host->find_account() == nullptr && !is_stopped_)
    return reload_account(session.state.account);
  attach_session(session, *entry->second.host);
}

void AccountKeeper::attach_session(SessionHost& session, AccountHost& host) {
  if (is_stopped_) return;
  if (host.find_account() == nullptr)
    return runner_.request_close(session,
                                 {ReasonCode::kInvalidState, "the account's state cannot be restored"});
  if (!host.accepts_session(session)) {
    // A client that lacks only the last acknowledgement of a completed session gets that.
    if (host.get_session_stage(session.connection_id) < SessionStage::kDeactivated ||
        !session.state.is_finished)
      return close_ended_session(session);
    return runner_.deactivate_session(session);
  }
  // Otherwise its convergence would undo a deliberate move of the account.
  const SessionHost* partner = context_.sessions.find_first_host(host.get_name());
  session.state.is_pinned |= partner->account == &host && partner->state.is_pinned;
  // Otherwise each convergence would separate it from its account again.
  const auto failure = move_failure_times_.extract(session.handle);
  if (failure && keeps_sessions() && context_.get_time() >= failure.mapped() + kReleaseRequestDelay) {
    const int exponent = std::clamp(separation_counts_[session.handle]++ - 1, 0, kMaxBackoffExponent);
    TimePoint& convergence_time = accounts_.at(host.get_name()).convergence_time;
    convergence_time =
        std::max(convergence_time, context_.get_time() + kConvergenceBackoff * (1 << exponent));
  }
  session.account = &host;
  session.flags.awaits_account = false;
}

void AccountKeeper::mark_unmovable(const SessionHost& session) {
  if (session.flags.awaits_account) move_failure_times_.try_emplace(session.handle, context_.get_time());
}

void AccountKeeper::detach_sessions(const std::string& account) {
  for (SessionHost* session : context_.sessions.find_hosts(account)) {
    if (std::exchange(session->account, nullptr) != nullptr) session->flags.awaits_account = true;
  }
}

void AccountKeeper::close_ended_session(SessionHost& session) {
  runner_.request_close(session, {ReasonCode::kUnauthorized, "the account has ended this session"});
}

void AccountKeeper::handle_attempt(const SessionHost& session, const std::string& target_name) {
  if (!has_accounts_ || !session.has_live_session()) return;
  attempt_targets_[session.handle] = target_name;
  if (session.account != nullptr) store_->offer_account(session.state.account, target_name);
}

void AccountKeeper::handle_freeze(const SessionHost& session) {
  if (!has_accounts_ || !session.has_live_session()) return;
  const auto entry = accounts_.find(session.state.account);
  if (entry == accounts_.end()) return update_claim(session.state.account, {});
  release_account(entry, entry->second.next_owner = attempt_targets_.at(session.handle), /*is_idle=*/false);
}

void AccountKeeper::handle_outcome(const SessionHost& session, const HandoffFinished& finished) {
  const HandoffOutcome outcome = finished.outcome;
  const auto target = attempt_targets_.extract(session.handle);
  if (!target) return;
  // A paused terminal must delay only itself, although its session's timers are due too.
  const bool is_delayed =
      has_unhandled_input(session, context_.endpoint) ||
      (finished.reason_code == ReasonCode::kNoTarget && has_due_output(session, context_.get_time()));
  if (outcome == HandoffOutcome::kRefused || (outcome == HandoffOutcome::kAborted && is_delayed))
    mark_unmovable(session);
  const auto entry = accounts_.find(session.state.account);
  if (entry == accounts_.end()) return update_claim(session.state.account, {target.mapped()});
  if (outcome != HandoffOutcome::kCommitted && entry->second.next_owner == target.mapped())
    entry->second.next_owner.clear();
}

void AccountKeeper::handle_close(const SessionHost& session) {
  if (!has_accounts_) return;
  const std::string& account = session.state.account;
  origins_.erase(session.handle);
  move_failure_times_.erase(session.handle);
  separation_counts_.erase(session.handle);
  arrivals_.erase({account, session.handle});
  update_demand(account);
}

void AccountKeeper::update_demand(const std::string& account) {
  if (!has_accounts_) return;
  const auto entry = accounts_.find(account);
  if (entry == accounts_.end()) return update_claim(account, {});
  queue_check(entry, get_idle_timeout());
}

// The account may have left with a frozen session, and a session with an attempt is about to follow it.
void AccountKeeper::update_claim(const std::string& account, const Origin& origin) {
  bool is_needed = false;
  bool may_start = false;
  for (const SessionHost* session : context_.sessions.find_hosts(account)) {
    if (!needs_account(*session)) continue;
    if (session->phase == SessionPhase::kFrozen) {
      is_needed = false;
      break;
    }
    is_needed = true;
    may_start |= !attempt_targets_.contains(session->handle);
  }
  if (!is_needed) {
    if (claimed_accounts_.erase(account) > 0) store_->cancel_claim(account);
  } else if (may_start && claimed_accounts_.insert(account).second) {
    store_->claim_account(account, make_claim(account, origin));
  }
}

AccountClaim AccountKeeper::make_claim(const std::string& account, const Origin& origin) {
  const Directory& directory = context_.directory;
  if (!unmarked_directory_)
    unmarked_directory_.emplace(DirectoryState{.members = directory.get_state().members});
  const auto list_names = [](std::initializer_list<const ClusterNode*> nodes) {
    std::vector<std::string> names;
    for (const ClusterNode* node : nodes) {
      if (node != nullptr && node->role == NodeRole::kGateway) names.push_back(node->name);
    }
    return names;
  };
  const auto is_remote = [this](const ClusterNode& node) { return node.name != context_.self.name; };
  const bool is_resume = origin.failover_timeout > Duration{};
  return {.hints = list_names({directory.find_node(origin.source_name), directory.find_gateway(account),
                               directory.find_gateway(AccountStore::get_partition_name(account))}),
          .failover_timeout = is_resume ? origin.failover_timeout : kDefaultFailoverTimeout,
          .keeps_sessions = keeps_sessions(),
          // Before a drain or an override, and before this node was added or returned.
          .former_placements = list_names(
              {unmarked_directory_->find_gateway(account), directory.find_gateway(account, is_remote)})};
}

// --- The store ---

void AccountKeeper::apply_store_events() {
  while (store_->has_events()) {
    const AccountEvent event = store_->poll_event().value();
    std::visit([&](const auto& details) { handle_event(event.account, details); }, event.details);
  }
}

void AccountKeeper::handle_event(const std::string& account, const AccountAcquired& acquired) {
  const auto entry = accounts_.try_emplace(account).first;
  entry->second.host = std::make_unique<AccountHost>(context_, account, acquired.epoch);
  AccountHost& host = *entry->second.host;
  claimed_accounts_.erase(account);
  entry->second.acquisition_time = context_.get_time();
  queue_check(entry, get_idle_timeout());
  if (!has_accounts_ || is_stopped_ || AccountStore::is_partition_name(account)) return;
  try {
    host.restore_account(acquired);
  } catch (...) {
    log_error("cannot restore the account", {{"account", account}, {"reason", describe_current_exception()}});
    host.destroy_account();
  }
  for (SessionHost* session : context_.sessions.find_hosts(account)) {
    if (!session->is_owned() || !session->has_live_session()) continue;
    attach_session(*session, host);
    // A session on its way to the former owner would take the account back, past those that follow it here.
    if (keeps_sessions() && session->phase == SessionPhase::kActive)
      scheduler_.cancel_request(session->handle, MoveCause::kAccount);
    if (const auto target = attempt_targets_.find(session->handle); target != attempt_targets_.end()) {
      if (session->phase == SessionPhase::kFrozen) entry->second.next_owner = target->second;
      store_->offer_account(account, target->second);
    }
    runner_.queue_runnable(*session);
  }
}

void AccountKeeper::handle_event(const std::string& account, const AccountLost&) {
  if (const auto entry = accounts_.find(account); entry != accounts_.end()) remove_account(entry);
}

void AccountKeeper::handle_event(const std::string& account, const AccountRequested& request) {
  const auto entry = accounts_.find(account);
  if (entry == accounts_.end()) return;
  const bool is_release_due = request.has_unmovable_sessions &&
                              context_.get_time() >= entry->second.acquisition_time + kMinOwnershipDuration;
  const bool is_next_owner = entry->second.next_owner == request.claimant;
  if (is_release_due || is_next_owner || (request.keeps_sessions && !keeps_sessions()) ||
      !has_sessions(account)) {
    const bool is_idle = !is_next_owner && !request.has_sessions && !request.has_unmovable_sessions;
    release_account(entry, request.claimant, is_idle);
  } else if (request.has_sessions) {
    store_->refuse_claim(account, request.claimant);
  }
}

void AccountKeeper::handle_event(const std::string& account, const AccountRefused& refusal) {
  if (!claimed_accounts_.contains(account)) return;
  const TimePoint now = context_.get_time();
  const auto plan = std::make_shared<MovePlan>(MovePlan{
      .cause = MoveCause::kAccount, .targets = {refusal.owner}, .deadline = now + MovePolicy{}.timeout});
  std::vector<SessionHost*> sessions = context_.sessions.find_hosts(account);
  std::erase_if(sessions, [](const SessionHost* session) { return !needs_account(*session); });
  const bool is_request_due = std::ranges::any_of(sessions, [&](const SessionHost* session) {
    const auto failure = move_failure_times_.find(session->handle);
    return failure != move_failure_times_.end() && now >= failure->second + kReleaseRequestDelay;
  });
  if (is_request_due) return store_->request_release(account, refusal.owner);
  const bool is_owner_available = scheduler_.has_available_target(account, *plan);
  for (const SessionHost* session : sessions) {
    if (!is_owner_available) mark_unmovable(*session);
    if (!scheduler_.has_request(*session)) scheduler_.request_move(*session, plan, now);
  }
}

void AccountKeeper::handle_event(const std::string& account, const SessionEndMessage& message) {
  context_.session_ends.handle_message(account, message);
}

bool AccountKeeper::try_record_changes(Accounts::iterator entry) try {
  entry->second.host->record_changes();
  return true;
} catch (...) {
  log_error("cannot save the account", {{"account", entry->first}, {"reason", describe_current_exception()}});
  reload_account(entry->first);
  return false;
}

AccountHost* AccountKeeper::prepare_host(std::string_view account) {
  AccountHost* host = find_host(account);
  return host != nullptr && try_record_changes(accounts_.find(account)) ? host : nullptr;
}

void AccountKeeper::reload_account(const std::string& account) {
  const auto entry = accounts_.find(account);
  entry->second.host->prepare_release();
  store_->abandon_account(account);
  remove_account(entry);
}

void AccountKeeper::release_account(Accounts::iterator entry, const std::string& claimant, bool is_idle) {
  if (!try_record_changes(entry)) return;
  entry->second.host->prepare_release();
  if (store_->release_account(entry->first, claimant, is_idle)) remove_account(entry);
}

void AccountKeeper::remove_account(Accounts::iterator entry) {
  detach_sessions(entry->first);
  checks_.erase({entry->second.check_time, entry->first});
  hidden_accounts_.erase(entry->first);
  const auto node = accounts_.extract(entry);
  node.mapped().host->destroy_account();
  if (has_accounts_) update_claim(node.key(), {node.mapped().next_owner});
}

// --- Accounts without sessions ---

const ClusterNode* AccountKeeper::find_target(std::string_view account) const {
  const auto is_available = [this](const ClusterNode& gateway) {
    return gateway.name != context_.self.name && store_->probe_node(gateway.name);
  };
  if (!keeps_sessions()) return context_.directory.find_gateway(account, is_available);
  const ClusterNode* placement = context_.directory.find_gateway(account);
  return placement != nullptr && is_available(*placement) ? placement : nullptr;
}

// The account of a handoff can arrive before its session. The timeout also bounds how often two gateways with
// different directories return an account to each other, so that its earlier rows can be retired in between.
Duration AccountKeeper::get_idle_timeout() const {
  return keeps_sessions() ? std::max(context_.settings.convergence_delay, kAccountCheckInterval) : Duration{};
}

void AccountKeeper::queue_check(Accounts::iterator entry, Duration delay) {
  if (entry->second.check_time != kNever) return;
  entry->second.check_time = context_.get_time() + delay;
  checks_.emplace(entry->second.check_time, entry->first);
  check_timer_.set_timeout(delay);
}

void AccountKeeper::run_due_checks() {
  // The members adopt the accounts after the seal. If the whole cluster stops, offers would link all nodes.
  if (is_stopped_ || drainer_.is_stop_immediate()) return;
  for (int count = 0; count < kMaxAccountChecksPerIteration && !checks_.empty() &&
                      checks_.begin()->first <= context_.get_time();
       ++count) {
    const auto entry = accounts_.find(checks_.extract(checks_.begin()).value().second);
    entry->second.check_time = kNever;
    const std::string& account = entry->first;
    const ClusterNode* placement = context_.directory.find_gateway(account);
    const bool is_placed = keeps_sessions() && placement != nullptr && placement->name == context_.self.name;
    if (is_placed || has_sessions(account)) continue;
    if (const ClusterNode* target = find_target(account)) store_->offer_account(account, target->name);
    queue_check(entry, kAccountCheckInterval);
  }
  if (!checks_.empty()) check_timer_.set_deadline(checks_.begin()->first);
}

}  // namespace hst::server
