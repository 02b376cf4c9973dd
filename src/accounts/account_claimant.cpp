#include "accounts/account_claimant.h"

#include <algorithm>

namespace hst::replication {
namespace {

// Longer than a holder keeps a claim.
constexpr Duration kSingleClaimLifetime = 1min;

// For a claim that no session needs. A silent node may only be paused, and the fence of an account would void
// its uncommitted turns, and thus fail their connections. A partition has no sessions.
Duration get_sessionless_failover_timeout(const std::string& account) {
  return AccountStore::is_partition_name(account) ? kDefaultClaimFailoverTimeout : kInfiniteFailoverTimeout;
}

}  // namespace

AccountClaimant::Attempts::iterator AccountClaimant::get_attempt(const std::string& account,
                                                                 Epoch min_epoch) {
  const auto entry = attempts_.try_emplace(account).first;
  if (entry->second.epoch <= min_epoch) renew_epoch(entry, min_epoch);
  return entry;
}

void AccountClaimant::renew_epoch(Attempts::iterator entry, Epoch min_epoch) {
  Attempt& attempt = entry->second;
  const TimePoint deadline = attempt.deadline;
  set_deadline(attempt, kNever);
  attempts_by_epoch_.erase(attempt.epoch);
  attempt.epoch = last_epoch_ = Epoch{std::max(last_epoch_, min_epoch).get_value() + 1};
  attempts_by_epoch_[attempt.epoch] = entry;
  set_deadline(attempt, deadline);
}

void AccountClaimant::remove_attempt(Attempts::iterator entry) {
  set_deadline(entry->second, kNever);
  attempts_by_epoch_.erase(entry->second.epoch);
  attempts_.erase(entry);
}

void AccountClaimant::set_deadline(Attempt& attempt, TimePoint deadline) {
  if (deadline == attempt.deadline) return;
  deadlines_.erase({std::exchange(attempt.deadline, deadline), attempt.epoch});
  if (deadline == kNever) return;
  deadlines_.emplace(deadline, attempt.epoch);
  context_.schedule.request_update_at(deadline);
}

void AccountClaimant::start_search(const std::string& account, AccountClaim options) {
  const AccountOwner::Ownership* ownership = owner_.find_ownership(account);
  if (ownership && !ownership->release_position) return;  // AccountAcquired is queued.
  const auto entry = get_attempt(account, ownership ? ownership->epoch : Epoch{});
  entry->second.search.emplace(scope_, account, std::move(options));
  start_round(entry);
}

void AccountClaimant::stop_search(const std::string& account) {
  const auto entry = attempts_.find(account);
  if (entry == attempts_.end()) return;
  entry->second.search.reset();
  set_deadline(entry->second, context_.get_time() + kSingleClaimLifetime);
}

void AccountClaimant::send_single_claim(const std::string& account, const std::string& holder_name,
                                        Epoch min_epoch, std::optional<Duration> failover_timeout) {
  const AccountOwner::Ownership* ownership = owner_.find_ownership(account);
  if (ownership && ownership->epoch >= min_epoch && !ownership->release_position) return;
  const auto entry = get_attempt(account, min_epoch);
  if (!entry->second.search) set_deadline(entry->second, context_.get_time() + kSingleClaimLifetime);
  send_claim(entry, holder_name, failover_timeout);
}

bool AccountClaimant::has_claim(const std::string& account, Epoch epoch) const {
  const auto entry = attempts_.find(account);
  return entry != attempts_.end() && entry->second.epoch == epoch;
}

std::vector<std::string> AccountClaimant::list_searches(Duration min_age) const {
  std::vector<std::string> accounts;
  for (const auto& [account, attempt] : attempts_) {
    if (attempt.search && context_.get_time() >= attempt.search->get_start_time() + min_age)
      accounts.push_back(account);
  }
  return accounts;
}

// A successor must name a log that exists, or nobody could fence it.
void AccountClaimant::send_claim(Attempts::iterator entry, const std::string& node_name,
                                 std::optional<Duration> failover_timeout) {
  if (!context_.log_owner.can_commit()) return;
  const std::optional<AccountSearch>& search = entry->second.search;
  context_.send_message(
      node_name, Claim{.account = entry->first,
                       .successor = context_.make_reference(context_.incarnation, entry->second.epoch,
                                                            context_.log_owner.get_committed_position()),
                       .failover_timeout =
                           search ? search->get_options().failover_timeout
                                  : failover_timeout.value_or(get_sessionless_failover_timeout(entry->first)),
                       .has_sessions = search.has_value(),
                       .keeps_sessions = search && search->get_options().keeps_sessions});
}

void AccountClaimant::start_round(Attempts::iterator entry) {
  AccountSearch& search = *entry->second.search;
  for (const std::string& name : search.start_round()) send_claim(entry, name);
  set_deadline(entry->second, search.get_deadline());
}

void AccountClaimant::handle_reply(const std::string& sender_name, const ClaimReply& reply) {
  last_epoch_ = std::max(last_epoch_, reply.known_epoch);
  if (reply.owns_partition) scope_.set_partition_owner(reply.account, sender_name);
  if (!has_claim(reply.account, reply.claim_epoch)) return;
  const auto entry = attempts_.find(reply.account);
  if (reply.result == ClaimResult::kStaleEpoch) {
    renew_epoch(entry, reply.known_epoch);
    return send_claim(entry, sender_name);
  }
  if (!entry->second.search) return;
  entry->second.search->handle_reply(sender_name, reply);
  set_deadline(entry->second, entry->second.search->get_deadline());
  if (reply.result == ClaimResult::kRefused)
    context_.events.push_back({reply.account, AccountRefused{sender_name}});
}

void AccountClaimant::handle_grant(Grant grant) {
  if (grant.claim_log != context_.incarnation || !has_claim(grant.state.account, grant.claim_epoch)) return;
  // The claim's next round repeats the grant.
  if (owner_.has_undecided_turns(grant.state.account)) return;
  remove_attempt(attempts_.find(grant.state.account));
  owner_.activate_account(grant.claim_epoch, std::move(grant.state));
}

// The fence will expire, and must not be followed by a delayed grant's activation then.
void AccountClaimant::handle_fence(Epoch epoch) {
  if (const auto entry = attempts_by_epoch_.find(epoch); entry != attempts_by_epoch_.end())
    renew_epoch(entry->second, epoch);
}

void AccountClaimant::run_update() {
  while (!deadlines_.empty() && context_.schedule.poll_deadline(deadlines_.begin()->first)) {
    const auto entry = attempts_by_epoch_.at(deadlines_.begin()->second);
    if (entry->second.search) {
      start_round(entry);
    } else {
      remove_attempt(entry);
    }
  }
}

}  // namespace hst::replication
