// The named consumers of a ConsumerTable, in the node's log directory, so that a restart keeps their lag.
#pragma once

#include <mutex>

#include "feed/consumer_table.h"

namespace hst::feed {

class ConsumerFile {
 public:
  // `file_system` must outlive this object.
  explicit ConsumerFile(LogFileSystem& file_system)
      : file_system_(file_system),
        worker_(file_system.create_worker([this] { return write_pending_consumers(); })) {}
  ~ConsumerFile();

  // Empty if the file is absent or unreadable.
  std::vector<ConsumerProgress> load_consumers();
  // It does not wait for the disk. A failed write leaves the previous content.
  void save_consumers(std::vector<ConsumerProgress> consumers);

 private:
  Duration write_pending_consumers();

  LogFileSystem& file_system_;
  std::mutex mutex_;
  std::optional<std::vector<ConsumerProgress>> pending_consumers_;
  std::unique_ptr<LogWorker> worker_;  // Last, so that it stops first.
};

}  // namespace hst::feed
