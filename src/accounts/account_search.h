// Decides which nodes get a claim, and when (docs/internals/account-protocol.md, "The search"). It affects
// only the duration and the cost of a claim.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "accounts/account_context.h"

namespace hst::replication {

// What all searches of one node share.
class SearchScope {
 public:
  enum class Priority : std::uint8_t {
    kHint,
    kSweep,
    kSpeculative,  // Beyond the hints, for an account that may not exist. Neither may the registry, yet.
  };

  explicit SearchScope(AccountContext& context) : context_(context) {}

  AccountContext& get_context() const { return context_; }
  // Whether a search may send to `node_name` now. It limits the rate of new links, each of which costs both
  // nodes a handshake.
  bool try_reserve_link(const std::string& node_name, Priority priority);
  void set_partition_owner(const std::string& account, const std::string& node_name);
  // The node that last answered as the owner of the account's partition, or null.
  const std::string* find_partition_owner(const std::string& account) const;

 private:
  AccountContext& context_;
  // When the token buckets of new links are full again.
  TimePoint refill_time_ = TimePoint::min();
  TimePoint speculative_refill_time_ = TimePoint::min();
  absl::flat_hash_map<std::string, std::string> partition_owners_;
};

// It asks in rounds: first only this node, which suffices for a failover. It asks further nodes only after a
// round in which each node has answered that it holds nothing, or was silent. A slow answer thus adds no
// load.
class AccountSearch {
 public:
  AccountSearch(SearchScope& scope, const std::string& account, AccountClaim options);

  const AccountClaim& get_options() const { return options_; }
  TimePoint get_start_time() const { return start_time_; }
  // Returns the nodes to ask. Call it at the start, and then at each deadline.
  std::vector<std::string> start_round();
  TimePoint get_deadline() const { return deadline_; }
  void handle_reply(const std::string& sender_name, const ClaimReply& reply);

 private:
  struct Target {
    std::string name;
    SearchScope::Priority priority;
  };

  PeerTable& get_peers() const { return context_.peers; }
  bool is_silent(const std::string& node_name) const;
  // Probes the nodes that have not answered. Returns whether the next round should ask further nodes.
  bool finish_round();
  // At most `max_count` of the hints, the former placements, and the nodes that those prefer as members.
  std::vector<Target> list_likely_holders(std::size_t max_count) const;
  void add_sweep_targets(std::vector<std::string>& names);
  void add_hint(const std::string& node_name);
  void extend_wait();

  SearchScope& scope_;
  AccountContext& context_;
  AccountClaim options_;
  const TimePoint start_time_;
  std::size_t round_count_ = 0;
  TimePoint round_time_;
  TimePoint deadline_;
  TimePoint wait_end_time_;  // From then on, neither a holder nor a missing answer stops the widening.
  TimePoint sweep_time_;     // Of the start of the next sweep.
  std::size_t width_ = 0;    // How many of the likely holders a round asks.
  std::size_t swept_count_ = 0;
  std::vector<std::string> awaited_names_;
  Epoch known_epoch_;
  std::vector<std::string> holder_names_;  // Of `known_epoch_`, or else of the account's partition.
  bool has_holder_ = false;                // One has answered in this round.
  bool is_throttled_ = false;              // This round has omitted a likely holder.
  bool is_registered_ = false;             // The account exists, so its partition is of no use.
};

}  // namespace hst::replication
