// What the feed and repair read: the committed entries that a node holds.
#pragma once

#include <future>

#include "storage/catalog.h"
#include "storage/entry_reader.h"
#include "storage/mailbox.h"
#include "storage/process_history.h"
#include "storage/retention.h"

namespace hst {
namespace storage {

// The committed entries that replication has in memory. The feed reads them without waiting for the disk.
class EntryCache {
 public:
  // Empty if there is none.
  virtual IndexRange get_committed_range(Incarnation log) const = 0;
  // Requires that get_committed_range(log) contains `index`.
  virtual EntryView get_entry(Incarnation log, std::uint64_t index) const = 0;
  virtual MemberStatus get_member_status(Incarnation /*log*/) const { return {}; }
  // The nodes that have a drain mark, and have told this process since then that they drain or stop.
  virtual std::vector<std::string> list_draining_peers() const { return {}; }

 protected:
  ~EntryCache() = default;
};

// Consecutive entries. Empty if the first one was unreadable.
using EntryRead = std::future<std::vector<Entry>>;

inline bool is_read_finished(const EntryRead& read) {
  return read.wait_for(Duration::zero()) == std::future_status::ready;
}

}  // namespace storage

// The log's caller uses it. No call waits for the disk.
class LogSource {
 public:
  // `cache` may be null. `read_callback` runs on any thread after a read has finished.
  LogSource(LogFileSystem& file_system, Incarnation incarnation, storage::Catalog& catalog,
            const storage::Retention& retention, const storage::ProcessHistory& processes,
            const storage::EntryCache* cache, std::function<void()> read_callback);

  // The log that this process writes.
  Incarnation get_incarnation() const { return incarnation_; }
  SystemTime get_history_start_time() const { return catalog_.get_history_start_time(); }
  storage::PeerHistory get_peer_history() const { return catalog_.get_peer_history(); }
  LogFileSystem& get_file_system() { return file_system_; }
  SystemTime get_time() const { return file_system_.get_time(); }
  SystemTime get_removed_commit_time() const { return retention_.get_removed_commit_time(); }
  std::vector<std::string> list_draining_peers() const {
    return cache_ ? cache_->list_draining_peers() : std::vector<std::string>{};
  }
  std::vector<storage::LogDescription> list_logs() const {
    return complete_descriptions(catalog_.list_logs());
  }
  // As in Catalog. It includes this process's log.
  std::vector<storage::LogDescription> list_open_logs(std::set<Incarnation> other_logs) const {
    other_logs.insert(incarnation_);
    return complete_descriptions(catalog_.list_open_logs(std::move(other_logs)));
  }
  // Both read about EntryReader::kMaxResultSize. Empty if the entry at `index` is not held.
  std::optional<storage::EntryRead> start_read(Incarnation log, std::uint64_t index);
  storage::EntryRead start_read(const storage::Extent& extent);

 private:
  struct Request {
    storage::Extent extent;
    std::promise<std::vector<storage::Entry>> result;
  };

  std::vector<storage::LogDescription> complete_descriptions(std::vector<storage::LogDescription> logs) const;
  std::vector<storage::Entry> copy_cached_entries(Incarnation log, storage::IndexRange range) const;
  Duration serve_requests();

  const Incarnation incarnation_;
  LogFileSystem& file_system_;
  storage::Catalog& catalog_;
  const storage::Retention& retention_;
  const storage::ProcessHistory& processes_;
  const storage::EntryCache* const cache_;
  const std::function<void()> read_callback_;
  storage::EntryReader reader_;  // The worker's own.
  storage::Mailbox<Request> requests_;
  const std::unique_ptr<LogWorker> worker_;  // Last, so that it stops first.
};

}  // namespace hst
