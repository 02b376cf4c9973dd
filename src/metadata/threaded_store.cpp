#include "metadata/threaded_store.h"

namespace hst {

void ThreadedStore::read_head(StoreCallback callback) {
  submit_operation([this] { return database_->read_head(); }, std::move(callback));
}

void ThreadedStore::read_records(RecordQuery query, StoreCallback callback) {
  submit_operation([this, query = std::move(query)] { return database_->read_records(query); },
                   std::move(callback));
}

void ThreadedStore::commit_changes(MetadataCommit commit, StoreCallback callback) {
  submit_operation([this, commit = std::move(commit)] { return database_->commit_changes(commit); },
                   std::move(callback));
}

void ThreadedStore::submit_operation(std::function<StoreResult()> operation, StoreCallback callback) {
  callbacks_.push_back(std::move(callback));
  worker_.post_task([this, stop = stop_source_.get_token(), operation = std::move(operation)] {
    if (stop.stop_requested()) return;
    executor_([this, stop, result = operation()]() mutable {
      if (stop.stop_requested()) return;
      const StoreCallback next_callback = std::move(callbacks_.front());
      callbacks_.pop_front();
      next_callback(std::move(result));
    });
  });
}

}  // namespace hst
