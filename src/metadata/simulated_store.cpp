#include "metadata/simulated_store.h"

namespace hst {

void SimulatedStore::read_head(StoreCallback callback) {
  operations_.push_back(
      {[this] { return database_.read_head(); }, StoreStatus::kFailed, std::move(callback)});
}

void SimulatedStore::read_records(RecordQuery query, StoreCallback callback) {
  operations_.push_back({[this, query = std::move(query)] { return database_.read_records(query); },
                         StoreStatus::kFailed, std::move(callback)});
}

void SimulatedStore::commit_changes(MetadataCommit commit, StoreCallback callback) {
  operations_.push_back({[this, commit = std::move(commit)] { return database_.commit_changes(commit); },
                         StoreStatus::kUnknownOutcome, std::move(callback)});
}

void SimulatedStore::advance_time(TimePoint now) {
  now_ = now;
  while (get_next_deadline() <= now) {
    Operation& operation = operations_.front();
    if (operation.result) {
      Operation completed = std::move(operation);
      operations_.pop_front();
      completed.callback(std::move(*completed.result));
      continue;
    }
    if (operation.deadline) operation.result = run_operation(operation);
    operation.deadline = operation.deadline.value_or(now) + one_way_delay_;
  }
}

TimePoint SimulatedStore::get_next_deadline() const {
  return operations_.empty() ? kNever : operations_.front().deadline.value_or(now_);
}

StoreResult SimulatedStore::run_operation(const Operation& operation) const {
  if (fault_ == StoreFault::kNone) return operation.run();
  if (fault_ == StoreFault::kLoseResponses) operation.run();
  return {.status = operation.timeout_status, .error = "simulated timeout"};
}

}  // namespace hst
