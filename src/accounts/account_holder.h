// Answers for the account rows in the logs that this node holds: it fences them, commits their successors,
// grants their state, and retires them.
#pragma once

#include "accounts/account_claimant.h"
#include "accounts/next_owner_cache.h"

namespace hst::replication {

// Each claim takes the next step that the committed table allows, when it arrives and after each commit for
// its row. A claimant repeats its claim for as long as it needs the account.
class AccountHolder {
 public:
  AccountHolder(AccountContext& context, AccountOwner& owner, AccountClaimant& claimant)
      : context_(context), owner_(owner), claimant_(claimant) {}

  // As in AccountStore.
  bool release_account(const std::string& account, const std::string& claimant_name, bool is_idle);
  void refuse_claim(const std::string& account, const std::string& claimant_name);

  void handle_claim(const std::string& sender_name, const Claim& claim);
  void handle_query(const std::string& sender_name, const ActivationQuery& query);
  void handle_reply(const ActivationReply& reply);
  void handle_request(const std::string& sender_name, const RetireRequest& request);
  // A command for the row has committed.
  void handle_commit(const OwnershipId& row);
  void remove_expired_requests();
  void send_deferred_grants();

  std::pair<HeldLog*, Epoch> find_newest_row(const std::string& account) const;
  const std::string* find_next_owner(const std::string& account) const {
    return next_owners_.find_next_owner(account);
  }
  // Only a claim with sessions creates the account.
  ClaimReply serve_without_row(const Claim& claim);

 private:
  struct Request {
    Claim claim;
    TimePoint receive_time;
  };
  struct Requests {
    std::map<std::string, Request> by_claimant;
    Successor examined_successor;  // With the newest group that is known for it.
    bool is_replaceable = false;
  };
  // Its link had a large backlog after it, so its transfer can outlast the interval between claims.
  struct LargeGrant {
    TimePoint send_time;
    SendPosition end_position;
    bool has_skipped_claim = false;  // Since it has left the backlog.
  };
  // The large grants to one claimant.
  struct GrantWindow {
    std::deque<std::pair<SendPosition, std::size_t>> sent_grants;  // Their ends and sizes, oldest first.
    std::size_t sent_size = 0;
    std::set<std::string> deferred_accounts;
  };
  struct PendingRetirement {
    std::string requester_name;
    RetireRequest request;
    TimePoint receive_time;
  };

  const Claim* find_claim(const std::string& account, const std::string& claimant_name) const;
  // Empty if the claim has been granted.
  std::optional<ClaimReply> serve_claim(const std::string& claimant_name, const Claim& claim,
                                        Requests& requests);
  std::optional<ClaimReply> serve_row(const std::string& claimant_name, const Claim& claim,
                                      Requests& requests, HeldLog& log, Epoch epoch);
  void send_grant(const std::string& claimant_name, const OwnershipRow& row, RowReference reference);
  // Removes the grants that have left the link's backlog.
  bool poll_capacity(const std::string& claimant_name, GrantWindow& window);
  void serve_recent_claims(const std::string& account);
  bool is_replaceable(const ActivationQuery& query);

  AccountContext& context_;
  AccountOwner& owner_;
  AccountClaimant& claimant_;
  std::map<std::string, Requests> requests_;
  std::map<OwnershipId, LargeGrant> large_grants_;    // By successor.
  std::map<std::string, GrantWindow> grant_windows_;  // By claimant.
  std::map<OwnershipId, PendingRetirement> retirements_;
  // When this node has released an idle account, by successor.
  std::map<OwnershipId, TimePoint> idle_release_times_;
  NextOwnerCache next_owners_;
};

}  // namespace hst::replication
