#pragma once

#include <memory>
#include <stop_token>

#include "metadata/metadata_database.h"
#include "metadata/metadata_store.h"
#include "support/background_worker.h"

namespace hst {

// Runs a database's operations on a thread of its own. Destruction waits only for the operation in progress.
class ThreadedStore final : public MetadataStore {
 public:
  // Thread-safe, and runs its argument later on the store's user's thread, as EventLoop::post() does.
  using Executor = std::function<void(std::function<void()>)>;

  ThreadedStore(std::unique_ptr<MetadataDatabase> database, Executor executor)
      : database_(std::move(database)), executor_(std::move(executor)) {}
  ~ThreadedStore() override { stop_source_.request_stop(); }
  ThreadedStore(const ThreadedStore&) = delete;
  ThreadedStore& operator=(const ThreadedStore&) = delete;

  void read_head(StoreCallback callback) override;
  void read_records(RecordQuery query, StoreCallback callback) override;
  void commit_changes(MetadataCommit commit, StoreCallback callback) override;

 private:
  void submit_operation(std::function<StoreResult()> operation, StoreCallback callback);

  std::unique_ptr<MetadataDatabase> database_;
  Executor executor_;
  std::deque<StoreCallback> callbacks_;  // The worker never copies or destroys what they capture.
  std::stop_source stop_source_;
  BackgroundWorker worker_;
};

}  // namespace hst
