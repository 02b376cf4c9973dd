#include "accounts/account_search.h"

#include <algorithm>

#include "storage/encoding.h"

namespace hst::replication {
namespace {

// A round is repeated if a node has not answered within it.
constexpr Duration kMinRoundTimeout = 100ms;
// A node that is silent for this long does not delay the search. It allows for a handshake on a busy node.
constexpr Duration kMinSilence = 250ms;
// A holder needs less to fence a silent owner or to adopt its partition. One that has not granted the claim
// by then may have an outdated row.
constexpr Duration kMinHolderTimeout = 5s;
// The burst covers the owners of all partitions twice. The rate costs a node a few percent of a core.
constexpr int kLinkBurstCount = 128;
constexpr Duration kLinkInterval = 16ms;
// All gateways may wait for the bootstrap at once, and their links must not delay it.
constexpr int kSpeculativeLinkBurstCount = 8;
constexpr Duration kSpeculativeLinkInterval = 1s;
constexpr std::size_t kSweepWindowSize = 32;
constexpr Duration kMaxSweepInterval = 1min;
constexpr std::size_t kMaxHintCount = 8;
// Above the number of likely holders.
constexpr std::size_t kMaxWidth = 128;

bool try_add_name(std::vector<std::string>& names, const std::string& name) {
  if (std::ranges::find(names, name) != names.end()) return false;
  names.push_back(name);
  return true;
}

}  // namespace

// Sweeps leave half of the burst to the hints of other searches.
bool SearchScope::try_reserve_link(const std::string& node_name, Priority priority) {
  PeerTable& peers = context_.peers;
  const Peer& peer = peers.get_peer(node_name);
  if (peers.is_connected(peer) || peers.is_ping_unanswered(peer)) return true;
  const auto try_take_token = [now = context_.get_time()](TimePoint& refill_time, int burst_count,
                                                          Duration interval) {
    if (refill_time > now + (burst_count - 1) * interval) return false;
    refill_time = std::max(refill_time, now) + interval;
    return true;
  };
  if (priority == Priority::kSpeculative)
    return try_take_token(speculative_refill_time_, kSpeculativeLinkBurstCount, kSpeculativeLinkInterval);
  return try_take_token(refill_time_, kLinkBurstCount / (priority == Priority::kSweep ? 2 : 1),
                        kLinkInterval);
}

void SearchScope::set_partition_owner(const std::string& account, const std::string& node_name) {
  partition_owners_[AccountStore::get_partition_name(account)] = node_name;
}

const std::string* SearchScope::find_partition_owner(const std::string& account) const {
  const auto entry = partition_owners_.find(AccountStore::get_partition_name(account));
  return entry == partition_owners_.end() ? nullptr : &entry->second;
}

AccountSearch::AccountSearch(SearchScope& scope, const std::string& account, AccountClaim options)
    : scope_(scope),
      context_(scope.get_context()),
      options_(std::move(options)),
      start_time_(context_.get_time()),
      sweep_time_(start_time_) {
  if (const std::string* name = scope_.find_partition_owner(account)) try_add_name(options_.hints, *name);
  extend_wait();
}

void AccountSearch::extend_wait() {
  wait_end_time_ = context_.get_time() + std::max(kMinHolderTimeout, options_.failover_timeout);
}

bool AccountSearch::is_silent(const std::string& node_name) const {
  return get_peers().get_silence(get_peers().get_peer(node_name)) >= kMinSilence;
}

bool AccountSearch::finish_round() {
  bool is_answered = !is_throttled_;
  for (const std::string& name : std::exchange(awaited_names_, {})) {
    get_peers().send_ping(get_peers().get_peer(name), kMinRoundTimeout);
    is_answered = is_answered && is_silent(name);
  }
  return context_.log_owner.can_commit() &&
         ((is_answered && !has_holder_) || context_.get_time() >= wait_end_time_);
}

std::vector<std::string> AccountSearch::start_round() {
  const TimePoint now = context_.get_time();
  const bool should_widen = round_count_++ > 0 && finish_round();
  const std::size_t previous_width = width_;
  if (should_widen) width_ = std::clamp<std::size_t>(2 * width_, 1, kMaxWidth);
  round_time_ = now;
  deadline_ = now + std::clamp<Duration>((now - start_time_) / 2, kMinRoundTimeout, core::kMaxRepeatInterval);
  has_holder_ = is_throttled_ = false;

  std::vector<std::string> names{context_.get_node_name()};
  for (const std::string& name : holder_names_) try_add_name(names, name);
  const std::vector<Target> likely_holders = list_likely_holders(width_);
  for (const auto& [name, priority] : likely_holders) {
    if (scope_.try_reserve_link(name, priority)) {
      try_add_name(names, name);
    } else {
      is_throttled_ = true;
    }
  }
  if (should_widen && likely_holders.size() <= previous_width) add_sweep_targets(names);
  std::ranges::copy_if(names, std::back_inserter(awaited_names_),
                       [&](const std::string& name) { return !is_silent(name); });
  return names;
}

// A failed owner's accounts are with the members of its log, so those directly follow a silent hint.
std::vector<AccountSearch::Target> AccountSearch::list_likely_holders(std::size_t max_count) const {
  std::vector<Target> targets;
  auto priority = SearchScope::Priority::kHint;
  const auto add_name = [&](const std::string& name) {
    if (targets.size() < max_count && name != context_.get_node_name() &&
        std::ranges::count(targets, name, &Target::name) == 0) {
      targets.push_back({name, priority});
    }
  };
  const auto add_candidates = [&](const std::string& hint, std::size_t count) {
    if (targets.size() == max_count) return;
    for (const LogNode* node : context_.ring.rank_candidates(hint, count)) add_name(node->name);
  };
  const std::size_t peer_replica_count = context_.config.replica_count - 1;
  const std::array hint_lists{&options_.hints, &options_.former_placements};
  for (const std::vector<std::string>* hints : hint_lists) {
    for (const std::string& hint : *hints) {
      add_name(hint);
      if (targets.size() < max_count && is_silent(hint)) add_candidates(hint, peer_replica_count);
    }
    if (!is_registered_) priority = SearchScope::Priority::kSpeculative;
  }
  for (const std::size_t count : {peer_replica_count, kMaxMemberCount}) {
    for (const std::vector<std::string>* hints : hint_lists) {
      for (const std::string& hint : *hints) add_candidates(hint, count);
    }
  }
  return targets;
}

// All searches of a node use one order, and thus the same links. Other nodes start elsewhere.
void AccountSearch::add_sweep_targets(std::vector<std::string>& names) {
  const TimePoint now = context_.get_time();
  if (now < sweep_time_) return;
  const std::vector<LogNode>& nodes = context_.config.nodes;
  const std::size_t first_index = storage::compute_checksum(to_bytes(context_.get_node_name()));
  const auto priority = is_registered_ ? SearchScope::Priority::kSweep : SearchScope::Priority::kSpeculative;
  for (std::size_t count = 0; count < kSweepWindowSize && swept_count_ < nodes.size(); ++count) {
    const std::string& name = nodes[(first_index + swept_count_) % nodes.size()].name;
    if (name != context_.get_node_name() && !scope_.try_reserve_link(name, priority)) return;
    try_add_name(names, name);
    ++swept_count_;
  }
  if (swept_count_ < nodes.size()) return;
  swept_count_ = 0;
  // A sweep that fits one round is as cheap as the likely holders.
  if (nodes.size() > kSweepWindowSize) sweep_time_ = now + std::min(now - start_time_, kMaxSweepInterval);
}

void AccountSearch::add_hint(const std::string& node_name) {
  std::vector<std::string>& hints = options_.hints;
  if (node_name == context_.get_node_name() || std::ranges::count(hints, node_name) > 0) return;
  if (hints.size() >= kMaxHintCount) hints.erase(hints.begin());
  hints.insert(hints.begin(), node_name);
}

void AccountSearch::handle_reply(const std::string& sender_name, const ClaimReply& reply) {
  switch (reply.result) {
    case ClaimResult::kAbsent:
    case ClaimResult::kStaleEpoch:
      break;
    case ClaimResult::kElsewhere:
      if (!std::exchange(is_registered_, true) && known_epoch_ == Epoch{}) holder_names_.clear();
      for (const std::string& name : reply.holder_names) add_hint(name);
      break;
    case ClaimResult::kPartitionHeld:
      // This node's own answer precedes those of the hints, one of which may have the account.
      if (is_registered_ || sender_name == context_.get_node_name()) break;
      has_holder_ = true;
      holder_names_ = reply.holder_names;
      break;
    case ClaimResult::kPending:
    case ClaimResult::kRedirected:
      has_holder_ = is_registered_ = true;
      if (reply.known_epoch > known_epoch_) extend_wait();
      if (reply.known_epoch >= known_epoch_ && !reply.holder_names.empty()) {
        known_epoch_ = reply.known_epoch;
        holder_names_ = reply.holder_names;
      }
      if (reply.result == ClaimResult::kRedirected) break;
      // The sender stays awaited, so the next round follows the timeout.
      try_add_name(holder_names_, sender_name);
      return;
    case ClaimResult::kRefused:
      has_holder_ = is_registered_ = true;
      extend_wait();
      width_ = swept_count_ = 0;
      known_epoch_ = std::max(known_epoch_, reply.known_epoch);
      holder_names_ = {sender_name};
      add_hint(sender_name);
      return;
  }
  if (std::erase(awaited_names_, sender_name) == 0 || !awaited_names_.empty()) return;
  deadline_ =
      round_time_ + (round_count_ == 1 ? 0s : core::get_repeat_interval(0s, round_time_ - start_time_));
}

}  // namespace hst::replication
