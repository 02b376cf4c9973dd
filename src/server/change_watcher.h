#pragma once

#include <deque>
#include <memory>

#include "hst/account_store.h"

namespace hst::server {

// Reports whether changes of accounts have committed. No callback runs inside a call that adds one.
class ChangeWatcher {
 public:
  using Callback = Account::OutcomeCallback;

  // Combines the outcomes of all changes outside handlers, from start_group() until close_group().
  struct Group {
    std::size_t pending_count = 0;
    ChangeOutcome outcome = ChangeOutcome::kCommitted;  // kUnknown unless every change has committed.
    Callback callback;
  };

  explicit ChangeWatcher(const AccountStore* store) : store_(store) {}

  // It expires with this object.
  std::weak_ptr<void> get_lifetime() const { return lifetime_; }

  // The log has all records of the changes, in the ownership of `epoch`.
  void watch_changes(Epoch epoch, Callback callback);
  void report_void_changes(Callback callback);

  // The group ends with the last reference to it.
  std::shared_ptr<Group> start_group();
  // Calls `callback` at once if no outcome is pending.
  void close_group(const std::shared_ptr<Group>& group, Callback callback);
  // Adds a change to each open group, and returns the callbacks for its outcome.
  std::vector<Callback> join_groups();

  bool has_due_work() const { return !changes_.empty() && find_outcome(changes_.front()); }
  void run_due_work();
  // The node stops, so the undecided outcomes are unknown.
  void abandon_changes();

 private:
  struct Change {
    Epoch epoch;
    std::optional<std::uint64_t> position;  // Empty if it has not been recorded.
    Callback callback;
  };

  std::optional<ChangeOutcome> find_outcome(const Change& change) const;
  void report_first_outcome(ChangeOutcome outcome);

  const AccountStore* const store_;  // Null without a replicated log.
  const std::shared_ptr<void> lifetime_ = std::make_shared<bool>();
  std::deque<Change> changes_;
  std::vector<std::weak_ptr<Group>> open_groups_;
};

}  // namespace hst::server
