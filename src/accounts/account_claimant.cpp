#include "accounts/account_claimant.h"

#include <algorithm>

namespace hst::replication {
namespace {

// Longer than a holder keeps a claim.
constexpr Duration kSingleClaimLifetime = 1min;
// A node that has not answered within it does not delay the search. It allows for a link's handshake.
constexpr Duration kMinRoundTimeout = 100ms;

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
  deadlines_.erase({std::exchange(attempt.deadline, deadline), attempt.epoch});
  if (deadline == kNever) return;
  deadlines_.emplace(deadline, attempt.epoch);
  context_.log_context.schedule.request_update_at(deadline);
}

void AccountClaimant::start_search(const std::string& account, AccountClaim options) {
  const AccountOwner::Ownership* ownership = owner_.find_ownership(account);
  if (ownership && !ownership->release_position) return;  // AccountAcquired is queued.
  const auto entry = get_attempt(account, ownership ? ownership->epoch : Epoch{});
  entry->second.search = {.options = std::move(options), .start_time = context_.get_time()};
  start_round(entry);
}

void AccountClaimant::stop_search(const std::string& account) {
  const auto entry = attempts_.find(account);
  if (entry == attempts_.end()) return;
  entry->second.search.reset();
  set_deadline(entry->second, context_.get_time() + kSingleClaimLifetime);
}

void AccountClaimant::send_single_claim(const std::string& account, const std::string& holder_name,
                                        Epoch min_epoch) {
  const AccountOwner::Ownership* ownership = owner_.find_ownership(account);
  if (ownership && ownership->epoch >= min_epoch && !ownership->release_position) return;
  const auto entry = get_attempt(account, min_epoch);
  if (!entry->second.search) set_deadline(entry->second, context_.get_time() + kSingleClaimLifetime);
  send_claim(entry, holder_name);
}

bool AccountClaimant::has_claim(const std::string& account, Epoch epoch) const {
  const auto entry = attempts_.find(account);
  return entry != attempts_.end() && entry->second.epoch == epoch;
}

std::vector<std::string> AccountClaimant::list_searches(Duration min_age) const {
  std::vector<std::string> accounts;
  for (const auto& [account, attempt] : attempts_) {
    if (attempt.search && context_.get_time() >= attempt.search->start_time + min_age)
      accounts.push_back(account);
  }
  return accounts;
}

// A successor must name a log that exists, or nobody could fence it.
void AccountClaimant::send_claim(Attempts::iterator entry, const std::string& node_name) {
  if (!context_.log_owner.can_commit()) return;
  const std::optional<Search>& search = entry->second.search;
  context_.send_message(
      node_name,
      Claim{.account = entry->first,
            .successor = context_.make_reference(context_.log_context.incarnation, entry->second.epoch,
                                                 context_.log_owner.get_committed_position()),
            .failover_timeout =
                search ? search->options.failover_timeout : get_sessionless_failover_timeout(entry->first),
            .has_sessions = search.has_value(),
            .keeps_sessions = search && search->options.keeps_sessions});
}

// The first round asks only this node, which suffices for a failover. Each further one asks twice as many.
void AccountClaimant::start_round(Attempts::iterator entry) {
  Search& search = *entry->second.search;
  const TimePoint now = search.round_time = context_.get_time();
  search.awaited_count = 0;
  for (const std::string& name : list_targets(search)) {
    send_claim(entry, name);
    const PeerTable& peers = context_.log_context.peers;
    if (peers.get_silence(context_.log_context.peers.get_peer(name)) < kMinRoundTimeout)
      ++search.awaited_count;
  }
  set_deadline(entry->second, now + std::clamp<Duration>((now - search.start_time) / 2, kMinRoundTimeout,
                                                         core::kMaxRepeatInterval));
}

// A failed owner's accounts are with the members of its log.
std::vector<std::string> AccountClaimant::list_targets(const Search& search) {
  std::vector<std::string> names{context_.get_node_name()};
  const auto add_name = [&](const std::string& name) {
    if (names.size() <= search.width && std::ranges::find(names, name) == names.end()) names.push_back(name);
  };
  std::ranges::for_each(search.holder_names, add_name);
  std::ranges::for_each(search.options.hints, add_name);
  for (std::size_t rank = 0; rank < LogGroup::kMaxMemberCount; ++rank) {
    for (const std::string& hint : search.options.hints) {
      if (names.size() > search.width) return names;
      if (const auto& candidates = get_candidate_names(hint); rank < candidates.size())
        add_name(candidates[rank]);
    }
  }
  for (const LogNode& node : context_.log_context.config.nodes) add_name(node.name);
  return names;
}

const std::vector<std::string>& AccountClaimant::get_candidate_names(const std::string& owner_name) {
  const auto [entry, is_new] = candidate_names_.try_emplace(owner_name);
  if (is_new) {
    for (const LogNode& node : rank_candidates(context_.log_context.config.nodes, owner_name))
      entry->second.push_back(node.name);
  }
  return entry->second;
}

void AccountClaimant::handle_reply(const std::string& sender_name, const ClaimReply& reply) {
  last_epoch_ = std::max(last_epoch_, reply.known_epoch);
  if (!has_claim(reply.account, reply.claim_epoch)) return;
  const auto entry = attempts_.find(reply.account);
  if (reply.result == ClaimResult::kStaleEpoch) {
    renew_epoch(entry, reply.known_epoch);
    return send_claim(entry, sender_name);
  }
  if (!entry->second.search) return;
  Search& search = *entry->second.search;
  if (reply.known_epoch >= search.known_epoch && !reply.holder_names.empty()) {
    search.known_epoch = reply.known_epoch;
    search.holder_names = reply.holder_names;
  }
  if (reply.result == ClaimResult::kRefused) {
    search.width = 0;
    context_.events.push_back({reply.account, AccountRefused{sender_name}});
  } else if (reply.result != ClaimResult::kPending && search.awaited_count > 0 &&
             --search.awaited_count == 0) {
    const Duration age = search.round_time - search.start_time;
    set_deadline(entry->second,
                 search.round_time + (search.width == 0 ? 0s : core::get_repeat_interval(0s, age)));
  }
}

void AccountClaimant::handle_grant(Grant grant) {
  if (grant.claim_log != context_.log_context.incarnation ||
      !has_claim(grant.state.account, grant.claim_epoch))
    return;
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
  while (!deadlines_.empty() && context_.log_context.schedule.poll_deadline(deadlines_.begin()->first)) {
    const auto entry = attempts_by_epoch_.at(deadlines_.begin()->second);
    if (std::optional<Search>& search = entry->second.search) {
      search->width =
          std::clamp<std::size_t>(2 * search->width, 1, context_.log_context.config.nodes.size() + 1);
      start_round(entry);
    } else {
      remove_attempt(entry);
    }
  }
}

}  // namespace hst::replication
