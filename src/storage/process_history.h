// What the first batch of each process says about its predecessor in a log directory.
#pragma once

#include <map>
#include <span>

#include "storage/log_scanner.h"

namespace hst::storage {

class ProcessHistory {
 public:
  ProcessHistory() = default;
  // It reads one batch for each process that has written `segments`.
  ProcessHistory(LogFileSystem& file_system, std::span<const SegmentSummary> segments);

  void add_predecessor(const Predecessor& predecessor);

  // The end position of `process` as its successor found it, which is zero if batches may have been missing.
  std::optional<std::uint64_t> find_end_position(Incarnation process) const;

 private:
  std::map<Incarnation, std::uint64_t> end_positions_;
};

}  // namespace hst::storage
