#include "accounts/account_owner.h"

#include "storage/encoding.h"

namespace hst {

std::string AccountStore::get_partition_name(std::string_view account) {
  using replication::AccountOwner;
  return AccountOwner::make_partition_name(storage::compute_checksum(to_bytes(account)) %
                                           AccountOwner::kPartitionCount);
}

namespace replication {

const AccountOwner::Ownership* AccountOwner::find_ownership(std::string_view account) const {
  const auto entry = epochs_.find(absl::string_view{account.data(), account.size()});
  return entry == epochs_.end() ? nullptr : &ownerships_.at(entry->second);
}

AccountOwner::Ownership* AccountOwner::find_mutable_ownership(std::string_view account) {
  return const_cast<Ownership*>(find_ownership(account));
}

std::optional<std::uint64_t> AccountOwner::find_end_position(Epoch epoch) const {
  if (!ownerships_.contains(epoch)) return std::nullopt;
  return context_.log_owner.get_end_position();
}

// A batch has the ownership's records unless a fence precedes it.
std::optional<ChangeOutcome> AccountOwner::find_outcome(Epoch epoch, std::uint64_t position) const {
  const HeldLog* log = context_.log_owner.find_log();
  const OwnershipRow* row = log ? log->get_table().find_row(make_account_key(epoch)) : nullptr;
  if (row && row->is_fenced && row->end_position < position) return ChangeOutcome::kVoid;
  if (context_.log_owner.get_committed_position() < position) return std::nullopt;
  return row ? ChangeOutcome::kCommitted : ChangeOutcome::kUnknown;
}

AccountOwner::Ownership& AccountOwner::add_ownership(Epoch epoch, const AccountState& state) {
  // A later epoch has been granted, so the earlier one is fenced, although this node has not applied that
  // yet.
  if (const Ownership* earlier = find_ownership(state.account)) handle_fence(earlier->epoch);
  context_.knows_of_accounts = true;
  epochs_[state.account] = epoch;
  Ownership& ownership = ownerships_[epoch] = {epoch, state.account, state.version, state.predecessors};
  // The link orders the account's records in the feed. A partition has none, so its link could only block.
  ActivationRecord activation{.resume_secret_hash = Secret{}};
  if (!state.predecessors.empty() && !AccountStore::is_partition_name(state.account))
    activation.predecessor = {state.predecessors.back().log, state.predecessors.back().first_position};
  context_.log_owner.append_own_record(OwnershipRecord{kAccountConnection, epoch, activation}, 0);
  record_state(epoch, {/*is_checkpoint=*/true, state.version, state.checkpoint});
  for (const Bytes& change : state.changes)
    record_state(epoch, {/*is_checkpoint=*/false, state.version, change});
  return ownership;
}

bool AccountOwner::has_undecided_turns(std::string_view account) const {
  const LogOwner& log_owner = context_.log_owner;
  const Ownership* earlier = find_ownership(account);
  return log_owner.get_committed_position() < void_turn_position_ ||
         (earlier && log_owner.get_binding_position(make_account_key(earlier->epoch)) > 0);
}

void AccountOwner::activate_account(Epoch epoch, AccountState state) {
  Ownership& ownership = add_ownership(epoch, state);
  uncommitted_activations_.emplace_back(context_.log_owner.get_end_position(), epoch);
  if (AccountStore::is_partition_name(state.account)) {
    ownership.registered_accounts = std::make_unique<absl::flat_hash_set<std::string>>();
    for (const Bytes& name : std::exchange(state.changes, {}))
      ownership.registered_accounts->emplace(to_text(name));
  }
  context_.events.push_back({state.account, AccountAcquired{epoch, state.version, std::move(state.checkpoint),
                                                            std::move(state.changes)}});
}

// They are in one batch, so all of them commit or none.
void AccountOwner::create_partitions() {
  for (std::size_t index = 0; index < kPartitionCount; ++index)
    activate_account(Epoch{++created_count_}, {.account = make_partition_name(index)});
}

bool AccountOwner::try_create_account(const std::string& account, const Successor& successor) {
  const Ownership* partition = find_ownership(AccountStore::get_partition_name(account));
  if (!partition || partition->release_position || !partition->registered_accounts->insert(account).second)
    return false;
  const Epoch epoch{++created_count_};
  record_state(partition->epoch, {.data = to_bytes(account)});
  context_.log_owner.bind_rows(make_account_key(partition->epoch), make_account_key(epoch));
  add_ownership(epoch, {.account = account});
  release_account(account, successor);
  return true;
}

void AccountOwner::release_account(const std::string& account, const Successor& successor) {
  Ownership* found_ownership = find_mutable_ownership(account);
  if (!found_ownership || found_ownership->release_position) return;
  Ownership& ownership = *found_ownership;
  ownership.release_position = context_.log_owner.get_end_position();
  releases_.push_back({*ownership.release_position, {make_account_key(ownership.epoch), {}, successor}});
  released_epochs_.insert(ownership.epoch);
  retiring_epochs_.erase(ownership.epoch);
  context_.schedule.request_update();
}

void AccountOwner::record_state(Epoch epoch, const StateRecord& record) {
  const auto entry = ownerships_.find(epoch);
  if (entry == ownerships_.end()) return;
  Ownership& ownership = entry->second;
  ownership.version = record.version;
  if (record.is_checkpoint) {
    encode_account_checkpoint(ownership.account, ownership.predecessors, record.data, buffer_);
  } else {
    encode_account_change(record.data, buffer_);
  }
  append_state(ownership, record.is_checkpoint);
}

void AccountOwner::record_empty_change(Epoch epoch) {
  buffer_.clear();
  append_state(ownerships_.at(epoch), /*is_checkpoint=*/false);
}

void AccountOwner::record_message(Epoch epoch, ByteView payload) {
  if (ownerships_.contains(epoch))
    context_.log_owner.append_own_record(DeliveryRecord{kAccountConnection, epoch, {}, {}, payload},
                                         payload.size());
}

void AccountOwner::mark_obsolete_state(Epoch epoch) {
  const auto entry = ownerships_.find(epoch);
  if (entry == ownerships_.end()) return;
  Ownership& ownership = entry->second;
  ownership.obsolete_size = ownership.changes_size;
  encode_account_checkpoint(ownership.account, ownership.predecessors, {}, ownership.next_checkpoint);
}

void AccountOwner::remove_obsolete_state(Epoch epoch) {
  const auto entry = ownerships_.find(epoch);
  if (entry == ownerships_.end()) return;
  Ownership& ownership = entry->second;
  const std::size_t remaining_size = ownership.changes_size - ownership.obsolete_size;
  encode_prefix_removal(ownership.obsolete_size, std::exchange(ownership.next_checkpoint, {}), buffer_);
  append_state(ownership, /*is_checkpoint=*/false);
  ownership.changes_size = remaining_size;
}

void AccountOwner::append_state(Ownership& ownership, bool is_checkpoint) {
  ownership.changes_size =
      is_checkpoint ? 0 : ownership.changes_size + ResumableState::get_stored_size(buffer_);
  context_.log_owner.append_own_record(
      OwnershipRecord{kAccountConnection, ownership.epoch,
                      StateRecord{is_checkpoint, ownership.version, buffer_}},
      buffer_.size());
}

std::optional<std::string> AccountOwner::handle_fence(Epoch epoch) {
  auto node = ownerships_.extract(epoch);
  if (!node) return std::nullopt;
  const Ownership& ownership = node.mapped();
  void_turn_position_ =
      std::max(void_turn_position_, context_.log_owner.get_binding_position(make_account_key(epoch)));
  epochs_.erase(ownership.account);
  retiring_epochs_.erase(epoch);
  released_epochs_.erase(epoch);
  if (!ownership.release_position) context_.events.push_back({ownership.account, AccountLost{}});
  return ownership.account;
}

// The first request goes only to the predecessor's node, to which the grant has usually opened a link.
void AccountOwner::start_retirement(Ownership& ownership) {
  if (ownership.predecessors.empty() || ownership.release_position) {
    retiring_epochs_.erase(ownership.epoch);
    return;
  }
  retiring_epochs_.insert(ownership.epoch);
  ownership.retire_time = context_.get_time();
  const RowReference& row = ownership.predecessors.front();
  const bool is_held = context_.registry.find_log(row.log) != nullptr || row.member_names.empty();
  context_.send_message(is_held ? context_.get_node_name() : row.member_names.front(),
                        RetireRequest{ownership.account, row});
}

void AccountOwner::handle_reply(const RetireReply& reply) {
  const RowReference& row = reply.request.row;
  Ownership* ownership = find_mutable_ownership(reply.request.account);
  if (!ownership || !retiring_epochs_.contains(ownership->epoch)) return;
  RowReference& first = ownership->predecessors.front();
  if (first.log != row.log || first.epoch != row.epoch) return;
  if (row.group_version > first.group_version) first = row;
  if (!reply.is_retired) return;
  ownership->predecessors.erase(ownership->predecessors.begin());
  encode_retirement(buffer_);
  append_state(*ownership, /*is_checkpoint=*/false);
  start_retirement(*ownership);
}

void AccountOwner::run_update(bool is_tick) {
  if (ownerships_.empty() && releases_.empty()) return uncommitted_activations_.clear();
  HeldLog* log = context_.registry.find_log(context_.incarnation);
  if (!log) return;
  append_releases(*log);
  for (; !uncommitted_activations_.empty() &&
         uncommitted_activations_.front().first <= log->get_table().get_position();
       uncommitted_activations_.pop_front()) {
    const auto entry = ownerships_.find(uncommitted_activations_.front().second);
    // A fence may have voided the activation.
    if (entry != ownerships_.end() && log->get_table().has_account_state(entry->first))
      start_retirement(entry->second);
  }
  if (is_tick) repeat_requests(*log);
}

void AccountOwner::append_releases(HeldLog& log) {
  Leader* leader = log.get_consensus().find_leader();
  if (!leader || !leader->can_append() || log.get_table().is_sealed() ||
      log.get_consensus().may_lack_entries())
    return;
  for (; !releases_.empty() && releases_.front().position <= log.get_replica().get_last_entry().position;
       releases_.pop_front()) {
    const ResumeCommand& command = releases_.front().command;
    leader->append_command(FenceCommand{command.ownership});
    if (command.successor.epoch != Epoch{}) leader->append_command(command);
  }
}

void AccountOwner::repeat_requests(HeldLog& log) {
  // Another leader may have replaced the fence. A claim then completes the release.
  for (const Epoch epoch : released_epochs_) {
    if (ownerships_.at(epoch).release_position <= log.get_table().get_position())
      log.propose_command(FenceCommand{make_account_key(epoch)});
  }
  for (const Epoch epoch : retiring_epochs_) {
    Ownership& ownership = ownerships_.at(epoch);
    if (context_.get_time() < ownership.retire_time + PeerTable::kHeartbeatInterval) continue;
    ownership.retire_time = context_.get_time();
    RowReference& row = ownership.predecessors.front();
    for (const std::string& name : context_.registry.locate_members(row))
      context_.send_message(name, RetireRequest{ownership.account, row});
  }
}

}  // namespace replication
}  // namespace hst
