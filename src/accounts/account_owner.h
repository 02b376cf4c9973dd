// The accounts that this node owns: their records, their release, and the retirement of their predecessors.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>

#include "accounts/account_context.h"

namespace hst::replication {

class AccountOwner {
 public:
  // It bounds both a gateway's links to the registry and the share of the first logons that one node creates.
  static constexpr std::size_t kPartitionCount = 64;
  // An account's first row has a lower epoch, so any claim can follow it.
  static constexpr Epoch kFirstClaimEpoch{std::uint64_t{1} << 32};

  struct Ownership {
    Epoch epoch;
    std::string account;
    std::uint32_t version = 0;
    std::vector<RowReference> predecessors;
    // From release_account() until the fence is committed: the position that the fence follows.
    std::optional<std::uint64_t> release_position;
    TimePoint retire_time;  // Of the first request for the first predecessor.
    std::unique_ptr<absl::flat_hash_set<std::string>> registered_accounts;  // Set for a partition.
    std::size_t changes_size = 0;  // Of the row's changes, as ResumableState stores them.
    // From mark_obsolete_state(): that size, and the checkpoint that replaces those changes.
    std::size_t obsolete_size = 0;
    Bytes next_checkpoint;
  };

  explicit AccountOwner(AccountContext& context) : context_(context) {}

  static std::string make_partition_name(std::size_t index) { return '\0' + std::to_string(index); }

  const Ownership* find_ownership(std::string_view account) const;
  std::size_t get_count() const { return ownerships_.size(); }
  // As in AccountStore.
  std::optional<std::uint64_t> find_end_position(Epoch epoch) const;
  std::optional<ChangeOutcome> find_outcome(Epoch epoch, std::uint64_t position) const;

  // A fence may have voided turns whose connections are not fenced yet. Their sessions would see an account
  // that lacks those turns.
  bool has_undecided_turns(std::string_view account) const;
  void activate_account(Epoch epoch, AccountState state);
  void create_partitions();
  // Creates the account and releases it to `successor`, if this node owns its partition and that lacks it.
  bool try_create_account(const std::string& account, const Successor& successor);
  // An empty `successor` only fences the ownership.
  void release_account(const std::string& account, const Successor& successor);
  void record_state(Epoch epoch, const StateRecord& record);
  // A record that changes nothing. Its commit proves that this node still owned the account.
  void record_empty_change(Epoch epoch);
  // As in MessageStore.
  void record_message(Epoch epoch, ByteView payload);
  void mark_obsolete_state(Epoch epoch);
  void remove_obsolete_state(Epoch epoch);
  // Returns the account that this node has owned in `epoch` until now.
  std::optional<std::string> handle_fence(Epoch epoch);
  void handle_reply(const RetireReply& reply);
  // It runs between the updates of the LogOwner and of the LogRegistry, so that a release commits together
  // with the account's last batch.
  void run_update(bool is_tick);

 private:
  struct Release {
    std::uint64_t position = 0;
    ResumeCommand command;
  };

  Ownership* find_mutable_ownership(std::string_view account);
  Ownership& add_ownership(Epoch epoch, const AccountState& state);
  void append_state(Ownership& ownership, bool is_checkpoint);
  void append_releases(HeldLog& log);
  void start_retirement(Ownership& ownership);
  void repeat_requests(HeldLog& log);

  AccountContext& context_;
  std::unordered_map<Epoch, Ownership> ownerships_;
  absl::flat_hash_map<std::string, Epoch> epochs_;
  std::deque<std::pair<std::uint64_t, Epoch>> uncommitted_activations_;  // With their positions.
  std::deque<Release> releases_;                                         // Those that are not appended yet.
  std::set<Epoch> retiring_epochs_;
  std::set<Epoch> released_epochs_;
  std::uint64_t created_count_ = 0;
  std::uint64_t void_turn_position_ = 0;  // Of the last batch with a turn of a fenced ownership.
  Bytes buffer_;
};

}  // namespace hst::replication
