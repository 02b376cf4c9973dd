// The AccountStore of a ReplicatedLog (docs/internals/account-protocol.md). It does nothing until an account
// exists or is claimed.
#pragma once

#include "accounts/account_bootstrap.h"
#include "accounts/account_locator.h"

namespace hst::replication {

class AccountService final : public AccountStore {
 public:
  explicit AccountService(AccountContext context) : context_(std::move(context)) {}

  void handle_message(const std::string& sender_name, ByteView message);
  void handle_node_change() { bootstrap_.handle_node_change(); }
  // See AccountOwner::run_update().
  void run_update(bool is_tick);
  // The account rows that other nodes must take before this one can be removed.
  std::size_t count_dependent_rows() const;
  // For ReplicationStatus::account_blockers.
  std::vector<std::string> describe_blockers() const;

  MessageStore& get_message_store() override { return locator_; }
  void start_bootstrap() override { bootstrap_.start_rounds(); }
  bool has_events() const override { return !context_.events.empty(); }
  std::optional<AccountEvent> poll_event() override;
  bool probe_node(const std::string& node_name) override;
  void claim_account(const std::string& account, AccountClaim claim) override {
    claimant_.start_search(account, std::move(claim));
  }
  void cancel_claim(const std::string& account) override { claimant_.stop_search(account); }
  void request_release(const std::string& account, const std::string& owner) override;
  void send_session_end_message(const std::string& account, const SessionEndMessage& message) override;
  std::optional<std::uint64_t> find_end_position(Epoch account_epoch) const override {
    return owner_.find_end_position(account_epoch);
  }
  std::optional<ChangeOutcome> find_outcome(Epoch account_epoch, std::uint64_t position) const override {
    return owner_.find_outcome(account_epoch, position);
  }
  void offer_account(const std::string& account, const std::string& target) override;
  bool release_account(const std::string& account, const std::string& claimant, bool is_idle) override {
    return holder_.release_account(account, claimant, is_idle);
  }
  void abandon_account(const std::string& account) override { owner_.release_account(account, {}); }
  void refuse_claim(const std::string& account, const std::string& claimant) override {
    holder_.refuse_claim(account, claimant);
  }
  void record_state(Epoch account_epoch, const StateRecord& record) override {
    owner_.record_state(account_epoch, record);
  }
  void bind_connection(Epoch account_epoch, ConnectionId connection, Epoch connection_epoch) override {
    context_.log_owner.bind_rows(make_account_key(account_epoch), {connection, connection_epoch});
  }

 private:
  LogNodeState get_node_state() const { return context_.peers.get_local_peer().get_health().state; }
  void handle_commit(const OwnershipId& row);
  void adopt_fenced_rows();
  void adopt_orphaned_rows();

  AccountContext context_;
  AccountOwner owner_{context_};
  AccountClaimant claimant_{context_, owner_};
  AccountHolder holder_{context_, owner_, claimant_};
  AccountLocator locator_{context_, owner_, claimant_, holder_};
  AccountBootstrap bootstrap_{context_};
  // Both have the time of the next claim.
  std::map<Epoch, TimePoint> fenced_rows_;  // Of this node's log.
  std::map<Incarnation, TimePoint> orphaned_logs_;
};

}  // namespace hst::replication
