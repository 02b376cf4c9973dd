#include "server/turn_queue.h"

#include "server/input_dispatcher.h"

namespace hst::server {
namespace {

// Every other account's next reply waits for these bytes. With a single turn, the account's input would stand
// still during each commit, and the log during each turn.
constexpr std::size_t kMaxUncommittedSize = 2 * kTurnSize;
// Less than a disk block adds little to a commit, so ordinary orders need no accounting.
constexpr std::size_t kMinRecordedInputSize = 4096;

}  // namespace

void TurnQueue::add_turn(const SessionHost& host) {
  Account& account = accounts_[host.account_key];
  account.turns.push_back({host.handle, context_.get_time()});
  ++turn_count_;
  update_account(host.account_key, account);
}

TurnQueue::Turn TurnQueue::pop_turn() {
  const AccountKey key = ready_accounts_.front();
  ready_accounts_.pop_front();
  Account& account = accounts_.at(key);
  const Turn turn = account.turns.front();
  account.turns.pop_front();
  account.is_ready = false;
  --turn_count_;
  update_account(key, account);
  return turn;
}

void TurnQueue::record_input(const SessionHost& host, std::size_t size) {
  if (size < kMinRecordedInputSize) return;
  accounts_[host.account_key].uncommitted_size += size;
  uncommitted_inputs_.push_back(
      {host.account_key, host.handle, context_.endpoint.get_info(host.handle).value().consumed_offset, size});
}

void TurnQueue::release_committed_input() {
  for (; has_committed_input(); uncommitted_inputs_.pop_front()) {
    const UncommittedInput& input = uncommitted_inputs_.front();
    Account& account = accounts_.at(input.account_key);
    account.uncommitted_size -= input.size;
    update_account(input.account_key, account);
  }
}

bool TurnQueue::has_committed_input() const {
  if (uncommitted_inputs_.empty()) return false;
  const std::optional<ConnectionInfo> info = context_.endpoint.get_info(uncommitted_inputs_.front().handle);
  return !info || info->acknowledged_offset >= uncommitted_inputs_.front().end_offset;
}

bool TurnQueue::allows_immediate_turn(const SessionHost& host) const {
  if (has_ready_turn()) return false;
  const auto entry = accounts_.find(host.account_key);
  return entry == accounts_.end() || entry->second.uncommitted_size < kMaxUncommittedSize;
}

void TurnQueue::update_account(AccountKey key, Account& account) {
  if (account.turns.empty()) {
    if (account.uncommitted_size == 0) accounts_.erase(key);
  } else if (account.uncommitted_size < kMaxUncommittedSize && !std::exchange(account.is_ready, true)) {
    ready_accounts_.push_back(key);
  }
}

}  // namespace hst::server
