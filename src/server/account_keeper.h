#pragma once

#include <map>
#include <set>

#include "server/account_host.h"
#include "server/change_watcher.h"

namespace hst::server {

class Drainer;
class HandoffScheduler;

// Brings each account and its sessions to one node (docs/internals/account-protocol.md, "Placement").
//
// - An account follows its first session that freezes for a handoff.
// - A session without its account waits and claims it. If the owner has sessions too, it follows the account.
// - If the session cannot follow, the account comes to it, and the other sessions follow.
// - An account without sessions returns to its placement.
class AccountKeeper {
 public:
  AccountKeeper(const Context& context, SessionRunner& runner, HandoffScheduler& scheduler,
                const Drainer& drainer);

  // A node that cannot commit would not know that it has lost the account.
  bool is_owner(std::string_view account) const {
    return accounts_.contains(account) && context_.can_commit();
  }
  // Null unless is_owner(). Account::handle_activation() follows each null result, here or on another node.
  Account* find_account(std::string_view account);
  // Null unless this node has the account's state.
  AccountHost* find_host(std::string_view account) const;
  // Like find_host(), after recording the account's changes, because a handler's exception discards the
  // others.
  AccountHost* prepare_host(std::string_view account);
  bool serves_accounts() const { return has_accounts_ && !is_stopped_; }
  bool is_stopped() const { return is_stopped_; }
  std::size_t get_count() const;
  // Whether this node has an account, and another gateway may take it.
  bool can_move_accounts() const;
  // Whether one of the account's sessions has recently failed to follow it to another node.
  bool defers_convergence(std::string_view account) const;
  bool has_due_work() const;
  ChangeWatcher& get_change_watcher() { return change_watcher_; }

  // The Server calls it before each event, so that no turn runs on an account that it could know to be lost.
  void apply_events() {
    if (has_accounts_) apply_store_events();
  }
  void run_due_work();
  // Appends the changes that were made outside the sessions' turns to the open batch.
  void record_changed_accounts();
  void handle_directory_change();
  void handle_override_change(const std::string& account);
  // No later change would commit, so the application gets no account from now on.
  void destroy_accounts();

  // A session's events, in their order.
  void handle_offer(const SessionHost& session, const HandoffOffered& offer);
  void handle_validation(const SessionHost& session);
  void handle_activation(SessionHost& session);
  void handle_attempt(const SessionHost& session, const std::string& target_name);
  void handle_freeze_failure(const SessionHost& session) { mark_unmovable(session); }
  void handle_freeze(const SessionHost& session);
  void handle_outcome(const SessionHost& session, const HandoffFinished& finished);
  void handle_close(const SessionHost& session);
  // A session has ceased to need `account`.
  void update_demand(const std::string& account);

  // Discards the account's unrecorded changes, by taking it from the log again.
  void reload_account(const std::string& account);
  // For AccountHost.
  void queue_record(const std::string& account) { changed_accounts_.push_back(account); }
  void close_ended_session(SessionHost& session);
  // For messages. The first reloads the account if it returns false.
  bool try_record_account(const std::string& account) { return try_record_changes(accounts_.find(account)); }
  AccountClaim make_search_options(const std::string& account, const std::string& last_owner) {
    return make_claim(account, {last_owner});
  }

 private:
  struct Entry {
    std::unique_ptr<AccountHost> host;
    std::string next_owner;         // The target of a frozen or departed session, until its claim arrives.
    TimePoint check_time = kNever;  // Its key in `checks_`.
    TimePoint acquisition_time;
    TimePoint convergence_time = TimePoint::min();  // See defers_convergence().
  };
  struct Origin {
    std::string source_name;
    Duration failover_timeout{};
  };
  using Accounts = std::map<std::string, Entry, std::less<>>;

  bool keeps_sessions() const;
  // The sessions that need the account here, now or after a handoff to this node.
  bool has_sessions(const std::string& account) const;
  void apply_store_events();
  void handle_event(const std::string& account, const AccountAcquired& acquired);
  void handle_event(const std::string& account, const AccountLost&);
  void handle_event(const std::string& account, const AccountRequested& request);
  void handle_event(const std::string& account, const AccountRefused& refusal);
  void handle_event(const std::string& account, const SessionEndMessage& message);
  void attach_session(SessionHost& session, AccountHost& host);
  void mark_unmovable(const SessionHost& session);
  void detach_sessions(const std::string& account);
  void replace_hidden_accounts();
  bool try_record_changes(Accounts::iterator entry);
  void release_account(Accounts::iterator entry, const std::string& claimant, bool is_idle);
  void remove_account(Accounts::iterator entry);
  void update_claim(const std::string& account, const Origin& origin);
  AccountClaim make_claim(const std::string& account, const Origin& origin);
  const ClusterNode* find_target(std::string_view account) const;
  Duration get_idle_timeout() const;
  void queue_check(Accounts::iterator entry, Duration delay);
  void run_due_checks();

  const Context& context_;
  SessionRunner& runner_;
  HandoffScheduler& scheduler_;
  const Drainer& drainer_;
  AccountStore* const store_;  // Null without a replicated log.
  // Otherwise this node only keeps the accounts that it adopts from a failed owner, until they can move on.
  const bool has_accounts_;
  ChangeWatcher change_watcher_{store_};
  Accounts accounts_;
  std::vector<std::string> changed_accounts_;
  std::set<std::string> claimed_accounts_;
  std::map<ConnectionHandle, Origin> origins_;                   // From the offer until the activation.
  std::set<std::pair<std::string, ConnectionHandle>> arrivals_;  // From the validation until then.
  std::map<ConnectionHandle, std::string> attempt_targets_;
  // When the first move failed, for the sessions that wait for their account.
  std::map<ConnectionHandle, TimePoint> move_failure_times_;
  std::map<ConnectionHandle, int> separation_counts_;  // How often the account has come to such a session.
  std::set<std::string>
      hidden_accounts_;  // find_account() has returned null because the log could not commit.
  std::set<std::pair<TimePoint, std::string>> checks_;
  std::optional<Directory> unmarked_directory_;  // Without drain marks and overrides.
  bool is_stopped_ = false;
  bool was_keeping_sessions_ = true;
  Timer check_timer_{context_.timers, [this] { run_due_checks(); }};
};

}  // namespace hst::server
