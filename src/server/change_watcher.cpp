#include "server/change_watcher.h"

#include "support/exceptions.h"
#include "support/logging.h"

namespace hst::server {

void ChangeWatcher::watch_changes(Epoch epoch, Callback callback) {
  changes_.push_back({epoch, store_->find_end_position(epoch), std::move(callback)});
}

void ChangeWatcher::report_void_changes(Callback callback) {
  changes_.push_back({.callback = std::move(callback)});
}

std::shared_ptr<ChangeWatcher::Group> ChangeWatcher::start_group() {
  auto group = std::make_shared<Group>();
  open_groups_.push_back(group);
  return group;
}

void ChangeWatcher::close_group(const std::shared_ptr<Group>& group, Callback callback) {
  std::erase_if(open_groups_, [&](const auto& entry) { return entry.expired() || entry.lock() == group; });
  if (group->pending_count == 0) return callback(group->outcome);
  group->callback = std::move(callback);
}

std::vector<ChangeWatcher::Callback> ChangeWatcher::join_groups() {
  std::erase_if(open_groups_, [](const auto& entry) { return entry.expired(); });
  std::vector<Callback> callbacks;
  for (const std::weak_ptr<Group>& entry : open_groups_) {
    const std::shared_ptr<Group> group = entry.lock();
    ++group->pending_count;
    callbacks.emplace_back([group](ChangeOutcome outcome) {
      if (outcome != ChangeOutcome::kCommitted) group->outcome = ChangeOutcome::kUnknown;
      if (--group->pending_count == 0 && group->callback) group->callback(group->outcome);
    });
  }
  return callbacks;
}

void ChangeWatcher::run_due_work() {
  while (has_due_work()) report_first_outcome(*find_outcome(changes_.front()));
}

void ChangeWatcher::abandon_changes() {
  while (!changes_.empty())
    report_first_outcome(find_outcome(changes_.front()).value_or(ChangeOutcome::kUnknown));
}

std::optional<ChangeOutcome> ChangeWatcher::find_outcome(const Change& change) const {
  return change.position ? store_->find_outcome(change.epoch, *change.position) : ChangeOutcome::kVoid;
}

void ChangeWatcher::report_first_outcome(ChangeOutcome outcome) try {
  const Callback callback = std::move(changes_.front().callback);
  changes_.pop_front();
  callback(outcome);
} catch (...) {
  log_warning("outcome callback failed", {{"reason", describe_current_exception()}});
}

}  // namespace hst::server
