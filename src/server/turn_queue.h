#pragma once

#include <deque>
#include <list>
#include <map>

#include "server/context.h"

namespace hst::server {

// The sessions that wait for a turn. Their accounts alternate, so more connections give an account no more
// turns, and an account that has filled its share of the log's next commit gets none.
class TurnQueue {
 public:
  struct Turn {
    ConnectionHandle handle;
    TimePoint request_time;
  };

  explicit TurnQueue(const Context& context) : context_(context) {}

  void add_turn(const SessionHost& host);
  // Requires has_ready_turn().
  Turn pop_turn();
  // `host` has just consumed `size` bytes.
  void record_input(const SessionHost& host, std::size_t size);
  void release_committed_input();

  bool has_ready_turn() const { return !ready_accounts_.empty(); }
  // Whether release_committed_input() has work to do.
  bool has_committed_input() const;
  // Whether `host` would overtake no turn, and its account may have one.
  bool allows_immediate_turn(const SessionHost& host) const;
  std::size_t get_turn_count() const { return turn_count_; }

 private:
  struct Account {
    std::list<Turn> turns;
    std::size_t uncommitted_size = 0;
    bool is_ready = false;  // In `ready_accounts_`.
  };
  struct UncommittedInput {
    AccountKey account_key;
    ConnectionHandle handle;
    StreamOffset end_offset;
    std::size_t size;
  };

  // Makes the account ready if it can be, or removes it if it is idle.
  void update_account(AccountKey key, Account& account);

  const Context& context_;
  std::map<AccountKey, Account> accounts_;
  std::deque<AccountKey> ready_accounts_;
  std::deque<UncommittedInput> uncommitted_inputs_;  // In the order of the log.
  std::size_t turn_count_ = 0;
};

}  // namespace hst::server
