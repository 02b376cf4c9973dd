// This node's claims: it searches for each account, and activates it when a holder grants it.
#pragma once

#include <map>
#include <set>

#include "accounts/account_owner.h"
#include "accounts/account_search.h"

namespace hst::replication {

// A claim may be abandoned at any time. If a log has made it a successor, its holders then fence and replace
// it.
class AccountClaimant {
 public:
  AccountClaimant(AccountContext& context, AccountOwner& owner) : context_(context), owner_(owner) {}

  void start_search(const std::string& account, AccountClaim options);
  void stop_search(const std::string& account);
  // Sends one claim, with an epoch above `min_epoch`, to a node that holds a row of the account.
  // Without `failover_timeout`, it fences no silent owner of an ordinary account.
  void send_single_claim(const std::string& account, const std::string& holder_name, Epoch min_epoch,
                         std::optional<Duration> failover_timeout = {});
  SearchScope& get_scope() { return scope_; }
  bool has_claim(const std::string& account, Epoch epoch) const;
  // The accounts whose search has lasted for at least `min_age`.
  std::vector<std::string> list_searches(Duration min_age) const;

  void handle_reply(const std::string& sender_name, const ClaimReply& reply);
  void handle_grant(Grant grant);
  void handle_fence(Epoch epoch);
  void run_update();

 private:
  struct Attempt {
    Epoch epoch;
    TimePoint deadline = kNever;  // Of the search's round, or else of the attempt.
    std::optional<AccountSearch> search;
  };
  using Attempts = std::map<std::string, Attempt>;

  Attempts::iterator get_attempt(const std::string& account, Epoch min_epoch);
  void renew_epoch(Attempts::iterator entry, Epoch min_epoch);
  void remove_attempt(Attempts::iterator entry);
  void set_deadline(Attempt& attempt, TimePoint deadline);
  void send_claim(Attempts::iterator entry, const std::string& node_name,
                  std::optional<Duration> failover_timeout = {});
  void start_round(Attempts::iterator entry);

  AccountContext& context_;
  AccountOwner& owner_;
  Attempts attempts_;
  std::map<Epoch, Attempts::iterator> attempts_by_epoch_;
  std::set<std::pair<TimePoint, Epoch>> deadlines_;
  Epoch last_epoch_ = AccountOwner::kFirstClaimEpoch;
  SearchScope scope_{context_};
};

}  // namespace hst::replication
